package catalog

import (
	"bytes"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A state is adopted from the log, in pieces. Each of its segments comes first, and is pinned on the replica's disk once it
// is whole. Its checkpoint follows. So memory holds only the pieces since the last segment, and each replica ends up with the store's own segments.

func addToSum(sum uint64, piece string) uint64 { return table.Mix(sum, xxhash.Sum64String(piece)) }

func (c *Catalog) sumOfPieces() (sum uint64) {
	for _, piece := range c.pieces {
		sum = addToSum(sum, piece)
	}
	return sum
}

// piecesOf returns how many of a takeover's pieces have arrived.
func (c *Catalog) piecesOf(takeover uint64) uint32 {
	if c.Recovery().GetTakeover() != takeover {
		return 0
	}
	return c.Recovery().GetPiecesOfSegments() + c.Recovery().GetPieces()
}

func (c *Catalog) dropPieces() {
	if c.pieces, c.adopting = nil, nil; c.pager.HasDisk() {
		c.pager.Writer().UnpinAll()
	}
}

func (c *Catalog) addPiece(takeover uint64, piece *wire.AdoptedPiece) *wire.Outcome {
	switch had := c.piecesOf(takeover); {
	case piece.GetIndex() > had:
		return c.disturbed()
	case piece.GetIndex() < had:
		return nil
	case had == 0:
		c.dropPieces()
		c.changeRecovery(func(r *wire.Recovery) { r.Takeover, r.PiecesOfSegments, r.Pieces, r.PiecesSum = takeover, 0, 0, 0 })
	}
	if c.adopting = nil; piece.GetSegment() != 0 {
		return c.addSegment(piece)
	}
	data := string(piece.GetData())
	c.pieces = append(c.pieces, data) // A snapshot shares only those before it.
	c.changeRecovery(func(r *wire.Recovery) { r.Pieces, r.PiecesSum = r.Pieces+1, addToSum(r.PiecesSum, data) })
	return nil
}

// addSegment takes a segment's last piece.
func (c *Catalog) addSegment(last *wire.AdoptedPiece) *wire.Outcome {
	data := c.joinPieces(last.GetData())
	info := segment.Info{ID: segment.ID(last.GetSegment()), Bytes: uint32(len(data)), Sum: last.GetSum()}
	if err := info.Verify(data); err != nil {
		return c.cannotAdopt(err)
	}
	if c.pieces = nil; c.pager.HasDisk() {
		c.pager.Pin(info, data)
	}
	c.changeRecovery(func(r *wire.Recovery) { r.PiecesOfSegments, r.Pieces, r.PiecesSum = last.GetIndex()+1, 0, 0 })
	return nil
}

func (c *Catalog) joinPieces(last []byte) []byte {
	intact.Check("the pieces of a takeover", c.sumOfPieces(), c.Recovery().GetPiecesSum())
	size := len(last)
	for _, piece := range c.pieces {
		size += len(piece)
	}
	joined := make([]byte, 0, size)
	for _, piece := range c.pieces {
		joined = append(joined, piece...)
	}
	return append(joined, last...)
}

func (c *Catalog) loadPieces(r *snapshotReader) error {
	r.repeat(uint64(c.Recovery().GetPieces()), func(r *snapshotReader) error {
		c.pieces = append(c.pieces, string(r.item()))
		return nil
	})
	if c.sumOfPieces() != c.Recovery().GetPiecesSum() {
		return errors.New("the pieces of a takeover do not match their sum")
	}
	return nil
}

func (c *Catalog) cannotAdopt(cause error) *wire.Outcome {
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "shard %d cannot adopt the store's state: %v", c.shard, cause)
}

// openPieces waits for the disk, since the shard serves nobody. It reports false if a read fails, which the other replicas' may not.
func (c *Catalog) openPieces() (readable bool, err error) {
	switch {
	case c.adopting != nil:
	case c.pager.HasDisk():
		c.adopting, err = Read(bytes.NewReader(c.joinPieces(nil)), c.pager.Writer().Store())
	default:
		c.adopting, err = Load(bytes.NewReader(c.joinPieces(nil)))
	}
	_, failed := errors.AsType[pager.ReadError](err)
	return !failed, err
}

func (c *Catalog) needsOfRecovery(step *wire.RecoveryStep) {
	if count := step.GetTake().GetPieces(); count > 0 && count == c.piecesOf(step.GetTakeover()) {
		if readable, _ := c.openPieces(); !readable {
			c.pager.Postpone()
		}
	}
}

// adopt replaces the whole state with that of a takeover's pieces.
func (c *Catalog) adopt(id uint64, count uint32) *wire.Outcome {
	if c.piecesOf(id) != count {
		return c.disturbed()
	}
	readable, err := c.openPieces()
	next := c.adopting
	switch {
	case !readable:
		panic(err)
	case err != nil:
		return c.cannotAdopt(err)
	case next.shard != c.shard || next.Settings().GetRoot() != c.Settings().GetRoot():
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the store's state is that of shard %d under the root %q, not of shard %d under %q",
			next.shard, next.Settings().GetRoot(), c.shard, c.Settings().GetRoot())
	}
	next.inherit(c)
	for _, t := range c.followed.tables {
		t.history.wake()
	}
	*c = *next
	return nil
}
