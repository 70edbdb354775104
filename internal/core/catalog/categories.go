package catalog

import (
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// sweeping is the capability of the workers that look for unused categories.
const sweeping = "parquet+sweep"

// filterIn returns what a deletion takes from a cell within its reach.
func filterIn(d *wire.SavedDeletion, cell Cell) *tampv1.RowFilter {
	if cell.In(d.Shown.Cells) {
		return d.Filter
	}
	// Every Parquet key starts with 0 or 1.
	return &tampv1.RowFilter{Through: d.Filter.GetThrough(), Keys: []*tampv1.KeyRange{{MinKey: []byte{0xff}, MaxKey: []byte{0xff}}}}
}

// keptAsCategories takes what keeps a deletion's files, or "".
func keptAsCategories(keeper string) string {
	const stay = "ordered categories, which are part of their column's type. If those must go too, drop that column and repeat the deletion"
	if keeper == "" {
		return "nothing but " + stay
	}
	return keeper + ", and then by " + stay
}
