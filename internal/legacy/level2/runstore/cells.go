package runstore

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
)

// A Cell is the part of a table in which a key lives.
type Cell struct {
	Partition string
	Window    int64
}

// Compare orders cells by partition, then window.
func (a Cell) Compare(b Cell) int {
	if a.Partition != b.Partition {
		return strings.Compare(a.Partition, b.Partition)
	}
	return cmp.Compare(a.Window, b.Window)
}

// Detached returns the cell without its hold on the page that it was read from.
func (a Cell) Detached() Cell { return Cell{strings.Clone(a.Partition), a.Window} }

// Windows outside these, the years 1973 and 5138 in Unix seconds, must be in some other unit: a date such as
// 20270106, a count of hours, milliseconds, or the 0 of a table that has no windows.
const (
	MinTimedWindow = 100_000_000
	MaxTimedWindow = 100_000_000_000
)

// Untimed returns 1 if the cell's window cannot be a time in Unix seconds, and otherwise 0.
func (a Cell) Untimed() uint64 {
	if a.Window < MinTimedWindow || a.Window > MaxTimedWindow {
		return 1
	}
	return 0
}

// Describe names the cell in a message.
func (a Cell) Describe() string {
	return fmt.Sprintf("the cell of partition %q and window %d", a.Partition, a.Window)
}

// WindowsOf returns the least and the greatest window of some cells.
func WindowsOf(cells *tampv1.Cells) (minWindow, maxWindow int64) {
	minWindow, maxWindow = math.MinInt64, math.MaxInt64
	if cells.MinWindow != nil {
		minWindow = cells.GetMinWindow()
	}
	if cells.MaxWindow != nil {
		maxWindow = cells.GetMaxWindow()
	}
	return minWindow, maxWindow
}

// In reports whether the cell is among some cells.
func (a Cell) In(cells *tampv1.Cells) bool {
	minWindow, maxWindow := WindowsOf(cells)
	return (cells.Partition == nil || a.Partition == cells.GetPartition()) && minWindow <= a.Window && a.Window <= maxWindow
}

// cellAfter returns the first cell after another whose window is among those of some cells.
func cellAfter(cell Cell, cells *tampv1.Cells) Cell {
	minWindow, maxWindow := WindowsOf(cells)
	if cell.Window >= maxWindow {
		return Cell{cell.Partition + "\x00", minWindow} // The least label after this one.
	}
	return Cell{cell.Partition, max(cell.Window+1, minWindow)}
}

// A Position orders the runs of a table by when they came. It starts at 1, and a merge's run takes that of its oldest input.
type Position uint64

// A Version counts the changes to a table's listing. All the commands of one entry together add one.
type Version uint64

// A Place is where a run stands in its table. Within a cell, a higher position is newer.
type Place struct {
	Cell
	Position Position
}

// Less orders places as a listing does.
func (a Place) Less(b Place) bool {
	return a.before(&b)
}

func (a *Place) before(b *Place) bool {
	if len(a.Partition)|len(b.Partition) != 0 && a.Partition != b.Partition {
		return a.Partition < b.Partition
	}
	return a.Window < b.Window || (a.Window == b.Window && a.Position < b.Position)
}

// FirstPlaceIn returns a place at or before every run of some cells.
func FirstPlaceIn(cells *tampv1.Cells) Place {
	minWindow, _ := WindowsOf(cells)
	return Place{Cell: Cell{cells.GetPartition(), minWindow}}
}

// A Span is the runs of one cell from one position to another, both included.
type Span struct {
	Cell
	First, Last Position
}

// SpanOf returns the span from the first to the last of some runs of one cell.
func SpanOf(runs []Run) Span {
	return Span{runs[0].Cell, runs[0].Position, runs[len(runs)-1].Position}
}

// Span returns the span of just this place.
func (a Place) Span() Span { return Span{a.Cell, a.Position, a.Position} }

// Holds reports whether a position of the span's cell lies in it.
func (s Span) Holds(position Position) bool { return s.First <= position && position <= s.Last }

// FirstPlace returns where the span starts.
func (s Span) FirstPlace() Place { return Place{s.Cell, s.First} }

// LastPlace returns where the span ends.
func (s Span) LastPlace() Place { return Place{s.Cell, s.Last} }
