package catalog

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A deletion is a record in its table's header, from its request until the leader finds no file that may have its rows.
// fences.go has what it means for merges, deletionplan.go finds its files, and erased.go follows them out of the store.

const (
	// Each lease of a rewrite may carry all the open ones.
	maxOpenDeletions, maxOpenDeletionBytes = 256, 1 << 20
	maxEndedDeletions                      = 256
)

func init() {
	register[*wire.Command_DeleteRows]((*wire.Command).GetDeleteRows, command[*wire.DeleteRows]{
		gate: (*Catalog).RefuseWrite, check: rules.CheckDeletion, tableID: (*wire.DeleteRows).GetTable, apply: (*Catalog).deleteRows,
	})
	register[*wire.Command_DeletionProgress]((*wire.Command).GetDeletionProgress, command[*wire.DeletionProgress]{
		gate: (*Catalog).RefuseWrite, check: unchecked[*wire.DeletionProgress], tableID: (*wire.DeletionProgress).GetTable, apply: (*Catalog).noteProgress,
	})
	register[*wire.Command_CancelDeletion]((*wire.Command).GetCancelDeletion, command[*tampv1.CancelDeletionRequest]{
		gate:  (*Catalog).RefuseWrite,
		check: rules.CheckNamed[*tampv1.CancelDeletionRequest], table: (*tampv1.CancelDeletionRequest).GetTable,
		work: workOnJobs[*tampv1.CancelDeletionRequest], apply: (*Catalog).cancelDeletion,
	})
}

// HashOfColumns tells whether a table's declarations are still those for which something was checked.
func HashOfColumns(spec *tampv1.TableSpec) uint64 {
	return mix(xxhash.Sum64String(spec.GetFormatOptions()), xxhash.Sum64String(spec.GetSchema()))
}

// DeletingTables returns the tables that have an open deletion, by rising id.
func (c *Catalog) DeletingTables() []TableID { return c.deleting.Keys() }

func (t *tableState) allDeletions() []*wire.SavedDeletion {
	all := slices.Concat(t.deletions.GetEnded(), t.deletions.GetOpen())
	slices.SortFunc(all, func(a, b *wire.SavedDeletion) int { return cmp.Compare(a.Shown.Number, b.Shown.Number) })
	return all
}

func indexOfRequest(deletions []*wire.SavedDeletion, request uint64) int {
	return slices.IndexFunc(deletions, func(d *wire.SavedDeletion) bool { return d.Shown.Request == request })
}

// changeDeletions gives the table a record whose lists may be changed. Their items are shared: see copyOfDeletion.
func (c *Catalog) changeDeletions(t *Table) *wire.Deletions {
	c.touch(t)
	had := t.deletions
	t.deletions = &wire.Deletions{
		Last: had.GetLast(), LastRequest: had.GetLastRequest(), Open: slices.Clone(had.GetOpen()), Ended: slices.Clone(had.GetEnded()),
		Forgotten: had.GetForgotten(), ForgottenVersion: had.GetForgottenVersion(), JoinedVersion: had.GetJoinedVersion(), Paused: had.GetPaused(),
		Drops: had.GetDrops(), ForgotDrops: had.GetForgotDrops(),
		SweptFrom: had.GetSweptFrom(), SweptDrops: had.GetSweptDrops(), Abandoned: had.GetAbandoned(),
	}
	return t.deletions
}

// DeletionsPaused reports whether the open deletions wait for an operator, since a lost history may have cancelled them.
func (t *tableState) DeletionsPaused() bool { return t.deletions.GetPaused() }

func (c *Catalog) pauseDeletions(t *Table, paused bool) {
	if len(t.deletions.GetOpen()) > 0 {
		c.changeDeletions(t).Paused = paused
	}
}

// copyOfDeletion shares the filter, which may be large.
func copyOfDeletion(d *wire.SavedDeletion) *wire.SavedDeletion {
	return &wire.SavedDeletion{
		Shown: clone(d.Shown), Filter: d.Filter, Left: d.Left, Version: d.Version, LastJob: d.LastJob,
		LastHold: d.LastHold, LastMark: d.LastMark, LastGarbage: d.LastGarbage, Sweeps: d.Sweeps, Ordered: d.Ordered, Erasure: d.Erasure,
	}
}

func (c *Catalog) indexDeletions(t *Table) {
	if len(t.deletions.GetOpen()) > 0 {
		c.deleting.Insert(t.table)
	} else {
		c.deleting.Delete(t.table)
	}
	if len(t.deletions.GetEnded()) > 0 {
		c.hadDeletions.Insert(t.table)
	}
}

