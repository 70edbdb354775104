package catalog

import (
	"cmp"
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file lets an operator delete the uploads of earlier epochs, which the sweep for orphans never takes.
//
// Suppose that a writer's commit was acknowledged just before every disk was lost, and never reached the store's
// history. After the restore, its upload is in no table, and is the only copy of those rows. So the collector only
// counts such uploads.
//
// "tamp salvage --remove-uploads" logs an entry that condemns them, for one pass of the collector. That pass saves the
// entry to the store and checks the store before each delete, as any sweep does.

var earlier = registerRecord[wire.Earlier]("earlier", nil)

func init() {
	register[*wire.Command_Earlier]((*wire.Command).GetEarlier, command[*wire.EarlierStep]{check: unchecked[*wire.EarlierStep], apply: (*applier).earlierStep})
}

func (hist *shardHistory) firstCounter() uint64 { return hist.chain.FirstSwept() }

// spareUploads follows a sign that a twin may have settled links which this shard will never see. They may have an
// ingest under any token so far, so all those uploads now count as an earlier epoch's.
func (hist *shardHistory) spareUploads() { hist.chain = hist.chain.Spare(hist.lastCounter + 1) }

// noteIncarnations adds to those whose folders may have such uploads.
func (hist *shardHistory) noteIncarnations(more ...uint32) {
	if had := earlier.get(hist.parts).GetIncarnations(); len(without(more, had)) > 0 {
		next := table.CloneMessage(earlier.get(hist.parts))
		next.Incarnations = union(had, more)
		earlier.set(hist.parts, next)
	}
}

// leaveIncarnation precedes the end of one. This disk may be from before the first link, and others have gone on from there.
func (ap *applier) leaveIncarnation() {
	if ap.HasStore() && ap.history.Inheritance() == nil {
		ap.history.noteIncarnations(ap.Incarnation())
	}
}

// countUploadsAgain follows a move. The new store may have earlier epochs' files that the old one had deleted, and no sweep takes those.
func (hist *shardHistory) countUploadsAgain() {
	if next := table.CloneMessage(earlier.get(hist.parts)); hist.Level() >= wire.Level4 && len(next.Incarnations) > 0 {
		next.Asked, next.Moved = next.Asked+1, true
		earlier.set(hist.parts, next)
	}
}

func (ap *applier) earlierStep(step *wire.EarlierStep) *wire.Outcome {
	next := table.CloneMessage(earlier.get(ap.parts))
	switch {
	case step.Kind == wire.EarlierStep_KIND_ASK || step.FirstCounter != ap.history.firstCounter():
	case !ap.history.chain.MayDelete():
		return ap.refusalOfPhase()
	case step.Kind == wire.EarlierStep_KIND_COUNTED:
		if step.Pass == next.Asked {
			next.Ended, next.CondemnedIn, next.CountedIn, next.Uploads = step.Pass, 0, step.FirstCounter, step.Uploads
			next.Moved = next.Moved && step.Uploads.GetObjects() > 0
			earlier.set(ap.parts, next)
		}
	case step.Kind == wire.EarlierStep_KIND_REMOVE && ap.history.unsalvaged() > 0:
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, `acknowledged rows are in those uploads: first run "tamp salvage"`)
	case step.Pass == next.Asked+1:
		if next.Asked++; step.Kind == wire.EarlierStep_KIND_REMOVE {
			next.CondemnedIn = step.FirstCounter
			ap.noteRemoval(next)
			ap.history.forgetUnlisted()
			ap.history.lostChanges(nil, true)
		}
		earlier.set(ap.parts, next)
	}
	return &wire.Outcome{Earlier: next, Chain: ap.history.chain.Chain}
}

// noteRemoval lets an operator's word reach the packs that cannot go yet. One with an open token may not have been uploaded by then.
func (ap *applier) noteRemoval(e *wire.Earlier) {
	if ap.Level() >= wire.Level5 {
		open := ap.openTokens()
		e.RemovedIn, e.RemovedBelow = ap.history.firstCounter(), slices.Min(slices.Concat(open.Leases, open.Unspent, []uint64{ap.lastCounter + 1}))
	}
}

// removedBelow returns the counter below which an operator has given up the uncommitted files of recorded packs, or 0.
// A later recovery may have made any of them the last copy of other rows, so the word holds only in its own epoch.
func (hist *shardHistory) removedBelow() uint64 {
	if e := earlier.get(hist.parts); e.GetRemovedIn() == hist.firstCounter() && hist.unsalvaged() == 0 {
		return e.GetRemovedBelow()
	}
	return 0
}

