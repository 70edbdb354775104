package catalog

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A deletion's files are not the only place that has its values. The chain has the request, and each file's first key,
// last key and bounds. A purge takes them out: see package erasure for the whole of it. This file has the logged steps.

// ForgottenDescription replaces a deletion's description, which names the deleted values.
const ForgottenDescription = "(no longer recorded)"

// Past this, the oldest is dropped, which only makes its deletions wait for the next.
const maxCleanCheckpoints = 512

var purges = registerRecord("purges", func(_ *shardState, p *wire.Purges) error {
	last := &wire.CleanCheckpoint{}
	for _, clean := range p.Checkpoints {
		if clean.Purge <= last.Purge || clean.Purge > p.Begun || clean.Link <= last.Link {
			return errors.New("the clean checkpoints are out of order")
		}
		last = clean
	}
	return nil
})

func init() {
	register[*wire.Command_Erasure]((*wire.Command).GetErasure, command[*wire.ErasureStep]{
		gate: (*shardState).RefuseWrite, check: unchecked[*wire.ErasureStep], apply: (*applier).erasureStep,
		needs: (*lookahead).needsOfErasureStep, level: LevelOfErasureStep,
	})
}

// LevelOfErasureStep returns the level that a step needs.
func LevelOfErasureStep(step *wire.ErasureStep) uint32 {
	if len(step.GetPathHashes()) > 0 || slices.ContainsFunc(step.GetPurge().GetTables(), func(t *wire.PurgedTable) bool { return len(t.LivingSources) > 0 || t.Replays > 0 }) {
		return wire.Level6
	}
	return wire.Level5
}

// Purges returns the shard's record, which may be nil. It never changes.
func (hist *shardHistory) Purges() *wire.Purges { return purges.get(hist.parts) }

func (hist *shardHistory) changePurges() *wire.Purges {
	had := hist.Purges()
	next := &wire.Purges{Begun: had.GetBegun(), Checkpoints: had.GetCheckpoints(), Outdated: had.GetOutdated(), BucketKeeps: had.GetBucketKeeps()}
	purges.set(hist.parts, next)
	return next
}

// StoreMark changes whenever the store may have got back objects that were deleted from it: at a move, a cold start, a
// recovery, and a rollback that any shard has noticed. A search of the store counts only for as long as this stays the same.
func (hist *shardHistory) StoreMark() uint64 {
	mark := table.Mix(hist.Purges().GetOutdated(), hist.chain.GetEpoch().GetNumber(), hist.firstCounter(), uint64(hist.Incarnation()))
	for _, rollback := range hist.chain.GetRollbacks() {
		mark = table.Mix(mark, rollback.GetMark())
	}
	return mark | 1
}

// noteMoveForErasure follows the shard's arrival in another store. Before any purge, no search can be outdated.
func (ap *applier) noteMoveForErasure() {
	if ap.history.Purges() != nil {
		next := ap.history.changePurges()
		next.Outdated, next.BucketKeeps = next.Outdated+1, ""
	}
}

func (ap *applier) erasureStep(step *wire.ErasureStep) *wire.Outcome {
	if refusal := ap.RefuseWrite(); refusal != nil {
		return refusal
	}
	outcome := &wire.ErasureOutcome{}
	isCurrent := step.StoreMark == ap.history.StoreMark()
	switch op := step.Step.(type) {
	case *wire.ErasureStep_Ask:
		if outcome.Remains = ap.Remains(TableID(op.Ask), 0); ap.Level() >= wire.Level6 {
			outcome.Incarnations = ap.ownIncarnations()
			ap.describeForSearch(TableID(op.Ask), step.PathHashes, outcome)
		}
	case *wire.ErasureStep_Purge:
		if isCurrent || len(op.Purge.GetTables()) == 0 {
			ap.beginPurge(op.Purge.GetTables())
		}
	case *wire.ErasureStep_Searched:
		if isCurrent {
			ap.noteSearch(op.Searched)
		}
	case *wire.ErasureStep_BucketKeeps:
		if isCurrent {
			ap.history.changePurges().BucketKeeps = op.BucketKeeps
		}
	}
	outcome.Purges = ap.history.Purges()
	return &wire.Outcome{Erasure: outcome}
}

