package chain

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/quarrystone/tamp/internal/wire"
)

// pieceBytes of a snapshot make a piece, which so takes one request to write.
const pieceBytes = 8 << 20

// A Checkpoint is what is known of one whose manifest has been written or read.
type Checkpoint struct {
	*wire.Manifest
	bytes int64
}

// Name returns the link whose state it has, or "" for the zero Checkpoint.
func (c Checkpoint) Name() Name { return Name(c.GetLink()) }

// Bytes returns what it takes in the store.
func (c Checkpoint) Bytes() int64 {
	sum := c.bytes
	for _, p := range c.GetPieces() {
		sum += p.Bytes
	}
	return sum
}

// PutCheckpoint writes the state after a link's last entry, or if its header says so, before its first. It holds one piece in memory at a time.
// The manifest comes last, so a failure leaves only pieces, which trimming removes.
func (f Folder) PutCheckpoint(ctx context.Context, link Link, state io.WriterTo) (Checkpoint, error) {
	m := &wire.Manifest{Link: string(link.Name), LinkHash: link.Hash}
	w := &pieceWriter{put: func(plain []byte) error {
		data := encoder().EncodeAll(plain, nil)
		sum := sha256.Sum256(data)
		piece := &wire.Piece{Object: link.Name.piece(len(m.Pieces)), Bytes: int64(len(data)), Hash: sum[:]}
		m.Pieces = append(m.Pieces, piece)
		return f.put(ctx, piece.Object, data)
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
	return Checkpoint{m, int64(len(object))}, f.put(ctx, link.Name.checkpoint(), object)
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

func (f Folder) readManifest(ctx context.Context, name Name) (Checkpoint, error) {
	object, err := f.get(ctx, name.checkpoint(), math.MaxInt64)
	if err != nil {
		return Checkpoint{}, err
	}
	m, err := decodeManifest(object, name)
	return Checkpoint{m, int64(len(object))}, f.damaged(name.checkpoint(), err)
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
	for _, p := range m.Pieces {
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
	return &pieceReader{pieces: c.GetPieces(), get: func(p *wire.Piece) ([]byte, error) {
		data, err := f.readPiece(ctx, p)
		if err != nil {
			return nil, err
		}
		plain, err := decoder().DecodeAll(data, nil)
		return plain, f.damaged(p.Object, err)
	}}
}

// readPiece leaves the piece compressed.
func (f Folder) readPiece(ctx context.Context, p *wire.Piece) ([]byte, error) {
	data, err := f.get(ctx, p.Object, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	if sum := sha256.Sum256(data); !bytes.Equal(sum[:], p.Hash) {
		return nil, f.damaged(p.Object, errChecksum)
	}
	return data, nil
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
