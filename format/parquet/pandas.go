package parquet

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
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
	described := []any{}
	for _, name := range names {
		entry := unionPandasColumn(entries[name], len(entries[name]) == len(inputs))
		if entry = keepExact(entry, name, inputs); entry != nil {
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
	frame["columns"], frame["index_columns"] = described, []any{}
	// An index that the inputs do not share is read as ordinary columns.
	index, known := listAt(first, "index_columns"), objectsByName(described, "field_name")
	unknown := func(entry any) bool {
		name, isColumn := entry.(string)
		return !isColumn || known[name] == nil
	}
	if len(index) > 0 && sameMembers(frames, "index_columns") && !slices.ContainsFunc(index, unknown) {
		frame["index_columns"] = index
	}
	if !sameMembers(frames, "column_indexes") {
		frame["column_indexes"] = []any{}
	}
	if !sameMembers(frames, "attributes") {
		delete(frame, "attributes")
	}
	return out.withJSON(pandasKey, frame)
}

var (
	numpyInteger = regexp.MustCompile(`^u?int\d+$`)
	// With these types, pandas keeps integers exact beside nulls. With NumPy's, it makes them floats.
	nullableInteger = regexp.MustCompile(`^(U?Int\d+|u?int\d+\[pyarrow\])$`)
	nullableName    = strings.NewReplacer("uint", "UInt", "int", "Int")
)

func unionPandasColumn(entries []object, inEveryInput bool) object {
	same := sameMembers(entries, "name", "pandas_type", "numpy_type")
	if same && inEveryInput {
		return entries[0]
	}
	// Other rows may be null in this column.
	for _, entry := range entries {
		switch kind, _ := entry["numpy_type"].(string); {
		case nullableInteger.MatchString(kind):
			return entry
		case numpyInteger.MatchString(kind) && entry["pandas_type"] == kind:
			entry = maps.Clone(entry)
			entry["numpy_type"] = nullableName.Replace(kind)
			return entry
		}
	}
	if same {
		return entries[0]
	}
	return nil
}

// keepExact has pandas read a column of 64-bit integers that may have nulls as integers. Floats would round the values of
// an input that had no nulls. entry may be nil.
func keepExact(entry object, name string, inputs []*schema) object {
	var kind arrow.DataType
	nulls := false
	for _, input := range inputs {
		n := input.column(name)
		if n == nil || n.untyped() {
			nulls = true
			continue
		}
		if !n.isLeaf() || n.maxRepetition > 0 || n.extensionMark() != "" {
			return entry
		}
		kind, nulls = cmp.Or(n.arrowValueType(), n.arrowLeafType()), nulls || n.found.nulls
	}
	numpy, _ := entry["numpy_type"].(string)
	if !nulls || kind == nil || kind.ID() != arrow.INT64 && kind.ID() != arrow.UINT64 || nullableInteger.MatchString(numpy) {
		return entry
	}
	exact := object{"name": name, "field_name": name, "pandas_type": kind.Name(), "numpy_type": nullableName.Replace(kind.Name()), "metadata": nil}
	if entry != nil {
		exact["name"] = entry["name"]
	}
	return exact
}
