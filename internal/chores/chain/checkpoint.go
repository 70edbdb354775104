package chain

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/segstore"
	"github.com/quarrystone/tamp/internal/wire"
	"github.com/quarrystone/tamp/s3store"
)

const (
	// Each segment is a piece, and so is each pieceBytes of the rest. A piece takes one request to write.
	pieceBytes = 8 << 20
	// So many are written, or read, at once. A leader writes beside its other work.
	parallelPuts, parallelGets = 2, 8
	// One try at a checkpoint gives a piece this many names.
	pieceTries = 3
)

// A Checkpoint is what is known of one whose manifest has been written or read.
type Checkpoint struct {
	*wire.Manifest
	bytes int64
}

// Name returns the link whose state it has, or "" for the zero Checkpoint.
func (c Checkpoint) Name() Name { return Name(c.GetLink()) }

func (c Checkpoint) allPieces() []*wire.Piece { return slices.Concat(c.GetSegments(), c.GetPieces()) }

// Bytes returns what it takes in the store.
func (c Checkpoint) Bytes() int64 {
	sum := c.bytes
	for _, p := range c.allPieces() {
		sum += p.Bytes
	}
	return sum
}

// PutCheckpoint writes the state after a link's last entry, apart from the segments that the store has. Each try
// must be given the same Upload. The manifest comes last, so a failure leaves only pieces, which trimming removes.
//
// A piece whose write is in doubt is written under another name. The manifest has only one, so after ErrManifestInDoubt
// this link gets no checkpoint.
func (f Folder) PutCheckpoint(ctx context.Context, link Link, state io.WriterTo, upload *Upload) (Checkpoint, error) {
	if err := f.putSegments(ctx, link.Name, segment.SetOf(state), upload); err != nil {
		return Checkpoint{}, err
	}
	m := &wire.Manifest{Link: string(link.Name), LinkHash: link.Hash, Segments: upload.done}
	w := &pieceWriter{put: func(plain []byte) error {
		piece, err := f.putPiece(ctx, link.Name, len(m.Segments)+len(m.Pieces), plain, upload)
		m.Pieces = append(m.Pieces, piece)
		return err
	}}
	if _, err := state.WriteTo(w); err != nil {
		return Checkpoint{}, err
	}
	if err := w.flush(); err != nil {
		return Checkpoint{}, err
	}
	header, err := m.MarshalVT()
	if err != nil {
		return Checkpoint{}, err
	}
	object, _ := frame(manifestMagic, header, nil)
	if err = f.put(ctx, link.Name.checkpoint(), object); errors.Is(err, s3store.ErrInDoubt) {
		err = fmt.Errorf("%w: %w", ErrManifestInDoubt, err)
	}
	return Checkpoint{m, int64(len(object))}, err
}

// ErrManifestInDoubt means that a checkpoint must not be tried again.
var ErrManifestInDoubt = errors.New("the checkpoint is given up")

// ErrUnreadableState means that a checkpoint is not worth another try.
var ErrUnreadableState = errors.New("the state for a checkpoint cannot be read")

// An Upload is what the tries at one checkpoint share, so that each goes on where the last failed.
type Upload struct {
	// Reusable is from Folder.Reusable.
	Reusable []*wire.Piece
	// The pieces of the segments, in order. Those that the store may lack are nil.
	done []*wire.Piece

	mu sync.Mutex
	// spent has, by number, the pieces that were written, and nil for those in doubt. spares counts the numbers given out in their place.
	spent  map[int]*wire.Piece
	spares int
}

// Spare numbers lie above those of any checkpoint's own pieces.
const firstSpare = 1_000_000

// numberFor returns k, or a spare number if that name is spent.
func (u *Upload) numberFor(k int) int {
	u.mu.Lock()
	defer u.mu.Unlock()
	if _, spent := u.spent[k]; !spent {
		return k
	}
	u.spares++
	return firstSpare + u.spares
}

// find returns what an earlier try wrote for piece k, if that has the same hash.
func (u *Upload) find(k int, hash []byte) *wire.Piece {
	u.mu.Lock()
	defer u.mu.Unlock()
	if piece := u.spent[k]; bytes.Equal(piece.GetHash(), hash) {
		return piece
	}
	return nil
}

func (u *Upload) spend(k int, written *wire.Piece) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.spent == nil {
		u.spent = map[int]*wire.Piece{}
	}
	u.spent[k] = written
}

func (f Folder) putSegments(ctx context.Context, link Name, set *segment.Set, u *Upload) error {
	infos := set.Segments()
	if u.done == nil {
		stored := map[[2]uint64]*wire.Piece{}
		for _, p := range u.Reusable {
			stored[[2]uint64{p.Segment, p.Sum}] = p
		}
		for _, info := range infos {
			u.done = append(u.done, stored[[2]uint64{uint64(info.ID), info.Sum}])
		}
	}
	return chores.Each(f.Env, len(infos), parallelPuts, func(i int) error {
		if u.done[i] != nil {
			return nil
		}
		plain, err := set.ReadSegment(infos[i].ID, nil)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnreadableState, err)
		}
		piece, err := f.putPiece(ctx, link, i, plain, u)
		if err == nil {
			piece.Segment, piece.Sum, u.done[i] = uint64(infos[i].ID), infos[i].Sum, piece
		}
		return err
	})
}

