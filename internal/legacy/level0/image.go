package level0

import (
	"math"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
)

// An Image is one version of a table. It never changes.
type Image struct{ tableState }

// Image returns the table as it is now.
func (t *Table) Image() *Image {
	image := &Image{t.tableState}
	image.runs.pages = t.runs.pages.Copy()
	return image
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
		if !cell.in(cells) {
			return rest
		}
		if cell.Partition == p.last.Partition && p.last.in(cells) {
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
