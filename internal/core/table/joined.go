package table

import (
	"cmp"
	"fmt"

	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A joined cell is an ordinary one, named by its start, that has the rows of several windows. The table's header says
// which windows are joined, so finding a window's cell takes no read. join.go makes such cells.

// HomeOf returns the cell that has a window's rows, and that cell's length if it is a joined one.
func (t *State) HomeOf(cell runstore.Cell) (home runstore.Cell, seconds int64) {
	if t.Joining != nil {
		cell.Window, seconds = t.Joining.HomeOf(cell.Partition, cell.Window)
	}
	return cell, seconds
}

func (t *State) HomeCell(cell runstore.Cell) runstore.Cell {
	home, _ := t.HomeOf(cell)
	return home
}

// IsJoined reports whether a cell is, or is in, a joined one.
func (t *State) IsJoined(cell runstore.Cell) bool {
	_, seconds := t.HomeOf(cell)
	return seconds != 0
}

// joinsToAtMost reports whether any step makes, or has made, windows of a length or less. The table's own are then shorter.
func (t *State) joinsToAtMost(seconds int64) bool {
	steps, done := t.Joining.GetSteps(), t.Joining.GetJoined()
	return len(steps) > 0 && steps[0].Seconds <= seconds || len(done) > 0 && done[0].Seconds <= seconds
}

// Widened returns some cells, and the joined ones that start before them and overlap them. While only some partitions
// are joined there, it also has the others' cells in that window.
func (t *State) Widened(cells *tampv1.Cells) *tampv1.Cells {
	if t.Joining == nil || cells == nil || cells.MinWindow == nil {
		return cells
	}
	return &tampv1.Cells{Partition: cells.Partition, MinWindow: new(t.HomeCell(runstore.FirstPlaceIn(cells).Cell).Window), MaxWindow: cells.MaxWindow}
}

// Cutoff returns the first window that the table's retention keeps. A joined cell stays until all of it has expired.
func (t *State) Cutoff() int64 {
	return t.HomeCell(runstore.Cell{Window: t.Retention.GetCutoff()}).Window
}

// A JoinedWindow is all the windows from one to another.
type JoinedWindow struct{ First, Last int64 }

// windowFrom returns one window alone for a length of 0. Only a tie shows that none is named by a later second than the last.
func (t *State) windowFrom(start, seconds int64) JoinedWindow {
	return JoinedWindow{start, start + max(0, seconds-max(1, t.CachedSpec.WindowSeconds))}
}

func (t *State) joinedAround(cell runstore.Cell) JoinedWindow {
	home, seconds := t.HomeOf(cell)
	return t.windowFrom(home.Window, seconds)
}

// CutBy says how a range has only a part of the window, or returns "".
func (w JoinedWindow) CutBy(cells *tampv1.Cells) string {
	minWindow, maxWindow := runstore.WindowsOf(cells)
	if apart, whole := maxWindow < w.First || w.Last < minWindow, minWindow <= w.First && w.Last <= maxWindow; apart || whole {
		return ""
	}
	return fmt.Sprintf("the windows from %d to %d are joined in one cell, and this has only some of them: give all or none", w.First, w.Last)
}

// windowsAtEnds returns the longest joined windows that some cells may cut.
func (t *State) windowsAtEnds(cells *tampv1.Cells) [2]JoinedWindow {
	minWindow, maxWindow := runstore.WindowsOf(cells)
	return [...]JoinedWindow{
		t.joinedAround(runstore.Cell{Partition: cells.GetPartition(), Window: minWindow}),
		t.joinedAround(runstore.Cell{Partition: cells.GetPartition(), Window: maxWindow}),
	}
}

// CutBy says which joined cell, with rows or without, has windows both in and outside some cells. It returns "" if none has.
func (t *State) CutBy(cells *tampv1.Cells) string {
	if t.Joining == nil || cells == nil {
		return ""
	}
	ends := t.windowsAtEnds(cells)
	return cmp.Or(ends[0].CutBy(cells), ends[1].CutBy(cells))
}

// successorNow returns where a successor's files are, since its cells may have been joined.
func (t *State) successorNow(s runstore.Successor) runstore.Successor {
	s.In, s.At.Cell = t.Widened(s.In), t.HomeCell(s.At.Cell)
	return s
}

// searchFor returns what finds a successor's live files. In a joined cell, runs of other windows may have come between
// the place where they were committed and the run that they had since been moved to.
func (t *State) searchFor(s runstore.Successor) runstore.Successor {
	if s.At.Position != 0 && t.IsJoined(s.At.Cell) {
		cell := s.At.Cell
		return runstore.Successor{From: s.From, Also: s.Also, In: &tampv1.Cells{Partition: &cell.Partition, MinWindow: &cell.Window, MaxWindow: &cell.Window}}
	}
	return s
}
