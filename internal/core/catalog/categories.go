package catalog

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Arrow's writers put all of a column's categories in each Parquet file, so a file may have the value of a row that its
// cell, keys and bounds rule out. A deletion's job drops such values, so each file that may have any needs one such job.
// From level 4 a deletion sweeps the whole table for them: it is fenced in every cell, and takes no row outside its own.
// What it sweeps is decided as its entry applies, so these rules may change only with a level.

// sweeping is the capability of the workers that look for unused categories.
const sweeping = "parquet+sweep"

// categories says which of a table's files may have some that are not ordered. Ordered ones are part of the type, and stay.
type categories byte

const (
	inNoFile categories = iota
	// Writers convert a column to the table's plain text. An import does not, nor did the first three releases.
	inUnconvertedFiles
	inAnyFile
)

func categoriesOf(spec *tampv1.TableSpec) categories {
	switch schema := spec.GetSchema(); {
	// Nothing says what type such a column had.
	case hasDroppedColumns(spec):
		return inAnyFile
	case spec.GetFormat() != parquetFormat || !strings.Contains(spec.GetFormatOptions(), "BYTE_ARRAY"):
		return inNoFile
	// The first releases declared no such details of a column.
	case schema == "" || strings.Contains(schema, `"open":true`):
		return inAnyFile
	case strings.Count(schema, `"dictionary":true`) > strings.Count(schema, `"dictionary":true,"ordered":true`):
		return inAnyFile
	}
	return inUnconvertedFiles
}

var markOfCategories = regexp.MustCompile(`(:"|: )(enum|ordered) \d+;`)

func hasOrderedCategories(spec *tampv1.TableSpec) bool {
	return spec.GetFormat() == parquetFormat && (strings.Contains(spec.GetSchema(), `"ordered":true`) || markOfCategories.MatchString(spec.GetFormatOptions()))
}

func countDroppedColumns(spec *tampv1.TableSpec) uint64 {
	var schema struct {
		Dropped []string `json:"dropped"`
	}
	if hasDroppedColumns(spec) {
		_ = json.Unmarshal([]byte(spec.GetSchema()), &schema) // One that does not parse has none.
	}
	return uint64(len(schema.Dropped))
}

// planSweep completes a new deletion from level 4, and the table's record of them.
func (t *tableState) planSweep(d *wire.SavedDeletion, all *wire.Deletions) {
	d.Ordered = hasOrderedCategories(t.spec)
	d.Sweeps = t.cached.categories != inNoFile
	if drops := countDroppedColumns(t.spec); d.Sweeps && (all.SweptFrom == 0 || all.SweptDrops != drops) {
		all.SweptFrom, all.SweptDrops = d.Shown.Number, drops
	}
}

func (t *tableState) isSweeping() bool {
	return slices.ContainsFunc(t.deletions.GetOpen(), (*wire.SavedDeletion).GetSweeps)
}

var everyCell = &tampv1.Cells{}

// reachOf returns the cells in which a deletion may open files.
func reachOf(d *wire.SavedDeletion) *tampv1.Cells {
	if d.Sweeps {
		return everyCell
	}
	return d.Shown.Cells
}

// filterIn returns what a deletion takes from a cell within its reach.
func filterIn(d *wire.SavedDeletion, cell Cell) *tampv1.RowFilter {
	if cell.In(d.Shown.Cells) {
		return d.Filter
	}
	// Every Parquet key starts with 0 or 1.
	return &tampv1.RowFilter{Through: d.Filter.GetThrough(), Keys: []*tampv1.KeyRange{{MinKey: []byte{0xff}, MaxKey: []byte{0xff}}}}
}

// mayHaveOthersValues reports whether a file may have categories that none of its rows has.
// Only a worker's build, or bounds, show that it was converted.
func (t *tableState) mayHaveOthersValues(f *File) bool {
	return f.Cleared < max(1, t.deletions.GetSweptFrom()) &&
		(t.cached.categories == inAnyFile || t.cached.categories == inUnconvertedFiles && (f.Origin == imported || f.Build == noBuild && f.Bounds == ""))
}

// keptAsCategories takes what keeps a deletion's files, or "".
func keptAsCategories(keeper string) string {
	const stay = "ordered categories, which are part of their column's type. If those must go too, drop that column and repeat the deletion"
	if keeper == "" {
		return "nothing but " + stay
	}
	return keeper + ", and then by " + stay
}
