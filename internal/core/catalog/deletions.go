package catalog

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A deletion is a record in its table's header, from its request until the leader finds no file that may have its rows.
// fences.go has what it means for merges, table/deletions.go finds its files, and erased.go follows them out of the store.

const maxEndedDeletions = 256

func init() {
	register[*wire.Command_DeleteRows]((*wire.Command).GetDeleteRows, command[*wire.DeleteRows]{
		gate: (*shardState).RefuseWrite, check: rules.CheckDeletion, tableID: (*wire.DeleteRows).GetTable, apply: (*applier).deleteRows,
		level: func(req *wire.DeleteRows) uint32 {
			if req.GetRestoring() != "" || req.GetLaterRowsToo() {
				return wire.Level6
			}
			return 0
		},
	})
	register[*wire.Command_DeletionProgress]((*wire.Command).GetDeletionProgress, command[*wire.DeletionProgress]{
		gate: (*shardState).RefuseWrite, check: unchecked[*wire.DeletionProgress], tableID: (*wire.DeletionProgress).GetTable, apply: (*applier).noteProgress,
	})
	register[*wire.Command_CancelDeletion]((*wire.Command).GetCancelDeletion, command[*tampv1.CancelDeletionRequest]{
		gate:  (*shardState).RefuseWrite,
		check: rules.CheckNamed[*tampv1.CancelDeletionRequest], table: (*tampv1.CancelDeletionRequest).GetTable,
		work: workOnJobs[*tampv1.CancelDeletionRequest], apply: (*applier).cancelDeletion,
	})
}

// HashOfColumns tells whether a table's declarations are still those for which something was checked.
func HashOfColumns(spec *tampv1.TableSpec) uint64 {
	return table.Mix(xxhash.Sum64String(spec.GetFormatOptions()), xxhash.Sum64String(spec.GetSchema()))
}

// DeletingTables returns the tables that have an open deletion, by rising id.
func (rd *Reader) DeletingTables() []TableID { return rd.tables.deleting.Keys() }

// Opens reports whether a request may open a deletion. One that repeats an earlier request does not.
func (rd *Reader) Opens(req *wire.DeleteRows) bool {
	t := rd.tables.table(TableID(req.GetTable()))
	return t != nil && table.IndexOfRequest(t.state.AllDeletions(), req.GetDeletion().GetRequest()) < 0
}

// changeDeletions gives the table a record whose lists may be changed. Their items are shared: see copyOfDeletion.
func (ap *applier) changeDeletions(t *Table) *wire.Deletions {
	ap.touch(t)
	had := t.state.Deletions
	t.state.Deletions = &wire.Deletions{
		Last: had.GetLast(), LastRequest: had.GetLastRequest(), Open: slices.Clone(had.GetOpen()), Ended: slices.Clone(had.GetEnded()),
		Forgotten: had.GetForgotten(), ForgottenVersion: had.GetForgottenVersion(), JoinedVersion: had.GetJoinedVersion(), Paused: had.GetPaused(),
		Drops: had.GetDrops(), ForgotDrops: had.GetForgotDrops(),
		SweptFrom: had.GetSweptFrom(), SweptDrops: had.GetSweptDrops(), Abandoned: had.GetAbandoned(), Replays: had.GetReplays(),
	}
	return t.state.Deletions
}

func (ap *applier) pauseDeletions(t *Table, paused bool) {
	if len(t.state.Deletions.GetOpen()) > 0 {
		ap.changeDeletions(t).Paused = paused
	}
}

// copyOfDeletion shares the filter, which may be large.
func copyOfDeletion(d *wire.SavedDeletion) *wire.SavedDeletion {
	return &wire.SavedDeletion{
		Shown: table.CloneMessage(d.Shown), Filter: d.Filter, Left: d.Left, Version: d.Version, LastJob: d.LastJob,
		LastHold: d.LastHold, LastMark: d.LastMark, LastGarbage: d.LastGarbage, Sweeps: d.Sweeps, Ordered: d.Ordered, Erasure: d.Erasure, PacksThrough: d.PacksThrough,
		LastEdition: d.LastEdition,
	}
}