func (c *Catalog) checkDeletions(t *Table) error {
	if open := t.deletions.GetOpen(); c.deleting.Contains(t.table) != (len(open) > 0) ||
		!slices.IsSortedFunc(open, func(a, b *wire.SavedDeletion) int { return cmp.Compare(fenceOf(a), fenceOf(b)) }) {
		return errors.New("its open deletions are not indexed, or out of order")
	}
	return nil
}

// RefuseDeletion returns why the table can take no such deletion now, or nil.
func (t *tableState) RefuseDeletion(req *wire.DeleteRows) *wire.Outcome {
	const conflict = tampv1.RefusalCode_REFUSAL_CODE_CONFLICT
	open, bytes := t.deletions.GetOpen(), req.Filter.SizeVT()
	for _, d := range open {
		bytes += d.Filter.SizeVT()
	}
	switch {
	case t.Phase() != PhaseOpen:
		return wire.Refuse(conflict, "%s", cmp.Or(t.Phase().NoReads(t.spec.GetName()), t.noWrites()))
	case t.DeletionsPaused():
		return wire.Refuse(conflict, `a recovery has paused the open deletions of table %q: cancel any that are not wanted, and run "tamp resume --retention" on it`, t.spec.GetName())
	case t.CutBy(req.Deletion.GetCells()) != "":
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, "nothing was deleted, since %s", t.CutBy(req.Deletion.GetCells()))
	case t.undeletable(req) != "":
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, "nothing was deleted, since %s", t.undeletable(req))
	case len(open) >= maxOpenDeletions || bytes > maxOpenDeletionBytes:
		return wire.Refuse(conflict, "with this, table %q would have %d open deletions of %d bytes, and the limits are %d and %d: "+
			"wait for some, and name many values or keys in one", t.spec.GetName(), len(open)+1, bytes, maxOpenDeletions, maxOpenDeletionBytes)
	}
	return nil
}

func (c *Catalog) deleteRows(req *wire.DeleteRows) *wire.Outcome {
	t := c.table(TableID(req.Table))
	if t == nil || t.dropped {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "the table was dropped")
	}
	all := t.allDeletions()
	if i := indexOfRequest(all, req.Deletion.Request); i >= 0 {
		return &wire.Outcome{Deletion: t.show(all[i])}
	}
	if req.LastDeletion < t.deletions.GetForgotten() {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
			"over %d deletions have ended since this request was made, and it may be one of them: look at the table again", maxEndedDeletions)
	}
	if req.Filter.Condition != nil && req.Columns != HashOfColumns(t.spec) {
		return &wire.Outcome{Unfinished: true} // The door checks the predicate again.
	}
	if refusal := t.RefuseDeletion(req); refusal != nil {
		return refusal
	}
	c.noteCopy(t)
	d, deletions := t.newDeletion(req), c.changeDeletions(t)
	d.LastJob = uint64(c.lastJob)
	if c.Level() >= wire.Level4 {
		t.planSweep(d, deletions)
	}
	deletions.Last, deletions.LastRequest, deletions.Open = d.Shown.Number, d.Shown.Request, append(deletions.Open, d)
	c.indexDeletions(t)
	return &wire.Outcome{Deletion: t.show(d)}
}

func (t *tableState) newDeletion(req *wire.DeleteRows) *wire.SavedDeletion {
	asked := req.Deletion
	return &wire.SavedDeletion{
		Shown: &tampv1.Deletion{
			Number: t.deletions.GetLast() + 1, State: tampv1.DeletionState_DELETION_STATE_OPEN, DeletedRows: t.deletedRows,
			Request: asked.Request, Cells: clone(asked.Cells), Description: asked.Description, RequestedUnixMs: asked.RequestedUnixMs,
		},
		Filter: &tampv1.RowFilter{Through: uint64(t.lastPosition), Keys: req.Filter.Keys, Condition: req.Filter.Condition},
	}
}

func (t *tableState) show(d *wire.SavedDeletion) *tampv1.Deletion {
	shown := clone(d.Shown)
	if d.Filter != nil {
		shown.DeletedRows = t.deletedRows - shown.DeletedRows
	}
	return shown
}

func (c *Catalog) noteProgress(req *wire.DeletionProgress) *wire.Outcome {
	t := c.table(TableID(req.Table))
	// A join moves runs to an earlier cell, which a count that was under way may have passed.
	if t == nil || req.Incarnation != c.Incarnation() || len(t.deletions.GetOpen()) == 0 || req.Version < t.deletions.JoinedVersion {
		return &wire.Outcome{}
	}
	deletions := c.changeDeletions(t)
	var narrowed []*wire.SavedDeletion
	for _, count := range req.Counts {
		i := indexOfRequest(deletions.Open, count.Request)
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
			c.endDeletion(t, i, tampv1.DeletionState_DELETION_STATE_DONE)
		case proto.Equal(left, d.Left):
			continue
		default:
			d.Left, d.Version = left, uint64(t.version)
		}
		narrowed = append(narrowed, before)
	}
	c.reportUnfenced(t, narrowed)
	return &wire.Outcome{}
}

