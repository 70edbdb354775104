package catalog

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Format options belong to a table's writers and mergers. The catalog reads only those of the built-in Parquet
// format, and only to tell which changes the table's files can bear.

const parquetFormat = "parquet"

// needsOfParquet keeps from workers of earlier releases the tables whose files they would take for damaged, or merge wrongly.
// Tied cells need writers and workers that know of them. Those also write the table's field ids, which a published one needs.
// A table that was published below level 4 keeps its writers, though they may store what engines cannot read.
func needsOfParquet(spec *tampv1.TableSpec) needs {
	if spec.GetIceberg().GetStrict() && spec.GetFormat() == parquetFormat {
		return needs{ofWriters: "parquet+engines", ofWorkers: "parquet+cells", published: true}
	}
	if tiesOf(spec) != (ties{}) || spec.GetIceberg() != nil && spec.GetFormat() == parquetFormat {
		return needs{ofWriters: "parquet+cells", ofWorkers: "parquet+cells", published: spec.GetIceberg() != nil}
	}
	if mergesConvert(spec) {
		return needs{ofWorkers: "parquet+schema"}
	}
	return needs{}
}

// mergesConvert reports whether a table may have files that a merge must write otherwise: those whose schema says so, as
// after a column was widened or dropped, and those that declare a list in a layout that merges no longer write.
func mergesConvert(spec *tampv1.TableSpec) bool {
	return spec.GetFormat() == parquetFormat && (strings.HasPrefix(spec.GetSchema(), `{"evolved":true`) || strings.Contains(spec.GetFormatOptions(), " REPEATED"))
}

// mayHaveWidened reports whether a table may have had one column's numbers in 32 bits and in 64, with hashes that collide.
func mayHaveWidened(spec *tampv1.TableSpec) bool {
	return spec.GetFormat() == parquetFormat && strings.HasPrefix(spec.GetSchema(), `{"evolved":true`) &&
		(strings.Contains(spec.GetSchema(), `"widened":`) || !strings.Contains(spec.GetSchema(), `"noted":true`))
}

// changesOrder reports whether files written with new options would be sorted otherwise than the table's are.
func changesOrder(spec *tampv1.TableSpec, options string) bool {
	order := func(options string) []string {
		var parsed struct {
			SortBy []string `json:"sort_by"`
			// The version column orders the rows of one key.
			Version string `json:"version"`
		}
		_ = json.Unmarshal([]byte(options), &parsed) // Options that do not parse give no order.
		if parsed.Version != "" {
			return append(parsed.SortBy, "", parsed.Version)
		}
		return parsed.SortBy
	}
	if spec.GetFormat() != parquetFormat || options == spec.GetFormatOptions() {
		return false
	}
	// No built-in writer can have written files without an order, so giving the first one changes none.
	before := order(spec.GetFormatOptions())
	return len(before) > 0 && !slices.Equal(before, order(options))
}

// judgeOptions refuses a new sort order for a table that has files: their rows and key ranges are in the old one.
func (t *tableState) judgeOptions(options string) *wire.Outcome {
	if changesOrder(t.spec, options) {
		return t.judgeEmpty("has files, and these options would change the columns that they are sorted by: " +
			"keep sort_by as it is, or create a table with the new order and copy the rows to it")
	}
	return nil
}

// judgeMisfit refuses options under which the door has found that the table's files would be misread.
func (t *tableState) judgeMisfit(misfit string) *wire.Outcome {
	if misfit == "" {
		return nil
	}
	return t.judgeEmpty("has files, and these options would " + misfit +
		`. Add or widen columns in a request that changes nothing else, and drop them with "tamp table drop-columns"`)
}

// noteOptions precedes a change of a table's spec, at its new revision. Whether the options only extend the old ones is
// the door's judgement, since the rules for that may grow, and a log must replay as it was applied.
func (c *Catalog) noteOptions(t *Table, options string, extended bool) {
	if changesOrder(t.spec, options) || options != t.spec.GetFormatOptions() && !extended {
		c.closeIngests(t) // Their files were written for the old options.
		t.optionsRevision = t.revision
	} else if options != t.spec.GetFormatOptions() && t.spec.GetFormat() != parquetFormat {
		t.optionsRevision = t.revision
	}
}

func hasDroppedColumns(spec *tampv1.TableSpec) bool {
	return spec.GetFormat() == parquetFormat && strings.Contains(spec.GetSchema(), `"dropped":[`)
}
