package catalog

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A joined cell is an ordinary one, named by its start, that has the rows of several windows. The table's header says
// which windows are joined, so finding a window's cell takes no read. join.go makes such cells.

// HomeOf returns the cell that has a window's rows, and that cell's length if it is a joined one.
func (t *tableState) HomeOf(cell Cell) (home Cell, seconds int64) {
	if t.joining != nil {
		cell.Window, seconds = t.joining.HomeOf(cell.Partition, cell.Window)
	}
	return cell, seconds
}

func (t *tableState) home(cell Cell) Cell {
	home, _ := t.HomeOf(cell)
	return home
}

// IsJoined reports whether a cell is, or is in, a joined one.
func (t *tableState) IsJoined(cell Cell) bool {
	_, seconds := t.HomeOf(cell)
	return seconds != 0
}

// joinsToAtMost reports whether any step makes, or has made, windows of a length or less. The table's own are then shorter.
func (t *tableState) joinsToAtMost(seconds int64) bool {
	steps, done := t.joining.GetSteps(), t.joining.GetJoined()
	return len(steps) > 0 && steps[0].Seconds <= seconds || len(done) > 0 && done[0].Seconds <= seconds
}

// Widened returns some cells, and the joined ones that start before them and overlap them. While only some partitions
// are joined there, it also has the others' cells in that window.
func (t *tableState) Widened(cells *tampv1.Cells) *tampv1.Cells {
	if t.joining == nil || cells == nil || cells.MinWindow == nil {
		return cells
	}
	return &tampv1.Cells{Partition: cells.Partition, MinWindow: new(t.home(runstore.FirstPlaceIn(cells).Cell).Window), MaxWindow: cells.MaxWindow}
}

// cutoff returns the first window that the table's retention keeps. A joined cell stays until all of it has expired.
func (t *tableState) cutoff() int64 { return t.home(Cell{Window: t.retention.GetCutoff()}).Window }

// A joinedWindow is all the windows from one to another.
type joinedWindow struct{ first, last int64 }

// windowFrom returns one window alone for a length of 0. Only a tie shows that none is named by a later second than the last.
func (t *tableState) windowFrom(start, seconds int64) joinedWindow {
	return joinedWindow{start, start + max(0, seconds-max(1, t.cached.windowSeconds))}
}

func (t *tableState) joinedAround(cell Cell) joinedWindow {
	home, seconds := t.HomeOf(cell)
	return t.windowFrom(home.Window, seconds)
}

// cutBy says how a range has only a part of the window, or returns "".
func (w joinedWindow) cutBy(cells *tampv1.Cells) string {
	minWindow, maxWindow := runstore.WindowsOf(cells)
	if apart, whole := maxWindow < w.first || w.last < minWindow, minWindow <= w.first && w.last <= maxWindow; apart || whole {
		return ""
	}
	return fmt.Sprintf("the windows from %d to %d are joined in one cell, and this has only some of them: give all or none", w.first, w.last)
}

// windowsAtEnds returns the longest joined windows that some cells may cut.
func (t *tableState) windowsAtEnds(cells *tampv1.Cells) [2]joinedWindow {
	minWindow, maxWindow := runstore.WindowsOf(cells)
	return [...]joinedWindow{
		t.joinedAround(Cell{Partition: cells.GetPartition(), Window: minWindow}),
		t.joinedAround(Cell{Partition: cells.GetPartition(), Window: maxWindow}),
	}
}

// CutBy says which joined cell, with rows or without, has windows both in and outside some cells. It returns "" if none has.
func (t *tableState) CutBy(cells *tampv1.Cells) string {
	if t.joining == nil || cells == nil {
		return ""
	}
	ends := t.windowsAtEnds(cells)
	return cmp.Or(ends[0].cutBy(cells), ends[1].cutBy(cells))
}

// checkJoinedCells refuses a listing whose reader would take a joined cell's rows for those of fewer windows.
func (im *Image) checkJoinedCells(filter *tampv1.ListFilesRequest) (err error) {
	if len(im.joining.GetJoined()) == 0 {
		return nil
	}
	if filter.GetSequences() && !filter.GetCopiesJoining() {
		return errors.New("the table has joined windows, and a copy of it by this program would put later writes in the wrong cells: upgrade it")
	}
	cells, length := cellsOf(filter), im.cached.windowSeconds
	for _, end := range im.windowsAtEnds(cells) {
		im.runsIn(&tampv1.Cells{Partition: cells.Partition, MinWindow: &end.first, MaxWindow: &end.last}, func(run *Run) bool {
			w, start := im.joinedAround(run.Cell), filter.GetMinWindow()
			switch cut := w.cutBy(cells); {
			case length > 0 && start%length > 0 && w.first < start && start < w.last+length:
				err = startsInside(start, start-start%length, length)
			case cut != "" && length == 0:
				err = errors.New(cut)
			case cut != "" && !filter.GetFiltersRows():
				err = fmt.Errorf(`%s, or keep only the rows whose time is in the range and set "filters_rows"`, cut)
			}
			return err == nil
		})
	}
	return err
}

// successorNow returns where a successor's files are, since its cells may have been joined.
func (t *tableState) successorNow(s Successor) Successor {
	s.In, s.At.Cell = t.Widened(s.In), t.home(s.At.Cell)
	return s
}

// searchFor returns what finds a successor's live files. In a joined cell, runs of other windows may have come between
// the place where they were committed and the run that they had since been moved to.
func (t *tableState) searchFor(s Successor) Successor {
	if s.At.Position != 0 && t.IsJoined(s.At.Cell) {
		cell := s.At.Cell
		return Successor{From: s.From, In: &tampv1.Cells{Partition: &cell.Partition, MinWindow: &cell.Window, MaxWindow: &cell.Window}}
	}
	return s
}
