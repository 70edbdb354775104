package catalog

import (
	"fmt"
	"iter"
	"slices"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/cluster"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file applies a move of the cluster to another store. Package chores/takeover first checks that the new store has
// every file.
//
// Shard 0 decides the move, by changing the store in the settings. Each shard then moves by itself, whichever other
// shards are up:
//
//  1. The shard stops taking writes.
//  2. It saves a seal in the old store: a last link that names the new store. A later restore from the old store
//     finds the seal, and so cannot silently miss the commits that followed the move.
//  3. It saves its whole state in the new store, which is called arriving, and takes writes again.
//
// Until the seal is settled, the state of the shard's chain still names the old store.

var lastMove = registerRecord[wire.LeftStore]("last move", nil)

// Fenced reports whether no table may gain a file, for the reason in fencedReason.
func (sh *shared) Fenced() bool { return cluster.Fenced(sh.Settings()) }

const fencedReason = "the store is being moved, and the new one would lack these files"

// leaveStore follows a change of the settings' store from this one.
func (ap *applier) leaveStore(old *tampv1.Store) {
	ap.endUploads() // Their holders upload to the old store, where nobody would find the files.
	if ap.history.chain.GetStore() == nil {
		ap.history.chain = ap.history.chain.Leaving(old)
	}
	ap.followMove()
}

// followMove takes the next step of a move, if one is under way. A shard that may not ship stays where it is until it may, or until a takeover.
func (ap *applier) followMove() {
	stage, old := ap.history.chain.GetStage(), ap.history.chain.GetStore()
	switch gone := ap.Settings().GetStoreMove().GetOldStoreGone(); {
	case old == nil || ap.history.chain.GetRival() != nil:
	// A shard that has yet to arrive in a store seals that once it has, unless it is gone.
	case gone && (stage == chainstate.Open || stage == chainstate.Sealed || stage == chainstate.Arriving):
		if last := ap.history.chain.LastNamed(); last != "" {
			ap.history.changeRecovery(func(r *wire.Recovery) { r.Left = &wire.LeftStore{Store: old, Link: last} })
		}
		ap.history.spareUploads()
		ap.arrive()
	case stage == chainstate.Open:
		ap.enterPhase(chainstate.Sealed)
	// No move begins during a migration, so a takeover has missed this shard. It may be a rehearsal's, which must not touch the old store.
	case stage == chainstate.Migrating:
		ap.enterPhase(chainstate.AwaitingTakeover)
	}
}

func (ap *applier) arrive() {
	ap.history.countUploadsAgain()
	ap.noteMoveForErasure()
	if ap.Level() >= wire.Level4 {
		lastMove.set(ap.parts, &wire.LeftStore{Link: ap.history.chain.LastNamed()})
	}
	ap.setChain(ap.history.chain.In(ap.history.chain.GetId(), nil).Enter(chainstate.Arriving))
	ap.history.changeRecovery(func(r *wire.Recovery) { r.MissingAllowed = ap.Settings().GetStoreMove().GetAllowMissing() })
}

func (ap *applier) noteLeft(link string) {
	if ap.history.Recovery().GetLeft().GetLink() == link {
		ap.history.changeRecovery(func(r *wire.Recovery) { r.Left = nil })
	}
}

// DescribeFork tells an operator of a store that got its note too late.
func DescribeFork(endpoint string) string {
	return fmt.Sprintf("another copy of this cluster has gone on in %s, which this one has left. Each lacks the other's later commits, exports and revocations. "+
		`Stop that copy, do not empty that store yet, and see "If both stores went on" in docs/moving.md`, endpoint)
}

// MayHaveLeftNote reports whether a note after a link may be this history's own, from before it came to its present store.
func (rd *Reader) MayHaveLeftNote(link string) bool {
	return link <= max(lastMove.get(rd.parts).GetLink(), rd.history.Recovery().GetForkedAt()) || lastMove.get(rd.parts) == nil && rd.Settings().GetStoreMove() != nil
}

// DescribeLeftBehind tells the operator of the copy that went on in such a store.
func DescribeLeftBehind(endpoint string) string {
	return fmt.Sprintf("another copy of this cluster has moved from this store to %s. Unless that was a rehearsal, each lacks the other's later commits, exports and revocations. "+
		`See "If both stores went on" in docs/moving.md`, endpoint)
}

// storeMayHaveMoved reports whether a program may have been set up with another store: it has moved, or the cluster
// may have been restored from a copy of it.
func (lb *leaseBook) storeMayHaveMoved() bool {
	return lb.Settings().GetStoreMove() != nil || len(lb.incarnations) > 1
}

// LostUploads yields the path and the size of each file that waits for a salvage. Any goroutine may use it.
func (rd *Reader) LostUploads() iter.Seq2[string, uint64] {
	return UploadsOf(rd.Settings().GetRoot(), salvage.get(rd.parts).GetLists())
}

// IngestMarks is for a state that a link ends with. It has what UploadsLostTo needs of that.
func (rd *Reader) IngestMarks() *wire.Unsettled {
	return &wire.Unsettled{Epochs: rd.history.epochsInALink()}
}

// UploadsLostTo is LostUploads with those that the adoption of another state would add.
func (rd *Reader) UploadsLostTo(marks *wire.Unsettled) iter.Seq2[string, uint64] {
	lists, _ := rd.IngestsLostTo(marks)
	return UploadsOf(rd.Settings().GetRoot(), lists)
}

// IngestsLostTo returns the ingests of those uploads, by table. It also counts those that there was no room to remember.
func (rd *Reader) IngestsLostTo(marks *wire.Unsettled) (lists []*wire.LostIngests, unlisted uint64) {
	tail, unlisted := unsettled.of(rd.parts).lostTo(marks.GetEpochs())
	return slices.Concat(salvage.get(rd.parts).GetLists(), rd.tables.byTable(tail)), unlisted
}

// UploadsOf yields the path and the size of each file of some lists.
func UploadsOf(root string, lists []*wire.LostIngests) iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		for _, list := range lists {
			for _, in := range list.GetIngests() {
				for name, bytes := range EachUpload(in) {
					if !yield(PathOf(root, in, name), bytes) {
						return
					}
				}
			}
		}
	}
}
