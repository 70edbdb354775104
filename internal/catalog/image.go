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

// List yields the runs that a listing's filters select, without their files outside its key range.
// It seeks past the cells that the filters leave out.
func (im *Image) List(filter *tampv1.ListFilesRequest, yield func(*tampv1.Run) bool) {
	u := unpacker{folder: im.folder, sizeHint: maxPageBytes}
	keep := keyFilter(filter)
	minWindow, maxWindow := int64(math.MinInt64), int64(math.MaxInt64)
	if filter.MinWindow != nil {
		minWindow = filter.GetMinWindow()
	}
	if filter.MaxWindow != nil {
		maxWindow = filter.GetMaxWindow()
	}
	for next, seek := (Cell{filter.GetPartition(), minWindow}), true; seek; {
		seek = false
		for run := range im.runs.from(Place{Cell: next}) {
			if filter.Partition != nil && run.Partition != filter.GetPartition() {
				return
			}
			if run.Window < minWindow || run.Window > maxWindow {
				next, seek = Cell{run.Partition, minWindow}, true
				if run.Window >= minWindow {
					next.Partition += "\x00" // The least label after this one.
				}
				break
			}
			if out := u.run(run, keep); out != nil && !yield(out) {
				return
			}
		}
	}
}

func keyFilter(filter *tampv1.ListFilesRequest) func(*file) bool {
	if filter.MinKey == nil && filter.MaxKey == nil {
		return nil
	}
	minKey, maxKey := string(filter.GetMinKey()), string(filter.GetMaxKey())
	return func(f *file) bool { return f.maxKey >= minKey && (filter.MaxKey == nil || f.minKey <= maxKey) }
}
