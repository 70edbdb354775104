package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A replay adds no rows, but its writer has uploaded them again. That upload stays until it is swept or, in a pack, for as long as
// the pack's other files. The chain also has its files' first and last keys. So from level 6 a replay takes "erased" back from each
// deletion that came after its original.
//
// For example, batch 7 has the key "alice", her rows are deleted and erased, and the writer then restarts and sends batch 7 again.
// The deletion is only done until it has been purged and searched for again. A replay of batch 9, which was first committed after the
// deletion was requested, changes nothing. Otherwise a writer that restarts every day would keep every deletion from being erased.

// markLatestDeletion notes in a commit's summary which deletions came before it. A request is random, so unlike a deletion's number
// it means nothing in a restored copy of the table, or in another history.
func (ap *applier) markLatestDeletion(t *Table, summary *table.IngestSummary) {
	if t.state.Deletions.GetLast() == 0 || ap.Level() < wire.Level6 {
		return
	}
	for _, list := range [...][]*wire.SavedDeletion{t.state.Deletions.Open, t.state.Deletions.Ended} {
		for _, d := range slices.Backward(list) {
			if d.Shown.Number != t.state.Deletions.Last {
				continue
			}
			marked := *summary
			marked.Has, marked.Deletion = marked.Has|table.SummaryDeletion, uint32(d.Shown.Request)
			// The mark must not push a remembered commit out. Without it, a replay only counts as older than every deletion.
			if ap.buf = marked.Append(ap.buf[:0]); len(ap.buf) <= rules.MaxRememberedBytes/(rememberedCommits+1) {
				*summary = marked
			}
			return
		}
	}
}

// noteReplayOfDeletedRows comes before a result is judged, since the upload is there whatever the verdict.
func (ap *applier) noteReplayOfDeletedRows(l *lease, req *wire.Result) {
	t := l.table
	if req.Producer == "" || req.Runs == "" || l.job != nil || len(t.state.Deletions.GetEnded()) == 0 || ap.Level() < wire.Level6 {
		return
	}
	p, from := t.state.FindProducer(req.Producer), req.Stride().From
	if from >= p.Sequence {
		return
	}
	before := t.lastDeletionBefore(p, from)
	isAffected := func(d *wire.SavedDeletion) bool {
		return d.Shown.State == tampv1.DeletionState_DELETION_STATE_DONE && d.Shown.Number > before
	}
	if !slices.ContainsFunc(t.state.Deletions.Ended, isAffected) {
		return
	}
	deletions := ap.changeDeletions(t)
	deletions.Replays++
	for i, d := range deletions.Ended {
		if isAffected(d) && d.Erasure != nil {
			deletions.Ended[i] = copyOfDeletion(d)
			deletions.Ended[i].Erasure = nil
		}
	}
}

// lastDeletionBefore returns the number of the latest deletion that is known to be older than the commit with which a producer
// went on from a sequence or an offset. It is 0 if that commit is no longer remembered.
func (t *Table) lastDeletionBefore(p table.Producer, from uint64) uint64 {
	for made, summary := range p.Remembered {
		if made.From > from || from >= made.To || summary.Has&table.SummaryDeletion == 0 {
			continue
		}
		for _, d := range t.state.AllDeletions() {
			if uint32(d.Shown.Request) == summary.Deletion {
				return d.Shown.Number
			}
		}
	}
	return 0
}