func (ap *applier) beginPurge(tables []*wire.PurgedTable) {
	next := ap.history.changePurges()
	next.Begun++
	for _, purged := range tables {
		// The keys of a replay that has come since the leader's look may be in the link of this purge's checkpoint, which stays.
		if t := ap.tables.table(TableID(purged.Table)); t != nil && t.state.Deletions.GetReplays() == purged.Replays {
			ap.forgetDescriptions(t, purged.Requests, &wire.Erasure{
				Purges: append([]*wire.ShardPurge{{Shard: ap.shard, Number: next.Begun}}, purged.Elsewhere...), LastCounter: ap.lastCounter,
				LivingSources: purged.LivingSources,
			})
		}
	}
	if ap.pager.HasDisk() {
		ap.pager.Writer().MarkStale(next.Begun)
	}
}

// forgetDescriptions takes out of the catalog each text that may have the values of some deletions.
//
// Say that the deletion of "alice or bob" is cancelled, and that of "alice" is then done. Both descriptions have her name, and only
// reading them could show that. So from level 6 the table also forgets those of all its earlier deletions, and of all that
// were cancelled or undone. Below it, such a one is forgotten only if its words are the same.
func (ap *applier) forgetDescriptions(t *Table, requests []uint64, erasure *wire.Erasure) {
	deletions, forgotten := ap.changeDeletions(t), descriptions{texts: map[string]bool{}}
	var latest uint64
	for i, d := range deletions.Ended {
		isDue := d.Erasure == nil || len(d.Erasure.LivingSources) > 0
		if slices.Contains(requests, d.Shown.Request) && isDue && d.Shown.State == tampv1.DeletionState_DELETION_STATE_DONE {
			forgotten.texts[d.Shown.Description], latest, d = true, max(latest, d.Shown.Number), copyOfDeletion(d)
			deletions.Ended[i], d.Erasure, d.Shown.Description = d, erasure, ForgottenDescription
		}
	}
	if forgotten.all = latest > 0 && ap.Level() >= wire.Level6; forgotten.all {
		t.state.ImportedUnder = rules.HideFolder(t.state.ImportedUnder)
	}
	for i, d := range deletions.Ended {
		isCancelled := d.Shown.State == tampv1.DeletionState_DELETION_STATE_CANCELLED
		if isCancelled && forgotten.has(d.Shown.Description) || forgotten.all && d.Shown.Number < latest {
			deletions.Ended[i] = copyOfDeletion(d)
			deletions.Ended[i].Shown.Description = ForgottenDescription
		}
	}
	if deletions.Abandoned != nil {
		deletions.Abandoned = table.CloneMessage(deletions.Abandoned)
		forgotten.takeFrom(deletions.Abandoned.Deletions)
	}
	ap.history.forgetInReports(t.state.Spec.GetName(), forgotten)
	// The table is awake now, and its shelf still has the header with which it last slept.
	ap.tables.shelves.set(t.state.TableID, "", false)
}

// descriptions are those that a purge forgets: some texts, or all.
type descriptions struct {
	texts map[string]bool
	all   bool
}

func (f descriptions) has(text string) bool { return f.all || f.texts[text] }

func (f descriptions) takeFrom(deletions []*tampv1.Deletion) {
	for _, d := range deletions {
		if f.has(d.Description) {
			d.Description = ForgottenDescription
		}
	}
}

