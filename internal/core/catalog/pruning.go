package catalog

import (
	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// packedIn yields the packed runs of some cells, and seeks past those in which no row can meet the filter.
func (u Update) packedIn(cells *tampv1.Cells, yield func(packed string) bool) {
	if u.Pruner == nil {
		u.runs.PackedIn(cells, yield)
		return
	}
	u.runs.PackedSeeking(runstore.FirstPlaceIn(cells).Cell, func(from Cell) (Cell, bool) { return u.nextWanted(cells, from) }, yield)
}

// nextWanted returns from if it may be wanted, or else a later cell before which none is.
func (u Update) nextWanted(cells *tampv1.Cells, from Cell) (_ Cell, ok bool) {
	minWindow, maxWindow := runstore.WindowsOf(cells)
	if cells.Partition != nil && from.Partition != cells.GetPartition() {
		return from, false
	}
	from.Window = max(from.Window, minWindow)
	if window, ok := u.Pruner.NextWindow(from.Partition, from.Window); ok {
		if from.Window = max(from.Window, u.home(Cell{Partition: from.Partition, Window: window}).Window); from.Window <= maxWindow {
			return from, true
		}
	}
	partition, ok := u.Pruner.NextPartition(from.Partition + "\x00")
	return Cell{Partition: partition, Window: minWindow}, ok
}

func (e *runEncoder) isPruned(run *Run, f *File) bool {
	_, joinedSeconds := e.joining.HomeOf(run.Partition, run.Window)
	return !e.pruner.Keeps(&predicate.File{Cell: e.pruner.CellAt(run.Partition, run.Window, joinedSeconds), MinKey: f.MinKey, MaxKey: f.MaxKey, Bounds: f.Bounds})
}