func (ts *tableSet) indexDeletions(t *Table) {
	if len(t.state.Deletions.GetOpen()) > 0 {
		ts.deleting.Insert(t.state.TableID)
	} else {
		ts.deleting.Delete(t.state.TableID)
	}
	if len(t.state.Deletions.GetEnded()) > 0 {
		ts.hadDeletions.Insert(t.state.TableID)
	}
}

func (ts *tableSet) checkDeletions(t *Table) error {
	if open := t.state.Deletions.GetOpen(); ts.deleting.Contains(t.state.TableID) != (len(open) > 0) ||
		!slices.IsSortedFunc(open, func(a, b *wire.SavedDeletion) int { return cmp.Compare(table.FenceOf(a), table.FenceOf(b)) }) {
		return errors.New("its open deletions are not indexed, or out of order")
	}
	return nil
}

func (ap *applier) deleteRows(req *wire.DeleteRows) *wire.Outcome {
	t := ap.tables.table(TableID(req.Table))
	if t == nil || t.state.Dropped {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "the table was dropped")
	}
	all := t.state.AllDeletions()
	if i := table.IndexOfRequest(all, req.Deletion.Request); i >= 0 {
		return &wire.Outcome{Deletion: t.state.ShowDeletion(all[i])}
	}
	if req.LastDeletion < t.state.Deletions.GetForgotten() {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
			"over %d deletions have ended since this request was made, and it may be one of them: look at the table again", maxEndedDeletions)
	}
	if req.Filter.Condition != nil && req.Columns != HashOfColumns(t.state.Spec) {
		return &wire.Outcome{Unfinished: true} // The door checks the predicate again.
	}
	if refusal := t.state.RefuseDeletion(req); refusal != nil {
		return refusal
	}
	if refusal := ap.history.refuseRepeat(t, req.Deletion.Description, req.Deletion.Cells, req.LaterRowsToo); refusal != nil {
		return refusal
	}
	ap.history.noteRepeat(t, req.Deletion.Description, req.Deletion.Cells)
	ap.tables.noteCopy(t)
	d, deletions := t.state.NewDeletion(req), ap.changeDeletions(t)
	d.LastJob = uint64(ap.jobs.lastJob)
	if ap.Level() >= wire.Level4 {
		t.state.PlanSweep(d, deletions)
	}
	deletions.Paused = deletions.Paused || req.Restoring != ""
	deletions.Last, deletions.LastRequest, deletions.Open = d.Shown.Number, d.Shown.Request, append(deletions.Open, d)
	ap.tables.indexDeletions(t)
	return &wire.Outcome{Deletion: t.state.ShowDeletion(d)}
}

func (ap *applier) noteProgress(req *wire.DeletionProgress) *wire.Outcome {
	t := ap.tables.table(TableID(req.Table))
	// A join moves runs to an earlier cell, which a count that was under way may have passed.
	if t == nil || req.Incarnation != ap.Incarnation() || len(t.state.Deletions.GetOpen()) == 0 || req.Version < t.state.Deletions.JoinedVersion {
		return &wire.Outcome{}
	}
	deletions := ap.changeDeletions(t)
	var narrowed []*wire.SavedDeletion
	for _, count := range req.Counts {
		i := table.IndexOfRequest(deletions.Open, count.Request)
		if i < 0 {
			continue
		}
		before := deletions.Open[i]
		d := copyOfDeletion(before)
		deletions.Open[i] = d
		d.Shown.FilesLeft, d.Shown.RowsLeft, d.Shown.BytesLeft = new(count.Files), count.Rows, count.Bytes
		// The range never grows, since merges may have crossed the fence outside it.
		switch left, some := commonCells(d.Left, count.Cells); {
		case !some:
			d.Shown.DoneUnixMs = req.UnixMs
			ap.endDeletion(t, i, tampv1.DeletionState_DELETION_STATE_DONE)
		case proto.Equal(left, d.Left):
			continue
		default:
			d.Left, d.Version = left, uint64(t.state.Version)
		}
		narrowed = append(narrowed, before)
	}
	ap.reportUnfenced(t, narrowed)
	return &wire.Outcome{}
}