func (f descriptions) takeFromChanges(tableName string, lost []*tampv1.LostChange) {
	for _, change := range lost {
		isQuoted := f.all && strings.HasPrefix(change.Description, "the deletion of rows (")
		for text := range f.texts {
			isQuoted = isQuoted || strings.Contains(change.Description, "("+text+")")
		}
		if isQuoted && change.Table == tableName {
			change.Description = "the deletion of rows " + ForgottenDescription
		}
	}
}

// forgetInReports covers a deletion that a recovery lost or undid, and that was then repeated. That recovery's report has named it.
func (hist *shardHistory) forgetInReports(tableName string, forgotten descriptions) {
	if len(hist.Recovery().GetLastTakeover().GetReport().GetUndone()) > 0 {
		hist.changeRecovery(func(r *wire.Recovery) {
			for _, undone := range r.LastTakeover.Report.Undone {
				if undone.Table == tableName {
					forgotten.takeFrom(undone.Deletions)
				}
			}
		})
	}
	if kept := keptSalvage.get(hist.parts); len(kept.GetChanges()) > 0 {
		kept = table.CloneMessage(kept)
		forgotten.takeFromChanges(tableName, kept.Changes)
		keptSalvage.set(hist.parts, kept)
	}
	if had := changes.get(hist.parts); forgotten.all && len(had.GetLost()) > 0 {
		had = table.CloneMessage(had)
		forgotten.takeFromChanges(tableName, had.Lost)
		changes.set(hist.parts, had)
	}
}

func (ap *applier) noteSearch(result *wire.SearchResult) {
	t := ap.tables.table(TableID(result.GetTable()))
	if t == nil {
		return
	}
	ended := ap.changeDeletions(t).Ended
	for i, d := range ended {
		if d.Erasure != nil && slices.Contains(result.Requests, d.Shown.Request) {
			ended[i] = copyOfDeletion(d)
			ended[i].Erasure = table.CloneMessage(d.Erasure)
			ended[i].Erasure.SearchedIn, ended[i].Erasure.Found = ap.history.StoreMark(), result.Found
		}
	}
}

// PurgedHere returns the last purge of which this replica's own segments have nothing left. It is no part of the replicated state.
func (rd *Reader) PurgedHere() uint64 {
	if rd.pager.HasDisk() {
		if oldest := rd.pager.Writer().OldestPurge(); oldest != 0 {
			return min(oldest-1, rd.history.Purges().GetBegun())
		}
	}
	return rd.history.Purges().GetBegun()
}

// purgesAtCut notes a clean checkpoint. Replicas purge at their own pace, so a new leader that was behind may have to
// write one that is not clean. That takes back what the earlier ones had shown.
func (ap *applier) purgesAtCut(cut *wire.Cut) {
	if !cut.GetCheckpoint() || ap.history.Purges().GetBegun() == 0 {
		return
	}
	next, purged := ap.history.changePurges(), min(cut.GetPurged(), ap.history.Purges().GetBegun())
	n := indexOfPurge(next, purged)
	link := cut.GetName()
	if n < len(next.Checkpoints) {
		link = next.Checkpoints[n].Link
		next.Outdated += table.FlagBits(next.Checkpoints[len(next.Checkpoints)-1].Purge > purged)
	}
	if next.Checkpoints = slices.Clone(next.Checkpoints[max(0, n+1-maxCleanCheckpoints):n]); purged > 0 {
		next.Checkpoints = append(next.Checkpoints, &wire.CleanCheckpoint{Purge: purged, Link: link})
	}
}

func indexOfPurge(p *wire.Purges, number uint64) int {
	i, _ := slices.BinarySearchFunc(p.GetCheckpoints(), number, func(clean *wire.CleanCheckpoint, n uint64) int { return cmp.Compare(clean.Purge, n) })
	return i
}

// CleanFrom returns the link from which no checkpoint has what a purge removes, or "" if there is none yet.
func CleanFrom(p *wire.Purges, number uint64) string {
	if i := indexOfPurge(p, number); i < len(p.GetCheckpoints()) {
		return p.Checkpoints[i].Link
	}
	return ""
}
