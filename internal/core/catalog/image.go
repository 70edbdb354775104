package catalog

import (
	"math"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An Image is one version of a table. It never changes.
type Image struct{ tableState }

// Image returns the table as it is now. It copies no run that is in the tree, and the tree's nodes are copied only
// as they next change, so a table that nobody reads pays nothing for copy-on-write.
func (t *Table) Image() *Image {
	t.runs.flushAll()
	return t.imageOfPages()
}

// ImageFor returns an Image that is good only for listings with a filter. It may lack runs of other cells.
func (t *Table) ImageFor(filter *tampv1.ListFilesRequest) *Image {
	t.runs.flushIn(cellsOf(filter))
	return t.imageOfPages()
}

func (t *Table) imageOfPages() *Image {
	if t.image != nil {
		return t.image
	}
	image := &Image{t.tableState}
	image.runs.pages, image.runs.slabs = t.runs.pages.Copy(), slabs{}
	image.producers = t.producers.Copy()
	if len(t.runs.slabs.all) == 0 {
		t.image = image
	}
	return image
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

// In reports whether the cell is among some cells.
func (a Cell) In(cells *tampv1.Cells) bool {
	minWindow, maxWindow := windowsOf(cells)
	return (cells.Partition == nil || a.Partition == cells.GetPartition()) && minWindow <= a.Window && a.Window <= maxWindow
}

// runsIn yields the runs of some cells. The Run is reused.
func (im *Image) runsIn(cells *tampv1.Cells, yield func(*Run) bool) {
	im.packedIn(cells, func(packed string) bool {
		for run := range eachRun(packed) {
			if !yield(run) {
				return false
			}
		}
		return true
	})
}

// packedIn yields the packed runs of some cells, at most a page at a time, and seeks past the others.
func (im *Image) packedIn(cells *tampv1.Cells, yield func(string) bool) {
	yield = im.runs.unmarked(yield)
	minWindow, maxWindow := windowsOf(cells)
	for next, seek := (Place{Cell: Cell{cells.GetPartition(), minWindow}}), true; seek; {
		first := true
		seek = false
		im.runs.pages.Ascend(page{last: next}, func(p page) bool {
			if first {
				p.data, first = p.from(next), false
			}
			rest := p.firstOutside(cells)
			if inside := p.before(rest); inside != "" && !yield(inside) {
				return false
			}
			if rest == "" {
				return true
			}
			outside := firstCell(rest)
			next.Cell = Cell{outside.Partition, minWindow}
			if outside.Window > maxWindow {
				next.Partition += "\x00" // The least label after this one.
			}
			seek = cells.Partition == nil || next.Partition == cells.GetPartition()
			return false
		})
	}
}

// firstOutside returns the page from its first run that is in none of the cells.
func (p *page) firstOutside(cells *tampv1.Cells) string {
	for rest := p.data; rest != ""; rest = rest[len(firstRecord(rest).s):] {
		cell := firstCell(rest)
		if !cell.In(cells) {
			return rest
		}
		if cell.Partition == p.last.Partition && p.last.In(cells) {
			break // So are all between.
		}
	}
	return ""
}

func firstCell(packed string) Cell {
	r := firstRecord(packed)
	return r.place().Cell
}

// keyFilter returns a test of a file's keys, or nil if all pass.
func keyFilter(filter *tampv1.ListFilesRequest) func(minKey, maxKey string) bool {
	if filter.MinKey == nil && filter.MaxKey == nil {
		return nil
	}
	from, to := string(filter.GetMinKey()), string(filter.GetMaxKey())
	return func(minKey, maxKey string) bool { return maxKey >= from && (filter.MaxKey == nil || minKey <= to) }
}
