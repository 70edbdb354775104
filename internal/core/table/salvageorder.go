package table

import (
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The ends of the obstacles that a request can lift.
const AddUndoDeletions = "add --undo-deletions"

func IsDrop(removal *tampv1.Deletion) bool {
	return removal.State == tampv1.DeletionState_DELETION_STATE_UNSPECIFIED
}

// Removals returns the deletions and the drops of cells that the table remembers, oldest first.
func (t *State) Removals() (all []*tampv1.Deletion) {
	for _, d := range t.AllDeletions() {
		all = append(all, d.Shown)
	}
	all = append(all, t.Deletions.GetDrops()...)
	slices.SortStableFunc(all, func(a, b *tampv1.Deletion) int { return int(a.Number - b.Number) })
	return all
}

// CountThrough returns how many removals there are up to the one with a request, or 0 if none has it.
func CountThrough(removals []*tampv1.Deletion, request uint64) int {
	return 1 + slices.IndexFunc(removals, func(d *tampv1.Deletion) bool { return d.Request == request })
}

func (t *State) HasPaused(d *tampv1.Deletion) bool {
	return t.DeletionsPaused() && IndexOfRequest(t.Deletions.GetOpen(), d.Request) >= 0
}

func IsCancelled(d *tampv1.Deletion) bool {
	return d.State == tampv1.DeletionState_DELETION_STATE_CANCELLED
}

// TookNothing reports whether a deletion was cancelled in time. The rows that it took before stay deleted.
func TookNothing(d *tampv1.Deletion) bool { return IsCancelled(d) && d.DeletedRows == 0 }

func DeletionsAmong(removals []*tampv1.Deletion) (numbers []uint64) {
	for _, d := range removals {
		if !IsDrop(d) {
			numbers = append(numbers, d.Number)
		}
	}
	return numbers
}

func UndoesDeletions(numbers []uint64) string {
	return fmt.Sprintf(`it may be older than deletions %v of the table, and bring back their rows. To go ahead, %s, and then repeat those: see "tamp table deletions"`, numbers, AddUndoDeletions)
}

func (t *State) Touches(in *wire.Ingest, cells *tampv1.Cells) bool {
	return t.RunsTouch(string(in.Runs), cells)
}

// RunsTouch reports whether any of some packed runs goes into some cells.
func (t *State) RunsTouch(packed string, cells *tampv1.Cells) bool {
	for run := range runstore.Each(packed) {
		if run.In(cells) || t.HomeCell(run.Cell).In(cells) {
			return true
		}
	}
	return false
}

// DeletedSince is outOfOrder at level 3.
func (t *State) DeletedSince(in *wire.Ingest) string {
	all := t.Removals()
	if numbers := DeletionsAmong(slices.DeleteFunc(all[CountThrough(all, in.GetAfterDeletion()):], IsCancelled)); len(numbers) > 0 {
		return UndoesDeletions(numbers)
	}
	return ""
}