func (f Folder) putPiece(ctx context.Context, link Name, k int, plain []byte, u *Upload) (*wire.Piece, error) {
	data := encoder().EncodeAll(plain, nil)
	sum := sha256.Sum256(data)
	if piece := u.find(k, sum[:]); piece != nil {
		return piece, nil
	}
	for tries := 1; ; tries++ {
		piece := &wire.Piece{Object: link.piece(u.numberFor(k)), Bytes: int64(len(data)), Hash: sum[:]}
		switch err := f.put(ctx, piece.Object, data); {
		case err == nil:
			u.spend(k, piece)
			return piece, nil
		case !errors.Is(err, s3store.ErrInDoubt):
			return piece, err
		default:
			if u.spend(k, nil); tries == pieceTries || ctx.Err() != nil {
				return piece, err
			}
		}
	}
}

// A pieceWriter keeps its first error.
type pieceWriter struct {
	put   func([]byte) error
	piece []byte
	err   error
}

func (w *pieceWriter) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0 && w.err == nil; {
		n := min(len(rest), pieceBytes-len(w.piece))
		w.piece, rest = append(w.piece, rest[:n]...), rest[n:]
		if len(w.piece) == pieceBytes {
			w.err = w.flush()
		}
	}
	return len(p), w.err
}

func (w *pieceWriter) flush() error {
	if w.err == nil && len(w.piece) > 0 {
		w.err, w.piece = w.put(w.piece), w.piece[:0]
	}
	return w.err
}

// Manifest reads that of a link's checkpoint.
func (f Folder) Manifest(ctx context.Context, name Name) (Checkpoint, error) {
	return confirmed(func() (Checkpoint, error) {
		object, err := f.get(ctx, name.checkpoint(), math.MaxInt64)
		if err != nil {
			return Checkpoint{}, err
		}
		m, err := decodeManifest(object, name)
		return Checkpoint{m, int64(len(object))}, f.damaged(name.checkpoint(), err)
	})
}

func decodeManifest(object []byte, name Name) (*wire.Manifest, error) {
	header, _, _, err := unframe(manifestMagic, object)
	if err != nil {
		return nil, err
	}
	m := &wire.Manifest{}
	if err := m.UnmarshalVT(header); err != nil {
		return nil, err
	}
	if Name(m.Link) != name {
		return nil, errors.New("it belongs in another place")
	}
	for _, p := range slices.Concat(m.Segments, m.Pieces) {
		if _, ours := ownerOf(p.GetObject()); !ours {
			return nil, fmt.Errorf("%q is not the name of a piece", p.GetObject())
		}
	}
	return m, nil
}

// A pieceReader gives a checkpoint's snapshot, and no byte of it that has not been verified. It keeps its first error.
type pieceReader struct {
	get    func(*wire.Piece) ([]byte, error)
	pieces []*wire.Piece
	unread []byte
	err    error
}

func (f Folder) snapshot(ctx context.Context, c Checkpoint) *pieceReader {
	return &pieceReader{pieces: c.GetPieces(), get: func(p *wire.Piece) ([]byte, error) { return f.plainPiece(ctx, p) }}
}

// fetchSegments reads all of a checkpoint's, so that no later use of its state depends on the store.
func (f Folder) fetchSegments(ctx context.Context, c Checkpoint, into *segstore.Scratch) error {
	return chores.Each(f.Env, len(c.Segments), parallelGets, func(i int) error {
		p := c.Segments[i]
		plain, err := f.plainPiece(ctx, p)
		if err != nil {
			return err
		}
		into.Create(segment.Info{ID: segment.ID(p.Segment), Bytes: uint32(len(plain)), Sum: p.Sum}, plain)
		return into.Err()
	})
}

func (f Folder) plainPiece(ctx context.Context, p *wire.Piece) ([]byte, error) {
	data, err := f.readPiece(ctx, p)
	if err != nil {
		return nil, err
	}
	plain, err := decoder().DecodeAll(data, nil)
	return plain, f.damaged(p.Object, err)
}

// readPiece leaves the piece compressed.
func (f Folder) readPiece(ctx context.Context, p *wire.Piece) ([]byte, error) {
	return confirmed(func() ([]byte, error) {
		data, err := f.getWhole(ctx, p.Object, p.Bytes)
		if err != nil {
			return nil, err
		}
		if sum := sha256.Sum256(data); !bytes.Equal(sum[:], p.Hash) {
			return nil, f.damaged(p.Object, errChecksum)
		}
		return data, nil
	})
}

func (r *pieceReader) Read(p []byte) (int, error) {
	for r.err == nil && len(r.unread) == 0 {
		if len(r.pieces) == 0 {
			return 0, io.EOF
		}
		r.unread, r.err = r.get(r.pieces[0])
		r.pieces = r.pieces[1:]
	}
	if r.err != nil {
		return 0, r.err
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
