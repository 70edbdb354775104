package parquet

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// pandasKey is the metadata from which pandas restores a frame's index and its own types.
const pandasKey = "pandas"

// checkPandasIndex refuses an evenly spaced index that has a name and is no column too, since
// pandas keeps its values only in the metadata.
// One with no name is taken to number the rows, and a merge numbers them anew.
func (s *schema) checkPandasIndex() error {
	for _, index := range listAt(s.allMetadata().object(pandasKey), "index_columns") {
		described, _ := index.(object)
		if name := described["name"]; name != nil && s.column(fmt.Sprint(name)) == nil {
			return fmt.Errorf("its pandas index %q is a range, whose values are in no column; write it with index=True", fmt.Sprint(name))
		}
	}
	return nil
}

// unionPandas describes the columns on which the inputs agree. pandas reads any other by its Arrow type.
func unionPandas(out keyValues, inputs []*schema) keyValues {
	frames, first := objectsOf(inputs, pandasKey)
	names, entries := columnEntries(inputs, func(s *schema) map[string]object {
		return objectsByName(listAt(s.allMetadata().object(pandasKey), "columns"), "field_name")
	})
	index := sharedPandasIndex(frames, inputs)
	described, indexBecameColumn := []any{}, false
	for _, name := range names {
		entry := unionPandasColumn(name, entries[name], inputs)
		switch {
		case slices.Contains(index, any(name)):
			if entry == nil {
				entry = object{"name": entries[name][0]["name"], "field_name": name, "pandas_type": "object", "numpy_type": "object", "metadata": nil}
			}
		case slices.ContainsFunc(frames, func(frame object) bool { return slices.Contains(storedIndex(frame), any(name)) }):
			// An index may have no name, or that of another column.
			if indexBecameColumn, entry = true, maps.Clone(entry); entry != nil {
				entry["name"] = name
			}
		}
		if entry != nil {
			described = append(described, entry)
		}
	}
	if first == nil && len(described) == 0 {
		return out
	}
	if first == nil {
		first = object{}
	}
	frame := maps.Clone(first)
	frame["columns"], frame["index_columns"] = described, index
	// pandas casts every label to the type that this names, which a former index's need not fit.
	if indexBecameColumn || !sameMembers(frames, "column_indexes") {
		frame["column_indexes"] = []any{}
	}
	if !sameMembers(frames, "attributes") {
		delete(frame, "attributes")
	}
	return out.withJSON(pandasKey, frame)
}

// storedIndex returns the names of the columns that hold a frame's index. A range is in none.
func storedIndex(frame object) []any {
	return slices.DeleteFunc(slices.Clone(listAt(frame, "index_columns")), func(entry any) bool {
		_, isColumn := entry.(string)
		return !isColumn
	})
}

// sharedPandasIndex returns the index that all inputs have, or none. Any other is read as ordinary columns.
func sharedPandasIndex(frames []object, inputs []*schema) []any {
	index := storedIndex(frames[0])
	if len(index) == 0 || len(index) < len(listAt(frames[0], "index_columns")) || !sameMembers(frames, "index_columns") {
		return []any{}
	}
	for _, entry := range index {
		name := fmt.Sprint(entry)
		if slices.ContainsFunc(inputs, func(s *schema) bool { return s.column(name) == nil }) {
			return []any{}
		}
		// pandas reads an index that has a null as floats, whatever its declared type.
		kind, nulls := flatType(name, inputs)
		wasExact := slices.ContainsFunc(inputs, func(s *schema) bool { n := s.column(name); return !n.untyped() && n.found.complete })
		if nulls && wasExact && kind != nil && (kind.ID() == arrow.INT64 || kind.ID() == arrow.UINT64) {
			return []any{}
		}
	}
	return index
}

