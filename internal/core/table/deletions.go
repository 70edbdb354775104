package table

import (
	"cmp"
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Each lease of a rewrite may carry all the open ones.
const MaxOpenDeletions, maxOpenDeletionBytes = 256, 1 << 20

func (t *State) AllDeletions() []*wire.SavedDeletion {
	all := slices.Concat(t.Deletions.GetEnded(), t.Deletions.GetOpen())
	slices.SortFunc(all, func(a, b *wire.SavedDeletion) int { return cmp.Compare(a.Shown.Number, b.Shown.Number) })
	return all
}

func IndexOfRequest(deletions []*wire.SavedDeletion, request uint64) int {
	return slices.IndexFunc(deletions, func(d *wire.SavedDeletion) bool { return d.Shown.Request == request })
}

// DeletionsPaused reports whether the open deletions wait for an operator, since a lost history may have cancelled them.
func (t *State) DeletionsPaused() bool { return t.Deletions.GetPaused() }

// RefuseDeletion returns why the table can take no such deletion now, or nil.
func (t *State) RefuseDeletion(req *wire.DeleteRows) *wire.Outcome {
	const conflict = tampv1.RefusalCode_REFUSAL_CODE_CONFLICT
	open, bytes := t.Deletions.GetOpen(), req.Filter.SizeVT()
	for _, d := range open {
		bytes += d.Filter.SizeVT()
	}
	switch {
	case req.Restoring != "" && req.Restoring != t.Spec.GetRestoring():
		return wire.Refuse(conflict, "table %q is not being filled by that restore", t.Spec.GetName())
	case t.Phase() != PhaseOpen && req.Restoring == "":
		return wire.Refuse(conflict, "%s", cmp.Or(t.Phase().NoReads(t.Spec.GetName()), t.NoWrites()))
	case t.DeletionsPaused() && req.Restoring == "":
		return wire.Refuse(conflict, `a recovery has paused the open deletions of table %q, or its restore has: cancel any that are not wanted, and run "tamp resume --retention" on it`, t.Spec.GetName())
	case t.CutBy(req.Deletion.GetCells()) != "":
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, "nothing was deleted, since %s", t.CutBy(req.Deletion.GetCells()))
	case t.undeletable(req) != "":
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, "nothing was deleted, since %s", t.undeletable(req))
	case len(open) >= MaxOpenDeletions || bytes > maxOpenDeletionBytes:
		return wire.Refuse(conflict, "with this, table %q would have %d open deletions of %d bytes, and the limits are %d and %d: "+
			"wait for some, and name many values or keys in one", t.Spec.GetName(), len(open)+1, bytes, MaxOpenDeletions, maxOpenDeletionBytes)
	}
	return nil
}

func (t *State) NewDeletion(req *wire.DeleteRows) *wire.SavedDeletion {
	asked := req.Deletion
	return &wire.SavedDeletion{
		Shown: &tampv1.Deletion{
			Number: t.Deletions.GetLast() + 1, State: tampv1.DeletionState_DELETION_STATE_OPEN, DeletedRows: t.DeletedRows,
			Request: asked.Request, Cells: CloneMessage(asked.Cells), Description: asked.Description, RequestedUnixMs: asked.RequestedUnixMs,
		},
		Filter: &tampv1.RowFilter{Through: uint64(t.LastPosition), Keys: req.Filter.Keys, Condition: req.Filter.Condition},
	}
}

func (t *State) ShowDeletion(d *wire.SavedDeletion) *tampv1.Deletion {
	shown := CloneMessage(d.Shown)
	if d.Filter != nil {
		shown.DeletedRows = t.DeletedRows - shown.DeletedRows
	}
	return shown
}

// JudgeColumns lets a table's columns only be added to or widened while a deletion tests them. A merge could otherwise
// discard the values that show which rows must go.
func (t *State) JudgeColumns(spec *tampv1.TableSpec, extended bool) *wire.Outcome {
	for _, d := range t.Deletions.GetOpen() {
		if d.Filter.Condition != nil && !extended && (spec.GetFormatOptions() != t.Spec.GetFormatOptions() || spec.GetSchema() != t.Spec.GetSchema()) {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST,
				"deletion %d of table %q is open, so columns can only be added or widened: wait for it, or cancel it", d.Shown.Number, spec.GetName())
		}
	}
	return nil
}

func (t *State) deletionBytesLeft() (most uint64) {
	for _, d := range t.Deletions.GetOpen() {
		most = max(most, d.Shown.BytesLeft)
	}
	return most
}

// HullOf returns cells, and a range of them, that hold all which some deletions have left. The range may have no end.
func HullOf(deletions []*wire.SavedDeletion) (cells *tampv1.Cells, first runstore.Cell, last *runstore.Cell) {
	cells = &tampv1.Cells{Partition: reachOf(deletions[0]).Partition, MinWindow: new(int64(math.MaxInt64)), MaxWindow: new(int64(math.MinInt64))}
	var firsts, lasts []runstore.Cell
	for _, d := range deletions {
		of := reachOf(d)
		minWindow, maxWindow := runstore.WindowsOf(of)
		*cells.MinWindow, *cells.MaxWindow = min(*cells.MinWindow, minWindow), max(*cells.MaxWindow, maxWindow)
		if of.Partition == nil || of.GetPartition() != cells.GetPartition() {
			cells.Partition = nil
		}
		if first, last := EndsOf(d.Left); d.Left != nil {
			firsts, lasts = append(firsts, first), append(lasts, last)
		} else {
			firsts = append(firsts, runstore.FirstPlaceIn(of).Cell)
		}
	}
	if len(lasts) == len(deletions) {
		last = new(slices.MaxFunc(lasts, runstore.Cell.Compare))
	}
	return cells, slices.MinFunc(firsts, runstore.Cell.Compare), last
}
