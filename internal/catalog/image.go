package catalog

import (
	"math"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An Image is one version of a table. It never changes.
type Image struct{ tableState }

// Image returns the table as it is now, in constant time. Trees are copied only when an image is
// asked for, so a table that nobody reads pays nothing for copy-on-write.
func (t *Table) Image() *Image {
	if t.image == nil {
		t.image = &Image{t.tableState}
		t.image.runs.pages = t.runs.pages.Copy()
		t.image.producers = t.producers.Copy()
	}
	return t.image
}

func cellsOf(filter *tampv1.ListFilesRequest) *tampv1.Cells {
	return &tampv1.Cells{Partition: filter.Partition, MinWindow: filter.MinWindow, MaxWindow: filter.MaxWindow}
}

func windowsOf(cells *tampv1.Cells) (minWindow, maxWindow int64) {
	minWindow, maxWindow = math.MinInt64, math.MaxInt64
	if cells.MinWindow != nil {
		minWindow = cells.GetMinWindow()
	}
	if cells.MaxWindow != nil {
		maxWindow = cells.GetMaxWindow()
	}
	return minWindow, maxWindow
}

func (a Cell) in(cells *tampv1.Cells) bool {
	minWindow, maxWindow := windowsOf(cells)
	return (cells.Partition == nil || a.Partition == cells.GetPartition()) && minWindow <= a.Window && a.Window <= maxWindow
}

// runsIn yields the runs of some cells, and seeks past the others. The Run is reused.
func (im *Image) runsIn(cells *tampv1.Cells, yield func(*Run) bool) {
	minWindow, maxWindow := windowsOf(cells)
	for next, seek := (Cell{cells.GetPartition(), minWindow}), true; seek; {
		seek = false
		for run := range im.runs.from(Place{Cell: next}) {
			if cells.Partition != nil && run.Partition != cells.GetPartition() {
				return
			}
			if run.Window < minWindow || run.Window > maxWindow {
				next, seek = Cell{run.Partition, minWindow}, true
				if run.Window >= minWindow {
					next.Partition += "\x00" // The least label after this one.
				}
				break
			}
			if !yield(run) {
				return
			}
		}
	}
}

// keyFilter returns a test of a file's keys, or nil if all pass.
func keyFilter(filter *tampv1.ListFilesRequest) func(minKey, maxKey string) bool {
	if filter.MinKey == nil && filter.MaxKey == nil {
		return nil
	}
	from, to := string(filter.GetMinKey()), string(filter.GetMaxKey())
	return func(minKey, maxKey string) bool { return maxKey >= from && (filter.MaxKey == nil || minKey <= to) }
}
