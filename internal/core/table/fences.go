package table

import (
	"sort"

	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func FenceOf(d *wire.SavedDeletion) runstore.Position {
	return runstore.Position(d.Filter.GetThrough())
}

func EndsOf(r *wire.CellRange) (first, last runstore.Cell) {
	return runstore.Cell{Partition: r.GetFirstPartition(), Window: r.GetFirstWindow()}, runstore.Cell{Partition: r.GetLastPartition(), Window: r.GetLastWindow()}
}

// IsLeft reports whether a cell may still have rows of an open deletion.
func IsLeft(d *wire.SavedDeletion, cell runstore.Cell) bool {
	first, last := EndsOf(d.Left)
	return cell.In(reachOf(d)) && (d.Left == nil || first.Compare(cell) <= 0 && cell.Compare(last) <= 0)
}

// DeletionsIn returns the open deletions up to a number that may have rows in a cell, oldest first.
func (t *State) DeletionsIn(cell runstore.Cell, last uint64) (found []*wire.SavedDeletion) {
	for _, d := range t.Deletions.GetOpen() {
		if d.Shown.Number <= last && IsLeft(d, cell) {
			found = append(found, d)
		}
	}
	return found
}

// FenceBelow returns a cell's highest fence under a position, or 0.
func (t *State) FenceBelow(cell runstore.Cell, position runstore.Position) runstore.Position {
	open := t.Deletions.GetOpen()
	for i := sort.Search(len(open), func(i int) bool { return FenceOf(open[i]) >= position }) - 1; i >= 0; i-- {
		if IsLeft(open[i], cell) {
			return FenceOf(open[i])
		}
	}
	return 0
}

// Fenced reports whether a span has rows from both before and after a deletion, which no plain merge may mix.
func (t *State) Fenced(s runstore.Span) bool {
	return t.Deletions != nil && t.FenceBelow(s.Cell, s.Last) >= s.First
}

// Deleting reports whether an open deletion may have rows in some cells.
func (t *State) Deleting(cells *tampv1.Cells) bool { return t.DeletionOver(cells) != nil }

func (t *State) DeletionOver(cells *tampv1.Cells) *wire.SavedDeletion {
	minWindow, maxWindow := runstore.WindowsOf(cells)
	for _, d := range t.Deletions.GetOpen() {
		first, last := EndsOf(d.Left)
		partition := first.Partition
		if cells.Partition != nil {
			partition = cells.GetPartition()
		}
		isOnePartition := d.Left != nil && (cells.Partition != nil || first.Partition == last.Partition)
		outside := last.Compare(runstore.Cell{Partition: partition, Window: minWindow}) < 0 || first.Compare(runstore.Cell{Partition: partition, Window: maxWindow}) > 0
		if CellsOverlap(d.Shown.Cells, cells) && (!isOnePartition || !outside) {
			return d
		}
	}
	return nil
}

func CellsOverlap(a, b *tampv1.Cells) bool {
	minA, maxA := runstore.WindowsOf(a)
	minB, maxB := runstore.WindowsOf(b)
	return minA <= maxB && minB <= maxA && (a.Partition == nil || b.Partition == nil || a.GetPartition() == b.GetPartition())
}

// mayHaveRows is false only if a file has none of a deletion's, nor their values. Only the leader's planning asks, so the answer may get sharper at any level.
func (t *State) mayHaveRows(d *wire.SavedDeletion, at runstore.Place, f *runstore.File) bool {
	if at.Position > FenceOf(d) || f.Cleared >= d.Shown.Number {
		return false
	}
	if t.MayHaveOthersValues(f) {
		return true
	}
	if !at.In(d.Shown.Cells) || !d.Filter.HasKeysBetween(f.MinKey, f.MaxKey) {
		return false
	}
	_, seconds := t.HomeOf(at.Cell)
	return d.Filter.Condition == nil || predicate.MayMatch(d.Filter.Condition, &predicate.File{
		Cell: predicate.Cell{Partition: at.Partition, First: at.Window, Last: at.Window + max(seconds, t.CachedSpec.WindowSeconds) - 1}, MinKey: f.MinKey, MaxKey: f.MaxKey, Bounds: f.Bounds,
	})
}
