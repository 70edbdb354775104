package catalog

import (
	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Image returns the table as it is now. It copies no run, and the tree's nodes are copied only as they next change,
// so a table that nobody reads pays nothing for copy-on-write.
func (t *Table) Image() *table.Image {
	if t.image == nil {
		t.image = t.state.ImageWith(t.state.RunList.Frozen())
	}
	return t.image
}

// ImageFor returns an Image that is good only for listings with a filter. It may lack runs of other cells.
func (t *Table) ImageFor(filter *tampv1.ListFilesRequest) *table.Image {
	if t.image != nil {
		return t.image
	}
	runs, whole := t.state.RunList.FrozenIn(t.state.Widened(t.state.CellsAroundStart(filter)))
	image := t.state.ImageWith(runs)
	if whole {
		t.image = image
	}
	return image
}

// LiveSizes yields the path and the size of every file of every table. The catalog may not be a replica's.
func (rd *Reader) LiveSizes(yield func(string, uint64) bool) {
	for t := range rd.tables.TablesAfter(0) {
		for path, bytes := range t.Image().LiveSizes {
			if !yield(path, bytes) {
				return
			}
		}
	}
}