var (
	// With these types, pandas keeps integers exact beside nulls. With NumPy's, it makes them floats.
	nullableInteger = regexp.MustCompile(`^(U?Int\d+|u?int\d+\[pyarrow\])$`)
	nullableName    = strings.NewReplacer("uint", "UInt", "int", "Int")
)

// unionPandasColumn returns nil if pandas should go by the column's Arrow type. It casts the values to the type of an
// entry, so one input's entry can stand for the others' rows only if it names the type that is stored.
func unionPandasColumn(name string, entries []object, inputs []*schema) object {
	kind, nulls := flatType(name, inputs)
	isInteger := kind != nil && arrow.IsInteger(kind.ID())
	same := sameMembers(entries, "name", "pandas_type", "numpy_type")
	var known object
	wasNullable := false
	for _, entry := range entries {
		if entry != nil && known == nil {
			known = entry
		}
		numpy, _ := entry["numpy_type"].(string)
		wasNullable = wasNullable || nullableInteger.MatchString(numpy)
	}
	switch {
	case !isInteger && (wasNullable || !same):
		return nil
	case !isInteger, same && wasNullable && known["pandas_type"] == kind.Name(), same && !wasNullable && !nulls:
		return known
	// Floats would round the values of an input that had no nulls.
	case wasNullable, nulls && (known != nil || kind.(arrow.FixedWidthDataType).BitWidth() == 64):
		exact := object{"name": name, "field_name": name, "pandas_type": kind.Name(), "numpy_type": nullableName.Replace(kind.Name()), "metadata": nil}
		if known != nil {
			exact["name"] = known["name"]
		}
		return exact
	}
	return nil
}

// flatType returns the Arrow type of a column that is a plain leaf, or else nil, and whether it may be null once merged.
func flatType(name string, inputs []*schema) (kind arrow.DataType, nulls bool) {
	for _, input := range inputs {
		switch n := input.column(name); {
		case n == nil || n.untyped():
			nulls = true
		case !n.isLeaf() || n.maxRepetition > 0 || n.extensionMark() != "":
			return nil, false
		default:
			own := cmp.Or(n.arrowValueType(), n.arrowLeafType())
			if kind != nil && !arrow.TypeEqual(kind, own) {
				own = n.arrowLeafType() // Only the stored type holds both.
			}
			kind, nulls = own, nulls || n.found.nulls
		}
	}
	return kind, nulls
}

// checkPandasTypes fails if a merge has told pandas to read as integers a column that has fractions.
func (p *pass) checkPandasTypes(in *input) error {
	for name, entry := range objectsByName(listAt(in.allMetadata().object(pandasKey), "columns"), "field_name") {
		numpy, _ := entry["numpy_type"].(string)
		n := in.column(name)
		if n == nil || n.stored.Order != column.Floating || !nullableInteger.MatchString(numpy) {
			continue
		}
		fractions := false
		err := p.visit(in, n, func(v *column.Vector) {
			fractions = fractions || slices.ContainsFunc(v.Numbers, func(bits uint64) bool { return math.Abs(math.Mod(n.stored.Float(bits), 1)) > 0 })
		})
		if err == nil && fractions {
			err = fmt.Errorf("pandas cannot read its column %q, which has fractions and is described as %s", name, numpy)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

var integerIntervals = regexp.MustCompile(`^pandas\.interval .*"subtype": *"u?int`)

// checkIntervals fails if a merge would put nulls among intervals of integers, for which pandas makes values up.
func (s *schema) checkIntervals(inputs []*schema) error {
	for _, n := range s.root.children {
		if !integerIntervals.MatchString(n.extensionMark()) {
			continue
		}
		if slices.ContainsFunc(inputs, func(other *schema) bool { c := other.column(n.Name); return c == nil || c.untyped() }) {
			return fmt.Errorf("%w: its column %q has intervals of integers, which pandas cannot read as null in the rows of a file without it; use intervals of floats",
				format.ErrUnsupported, n.Name)
		}
	}
	return nil
}
