package level2

import (
	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level2/runstore"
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

func (t *Table) imageWith(runs runstore.List) *Image {
	image := &Image{t.tableState}
	image.runs, image.producers = runs, t.producers.Copy()
	return image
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
