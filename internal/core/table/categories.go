package table

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Arrow's writers put all of a column's categories in each Parquet file, so a file may have the value of a row that its
// cell, keys and bounds rule out. A deletion's job drops such values, so each file that may have any needs one such job.
// From level 4 a deletion sweeps the whole table for them: it is fenced in every cell, and takes no row outside its own.
// What it sweeps is decided as its entry applies, so these rules may change only with a level.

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
	case HasDroppedColumns(spec):
		return inAnyFile
	case spec.GetFormat() != ParquetFormat || !strings.Contains(spec.GetFormatOptions(), "BYTE_ARRAY"):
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

func HasOrderedCategories(spec *tampv1.TableSpec) bool {
	return spec.GetFormat() == ParquetFormat && (strings.Contains(spec.GetSchema(), `"ordered":true`) || markOfCategories.MatchString(spec.GetFormatOptions()))
}

func countDroppedColumns(spec *tampv1.TableSpec) uint64 {
	var schema struct {
		Dropped []string `json:"dropped"`
	}
	if HasDroppedColumns(spec) {
		_ = json.Unmarshal([]byte(spec.GetSchema()), &schema) // One that does not parse has none.
	}
	return uint64(len(schema.Dropped))
}

// PlanSweep completes a new deletion from level 4, and the table's record of them.
func (t *State) PlanSweep(d *wire.SavedDeletion, all *wire.Deletions) {
	d.Ordered = HasOrderedCategories(t.Spec)
	d.Sweeps = t.CachedSpec.categories != inNoFile
	if drops := countDroppedColumns(t.Spec); d.Sweeps && (all.SweptFrom == 0 || all.SweptDrops != drops) {
		all.SweptFrom, all.SweptDrops = d.Shown.Number, drops
	}
}

func (t *State) IsSweeping() bool {
	return slices.ContainsFunc(t.Deletions.GetOpen(), (*wire.SavedDeletion).GetSweeps)
}

var everyCell = &tampv1.Cells{}

// reachOf returns the cells in which a deletion may open files.
func reachOf(d *wire.SavedDeletion) *tampv1.Cells {
	if d.Sweeps {
		return everyCell
	}
	return d.Shown.Cells
}

// MayHaveOthersValues reports whether a file may have categories that none of its rows has.
// Only a worker's build, or bounds, show that it was converted.
func (t *State) MayHaveOthersValues(f *runstore.File) bool {
	return f.Cleared < max(1, t.Deletions.GetSweptFrom()) &&
		(t.CachedSpec.categories == inAnyFile || t.CachedSpec.categories == inUnconvertedFiles && (f.Origin == ImportedOrigin || f.Build == NoBuild && f.Bounds == ""))
}