// reportUnfenced takes deletions as they were before they ended, or had fewer cells left.
func (ap *applier) reportUnfenced(t *Table, deletions []*wire.SavedDeletion) {
	if len(deletions) > 0 {
		_, first, last := table.HullOf(deletions)
		ap.observer.Unfenced(t, first, last)
	}
}

// commonCells narrows the cells that were left, of which nil means all, to those that were found, of which it means none.
func commonCells(left, found *wire.CellRange) (_ *wire.CellRange, some bool) {
	if left == nil || found == nil {
		return found, found != nil
	}
	firstA, lastA := table.EndsOf(left)
	firstB, lastB := table.EndsOf(found)
	first, last := slices.MaxFunc([]Cell{firstA, firstB}, Cell.Compare), slices.MinFunc([]Cell{lastA, lastB}, Cell.Compare)
	return &wire.CellRange{FirstPartition: first.Partition, FirstWindow: first.Window, LastPartition: last.Partition, LastWindow: last.Window}, first.Compare(last) <= 0
}

// endDeletion follows changeDeletions.
func (ap *applier) endDeletion(t *Table, index int, state tampv1.DeletionState) {
	deletions := t.state.Deletions
	d := &wire.SavedDeletion{Shown: t.state.ShowDeletion(deletions.Open[index]), Version: uint64(t.state.Version), Ordered: deletions.Open[index].Ordered}
	ap.holds.noteKeepers(t, d)
	d.Shown.State, d.Shown.FilesLeft, d.Shown.RowsLeft, d.Shown.BytesLeft = state, new(uint64), 0, 0
	deletions.Open, deletions.Ended = slices.Delete(deletions.Open, index, index+1), append(deletions.Ended, d)
	deletions.Paused = deletions.Paused && len(deletions.Open) > 0
	if oldest := deletions.Ended[0]; len(deletions.Ended) > maxEndedDeletions {
		deletions.Forgotten, deletions.ForgottenVersion = max(deletions.Forgotten, oldest.Shown.Number), oldest.Version
		deletions.Ended = deletions.Ended[1:]
	}
	ap.tables.indexDeletions(t)
}

// endDeletionsOfDropped keeps their records, which a restore of the table needs.
func (ap *applier) endDeletionsOfDropped(t *Table) {
	if len(t.state.Deletions.GetOpen()) > 0 {
		for range ap.changeDeletions(t).Open {
			ap.endDeletion(t, 0, tampv1.DeletionState_DELETION_STATE_DONE)
		}
	}
}

func (ap *applier) cancelDeletion(req *tampv1.CancelDeletionRequest) *wire.Outcome {
	t := ap.tables.Table(req.GetTable())
	if t == nil {
		return noTable(req.GetTable())
	}
	if i := table.IndexOfRequest(t.state.Deletions.GetOpen(), req.GetRequest()); i >= 0 {
		// Their leases carry it. The other deletions' rewrites start again.
		for _, m := range slices.Clone(t.merges) {
			if m.saved.GetRewrite() == wire.RewriteKind_REWRITE_KIND_DELETE {
				ap.giveUp(m)
			}
		}
		before := ap.changeDeletions(t).Open[i]
		ap.endDeletion(t, i, tampv1.DeletionState_DELETION_STATE_CANCELLED)
		ap.reportUnfenced(t, []*wire.SavedDeletion{before})
	}
	if i := table.IndexOfRequest(t.state.Deletions.GetEnded(), req.GetRequest()); i >= 0 {
		return &wire.Outcome{Deletion: t.state.ShowDeletion(t.state.Deletions.Ended[i])}
	}
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "table %q has no such deletion", req.GetTable())
}
