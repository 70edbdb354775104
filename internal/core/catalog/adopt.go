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

func (hist *shardHistory) sumOfPieces() (sum uint64) {
	for _, piece := range hist.pieces {
		sum = addToSum(sum, piece)
	}
	return sum
}

// piecesOf returns how many of a takeover's pieces have arrived.
func (hist *shardHistory) piecesOf(takeover uint64) uint32 {
	if hist.Recovery().GetTakeover() != takeover {
		return 0
	}
	return hist.Recovery().GetPiecesOfSegments() + hist.Recovery().GetPieces()
}

func (hist *shardHistory) dropPieces() {
	if hist.pieces, hist.adopting = nil, nil; hist.pager.HasDisk() {
		hist.pager.Writer().UnpinAll()
	}
}

func (hist *shardHistory) addPiece(takeover uint64, piece *wire.AdoptedPiece) *wire.Outcome {
	switch had := hist.piecesOf(takeover); {
	case piece.GetIndex() > had:
		return hist.disturbed()
	case piece.GetIndex() < had:
		return nil
	case had == 0:
		hist.dropPieces()
		hist.changeRecovery(func(r *wire.Recovery) { r.Takeover, r.PiecesOfSegments, r.Pieces, r.PiecesSum = takeover, 0, 0, 0 })
	}
	if hist.adopting = nil; piece.GetSegment() != 0 {
		return hist.addSegment(piece)
	}
	data := string(piece.GetData())
	hist.pieces = append(hist.pieces, data) // A snapshot shares only those before it.
	hist.changeRecovery(func(r *wire.Recovery) { r.Pieces, r.PiecesSum = r.Pieces+1, addToSum(r.PiecesSum, data) })
	return nil
}

// addSegment takes a segment's last piece.
func (hist *shardHistory) addSegment(last *wire.AdoptedPiece) *wire.Outcome {
	data := hist.joinPieces(last.GetData())
	info := segment.Info{ID: segment.ID(last.GetSegment()), Bytes: uint32(len(data)), Sum: last.GetSum()}
	if err := info.Verify(data); err != nil {
		return hist.cannotAdopt(err)
	}
	if hist.pieces = nil; hist.pager.HasDisk() {
		hist.pager.Pin(info, data)
	}
	hist.changeRecovery(func(r *wire.Recovery) { r.PiecesOfSegments, r.Pieces, r.PiecesSum = last.GetIndex()+1, 0, 0 })
	return nil
}

func (hist *shardHistory) joinPieces(last []byte) []byte {
	intact.Check("the pieces of a takeover", hist.sumOfPieces(), hist.Recovery().GetPiecesSum())
	size := len(last)
	for _, piece := range hist.pieces {
		size += len(piece)
	}
	joined := make([]byte, 0, size)
	for _, piece := range hist.pieces {
		joined = append(joined, piece...)
	}
	return append(joined, last...)
}

func (hist *shardHistory) loadPieces(r *snapshotReader) error {
	r.repeat(uint64(hist.Recovery().GetPieces()), func(r *snapshotReader) error {
		hist.pieces = append(hist.pieces, string(r.item()))
		return nil
	})
	if hist.sumOfPieces() != hist.Recovery().GetPiecesSum() {
		return errors.New("the pieces of a takeover do not match their sum")
	}
	return nil
}

func (hist *shardHistory) cannotAdopt(cause error) *wire.Outcome {
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "shard %d cannot adopt the store's state: %v", hist.shard, cause)
}

// openPieces waits for the disk, since the shard serves nobody. It reports false if a read fails, which the other replicas' may not.
func (hist *shardHistory) openPieces() (readable bool, err error) {
	switch {
	case hist.adopting != nil:
	case hist.pager.HasDisk():
		hist.adopting, err = Read(bytes.NewReader(hist.joinPieces(nil)), hist.pager.Writer().Store())
	default:
		hist.adopting, err = Load(bytes.NewReader(hist.joinPieces(nil)))
	}
	_, failed := errors.AsType[pager.ReadError](err)
	return !failed, err
}

func (la *lookahead) needsOfRecovery(step *wire.RecoveryStep) {
	if count := step.GetTake().GetPieces(); count > 0 && count == la.history.piecesOf(step.GetTakeover()) {
		if readable, _ := la.history.openPieces(); !readable {
			la.pager.Postpone()
		}
	}
}

// adopt replaces the whole state with that of a takeover's pieces.
func (ap *applier) adopt(id uint64, count uint32) *wire.Outcome {
	if ap.history.piecesOf(id) != count {
		return ap.history.disturbed()
	}
	readable, err := ap.history.openPieces()
	next := ap.history.adopting
	switch {
	case !readable:
		panic(err)
	case err != nil:
		return ap.history.cannotAdopt(err)
	case next.state.shard != ap.shard || next.state.Settings().GetRoot() != ap.Settings().GetRoot():
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the store's state is that of shard %d under the root %q, not of shard %d under %q",
			next.state.shard, next.state.Settings().GetRoot(), ap.shard, ap.Settings().GetRoot())
	}
	next.applier.inherit(ap.whole)
	for _, t := range ap.tables.followed.tables {
		t.history.wake()
	}
	ap.whole.become(next)
	return nil
}