// reportUnfenced takes deletions as they were before they ended, or had fewer cells left.
func (c *Catalog) reportUnfenced(t *Table, deletions []*wire.SavedDeletion) {
	if len(deletions) > 0 {
		_, first, last := hullOf(deletions)
		c.observer.Unfenced(t, first, last)
	}
}

// commonCells narrows the cells that were left, of which nil means all, to those that were found, of which it means none.
func commonCells(left, found *wire.CellRange) (_ *wire.CellRange, some bool) {
	if left == nil || found == nil {
		return found, found != nil
	}
	firstA, lastA := endsOf(left)
	firstB, lastB := endsOf(found)
	first, last := slices.MaxFunc([]Cell{firstA, firstB}, Cell.Compare), slices.MinFunc([]Cell{lastA, lastB}, Cell.Compare)
	return &wire.CellRange{FirstPartition: first.Partition, FirstWindow: first.Window, LastPartition: last.Partition, LastWindow: last.Window}, first.Compare(last) <= 0
}

// endDeletion follows changeDeletions.
func (c *Catalog) endDeletion(t *Table, index int, state tampv1.DeletionState) {
	deletions := t.deletions
	d := &wire.SavedDeletion{Shown: t.show(deletions.Open[index]), Version: uint64(t.version), Ordered: deletions.Open[index].Ordered}
	c.noteKeepers(t, d)
	d.Shown.State, d.Shown.FilesLeft, d.Shown.RowsLeft, d.Shown.BytesLeft = state, new(uint64), 0, 0
	deletions.Open, deletions.Ended = slices.Delete(deletions.Open, index, index+1), append(deletions.Ended, d)
	deletions.Paused = deletions.Paused && len(deletions.Open) > 0
	if oldest := deletions.Ended[0]; len(deletions.Ended) > maxEndedDeletions {
		deletions.Forgotten, deletions.ForgottenVersion = max(deletions.Forgotten, oldest.Shown.Number), oldest.Version
		deletions.Ended = deletions.Ended[1:]
	}
	c.indexDeletions(t)
}

// endDeletionsOfDropped keeps their records, which a restore of the table needs.
func (c *Catalog) endDeletionsOfDropped(t *Table) {
	if len(t.deletions.GetOpen()) > 0 {
		for range c.changeDeletions(t).Open {
			c.endDeletion(t, 0, tampv1.DeletionState_DELETION_STATE_DONE)
		}
	}
}

func (c *Catalog) cancelDeletion(req *tampv1.CancelDeletionRequest) *wire.Outcome {
	t := c.Table(req.GetTable())
	if t == nil {
		return noTable(req.GetTable())
	}
	if i := indexOfRequest(t.deletions.GetOpen(), req.GetRequest()); i >= 0 {
		// Their leases carry it. The other deletions' rewrites start again.
		for _, m := range slices.Clone(t.merges) {
			if m.saved.GetRewrite() == wire.RewriteKind_REWRITE_KIND_DELETE {
				c.giveUp(m)
			}
		}
		before := c.changeDeletions(t).Open[i]
		c.endDeletion(t, i, tampv1.DeletionState_DELETION_STATE_CANCELLED)
		c.reportUnfenced(t, []*wire.SavedDeletion{before})
	}
	if i := indexOfRequest(t.deletions.GetEnded(), req.GetRequest()); i >= 0 {
		return &wire.Outcome{Deletion: t.show(t.deletions.Ended[i])}
	}
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "table %q has no such deletion", req.GetTable())
}

// judgeColumns lets a table's columns only be added to or widened while a deletion tests them. A merge could otherwise
// discard the values that show which rows must go.
func (t *tableState) judgeColumns(spec *tampv1.TableSpec, extended bool) *wire.Outcome {
	for _, d := range t.deletions.GetOpen() {
		if d.Filter.Condition != nil && !extended && (spec.GetFormatOptions() != t.spec.GetFormatOptions() || spec.GetSchema() != t.spec.GetSchema()) {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST,
				"deletion %d of table %q is open, so columns can only be added or widened: wait for it, or cancel it", d.Shown.Number, spec.GetName())
		}
	}
	return nil
}

func (t *tableState) deletionBytesLeft() (most uint64) {
	for _, d := range t.deletions.GetOpen() {
		most = max(most, d.Shown.BytesLeft)
	}
	return most
}