// doubtAgain follows a new doubt about tokens of this epoch, of which no operator has heard.
func (hist *shardHistory) doubtAgain() {
	if hist.countEarlierAgain(); earlier.get(hist.parts).GetRemovedBelow() > hist.firstCounter() {
		next := table.CloneMessage(earlier.get(hist.parts))
		next.RemovedBelow = hist.firstCounter()
		earlier.set(hist.parts, next)
	}
}

func (hist *shardHistory) forgetUnlisted() {
	if had := salvage.get(hist.parts); had.GetUnlisted() > 0 {
		salvage.set(hist.parts, &wire.Salvage{Lists: had.Lists, LastNumber: had.LastNumber})
	}
}

// An EarlierPass is a listing of the uploads of earlier epochs.
type EarlierPass struct {
	Folders []string
	// Removes is set if they are condemned.
	Removes bool
	// Counted reports its end, once it has its uploads.
	Counted *wire.EarlierStep
}

// DueEarlierPass returns nil unless an operator has asked for one, or an epoch has begun and the last one's tokens are closed.
func (rd *Reader) DueEarlierPass() *EarlierPass {
	e := earlier.get(rd.parts)
	if e.GetAsked() == e.GetEnded() {
		if !rd.history.hasUncountedUploads() {
			return nil
		}
		if open := rd.openTokens(); slices.ContainsFunc(slices.Concat(open.Leases, open.Unspent), func(counter uint64) bool { return counter < rd.history.firstCounter() }) {
			return nil
		}
	}
	pass := &EarlierPass{Removes: rd.history.earlierCondemned(), Counted: &wire.EarlierStep{Kind: wire.EarlierStep_KIND_COUNTED, FirstCounter: rd.history.firstCounter(), Pass: e.GetAsked()}}
	for _, incarnation := range e.GetIncarnations() {
		pass.Folders = append(pass.Folders, string(rules.AppendIncarnationFolder(nil, rd.Settings().GetRoot(), incarnation)))
	}
	return pass
}

// hasUncountedUploads reports whether the sweeps may spare uploads that no pass has counted yet.
func (hist *shardHistory) hasUncountedUploads() bool {
	e, epoch := earlier.get(hist.parts), hist.chain.GetEpoch()
	spares := epoch.GetNumber() > 0 || epoch.GetSparedBelow() > 0 || hist.doubtedTokens().Any() || e.GetUploads().GetObjects() > 0
	return spares && e.GetCountedIn() != hist.firstCounter()
}

func (hist *shardHistory) earlierCondemned() bool {
	return earlier.get(hist.parts).GetCondemnedIn() != 0 && earlier.get(hist.parts).GetCondemnedIn() == hist.firstCounter()
}

// SweepEarlier is Sweep for the uploads that were not made in this epoch, in tables that only another history had too.
// One that is for deleting finds none unless they are condemned, and their tokens are known. One that is for counting takes no heed of pauses.
func (rd *Reader) SweepEarlier(tables []TableID, deleting bool) *table.SweepFacts {
	s := rd.Sweep(nil)
	if s.Earlier = true; deleting {
		s.Only = rd.history.KnownTokens()
	}
	for _, id := range tables {
		if rules.ShardOfTableID(id) == rd.shard && (!deleting || rd.history.earlierCondemned() && !rd.DeletingWaits(id)) {
			s.Images[id], s.Claims[id] = cmp.Or(rd.imageOf(id), rd.emptyImage(id)), rd.holds.oldClaimOn(id)
		}
	}
	return s
}

// HasEditionFrom reports whether a table has an edition in force that began by a shard time.
func (rd *Reader) HasEditionFrom(id TableID, timeMs int64) bool {
	sinceMs, _ := rd.holds.editionsOf(id)
	return sinceMs <= timeMs
}

func (hist *shardHistory) describeSalvage(s *tampv1.ShardStatus) {
	s.UnsalvagedIngests, s.UnlistedIngests = hist.unsalvaged(), salvage.get(hist.parts).GetUnlisted()
	s.LostChanges = uint64(len(changes.get(hist.parts).GetLost()))
	s.EarlierUploads, s.EarlierUploadBytes = earlier.get(hist.parts).GetUploads().GetObjects(), earlier.get(hist.parts).GetUploads().GetBytes()
}
