package runstore

import (
	"math"
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Mark hides the runs of some cells up to a position, until they have been taken out of the list.
type Mark struct {
	Cells   *tampv1.Cells
	Through Position
	// The newest backup that names the runs. Later ones were made without them.
	LastHold uint64
	// Where tidying goes on.
	Next Place
	// Set if a commit replaced the cells.
	Successor Successor
}

// MarkedThrough returns the position up to which a cell's runs are dropped, or 0.
func (l *List) MarkedThrough(cell Cell) (position Position) {
	for i := range l.Marks {
		if cell.In(l.Marks[i].Cells) {
			position = l.Marks[i].Through
		}
	}
	return position
}

// MarkOver returns the index of the first mark that covers a run, or -1.
func (l *List) MarkOver(at Place) int {
	return slices.IndexFunc(l.Marks, func(m Mark) bool { return at.Position <= m.Through && at.In(m.Cells) })
}

// unmarked passes on the stretches of some packed runs that no mark covers.
func (l *List) unmarked(yield func(string) bool) func(string) bool {
	if len(l.Marks) == 0 {
		return yield
	}
	return func(packed string) bool {
		start, end := 0, 0
		for run := range Each(packed) {
			if run.Position <= l.MarkedThrough(run.Cell) {
				if start < end && !yield(packed[start:end]) {
					return false
				}
				start = end + len(run.Record)
			}
			end += len(run.Record)
		}
		return start == end || yield(packed[start:end])
	}
}

// A StretchEnd says where the next stretch may start, and whether there can be one.
type StretchEnd struct {
	Next Place
	More bool
	// That of the run which ended the stretch by not belonging to it, if one did.
	Window int64
}

// Stretch shows visit the adjacent runs from a place on, marked or not, for as long as they are in some cells and
// not past a position.
func (l *List) Stretch(cells *tampv1.Cells, through Position, from Place, visit func(*Run) bool) StretchEnd {
	for run := range l.Stored(from) {
		if !run.In(cells) || run.Position > through {
			next := cellAfter(run.Cell, cells)
			return StretchEnd{Place{Cell: next}, cells.Partition == nil || next.Partition == cells.GetPartition(), run.Window}
		}
		if !visit(run) {
			return StretchEnd{run.Place, true, math.MaxInt64}
		}
	}
	return StretchEnd{Window: math.MaxInt64}
}

// Stretches goes through up to so many stretches of some cells, and reports how many it began and whether it reached the end.
// Most partitions have few runs, so it searches only where the next run is not already the one that a search would find.
func (l *List) Stretches(cells *tampv1.Cells, most int, visit func(*Run) bool) (begun int, whole bool) {
	next, begun := FirstPlaceIn(cells), 1
search:
	for {
		for run := range l.Stored(next) {
			switch {
			case run.before(&next):
				continue search
			case !run.In(cells):
				next = Place{Cell: cellAfter(run.Cell, cells)}
				if whole = cells.Partition != nil && next.Partition != cells.GetPartition(); whole || begun == most {
					return begun, whole
				}
				begun++
			case !visit(run):
				return begun, false
			}
		}
		return begun, true
	}
}
