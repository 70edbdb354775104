package catalog

import (
	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An Image is one version of a table. It never changes.
type Image struct{ tableState }

// Image returns the table as it is now. It copies no run, and the tree's nodes are copied only as they next change,
// so a table that nobody reads pays nothing for copy-on-write.
func (t *Table) Image() *Image {
	if t.image == nil {
		t.image = t.imageWith(t.runs.Frozen())
	}
	return t.image
}

// ImageFor returns an Image that is good only for listings with a filter. It may lack runs of other cells.
func (t *Table) ImageFor(filter *tampv1.ListFilesRequest) *Image {
	if t.image != nil {
		return t.image
	}
	runs, whole := t.runs.FrozenIn(t.Widened(t.cellsAroundStart(filter)))
	image := t.imageWith(runs)
	if whole {
		t.image = image
	}
	return image
}

func (t *Table) imageWith(runs runstore.List) *Image {
	image := &Image{t.tableState}
	image.runs, image.producers = runs, t.producers.Copy()
	image.freezeQueues(t.garbage.Queue().Pager().View())
	return image
}

func cellsOf(filter *tampv1.ListFilesRequest) *tampv1.Cells {
	return &tampv1.Cells{Partition: filter.Partition, MinWindow: filter.MinWindow, MaxWindow: filter.MaxWindow}
}

// runsIn yields the runs of some cells. The Run is reused.
func (im *Image) runsIn(cells *tampv1.Cells, yield func(*Run) bool) {
	im.runs.PackedIn(cells, func(packed string) bool {
		for run := range runstore.Each(packed) {
			if !yield(run) {
				return false
			}
		}
		return true
	})
}

// keyFilter returns a test of a file's keys, or nil if all pass.
func keyFilter(filter *tampv1.ListFilesRequest) func(minKey, maxKey string) bool {
	if filter.MinKey == nil && filter.MaxKey == nil {
		return nil
	}
	from, to := string(filter.GetMinKey()), string(filter.GetMaxKey())
	return func(minKey, maxKey string) bool { return maxKey >= from && (filter.MaxKey == nil || minKey <= to) }
}

// LiveFiles yields every file of the table.
func (im *Image) LiveFiles(yield func(*tampv1.File) bool) {
	im.List(&tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
		for _, f := range run.GetFiles() {
			if !yield(f) {
				return false
			}
		}
		return true
	})
}

// LiveSizes yields the path and the size of every file of the table.
func (t *tableState) LiveSizes(yield func(string, uint64) bool) {
	for run := range t.Runs {
		for f := range run.EachFile() {
			if !yield(t.path(f.Origin, f.Name), f.Bytes) {
				return
			}
		}
	}
}

// LiveSizes yields the path and the size of every file of every table. The catalog may not be a replica's.
func (c *Catalog) LiveSizes(yield func(string, uint64) bool) {
	for t := range c.TablesAfter(0) {
		for path, bytes := range t.Image().LiveSizes {
			if !yield(path, bytes) {
				return
			}
		}
	}
}
