package columns

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// PandasKey is the metadata from which pandas restores a frame's index and its own types.
const PandasKey = "pandas"

// pandas has three types for a number: NumPy's, which has no nulls, and these two.
const (
	masked      = "masked"
	arrowBacked = "pyarrow"
)

var maskedName = strings.NewReplacer("uint", "UInt", "int", "Int", "halffloat", "", "float", "Float32", "double", "Float64", "bool", "boolean")

// pandasType returns "" if pandas has no type of that flavour for the column.
func (f *Field) pandasType(flavour string) string {
	bits, _ := f.Type.Integer()
	isNumber := bits > 0 || f.Type.FloatBits() > 0 || f.Type.Physical == "BOOLEAN"
	switch {
	case f.Kind != Leaf || f.extension() != "" || f.Dictionary:
		return ""
	case flavour == masked && f.Type.Logical == "STRING":
		return "string"
	case flavour == masked && isNumber:
		return maskedName.Replace(f.ArrowName())
	case flavour == arrowBacked && isNumber:
		return f.ArrowName() + "[pyarrow]"
	}
	return ""
}

// pandasFlavour believes an entry only if it names the type that is stored, since pandas casts the values to it.
func (f *Field) pandasFlavour(entry object) string {
	for _, flavour := range []string{masked, arrowBacked} {
		if name := member[string](entry, "numpy_type"); name != "" && name == f.pandasType(flavour) {
			return flavour
		}
	}
	return ""
}

// pandasZone returns the zone that pandas gives a column of timestamps, if that is not the one that pyarrow reads.
func (f *Field) pandasZone(entry object) string {
	kind, _ := f.clock()
	_, stored := f.Type.Clock()
	if zone := member[string](member[object](entry, "metadata"), "timezone"); kind == "TIMESTAMP" && entry["pandas_type"] == "datetimetz" && zone != stored {
		return zone
	}
	return ""
}

// pandasMetadata describes the columns that pandas should not read by their Arrow types. Beside a null it would make
// integers floats, and so round those of 64 bits.
func (s *Schema) pandasMetadata() object {
	var described []any
	for _, c := range s.Columns {
		flavour := c.Pandas
		if bits, _ := c.Type.Integer(); flavour == "" && bits == 64 && c.Nullable {
			flavour = masked
		}
		if name := c.pandasType(flavour); name != "" {
			described = append(described, pandasEntry(c.Name, name))
		} else if c.PandasZone != "" {
			entry := pandasEntry(c.Name, "datetime64[ns]")
			entry["pandas_type"], entry["metadata"] = "datetimetz", object{"timezone": c.PandasZone}
			described = append(described, entry)
		}
	}
	if described == nil {
		return nil
	}
	return object{"index_columns": []any{}, "column_indexes": []any{}, "columns": described}
}

func pandasEntry(name, kind string) object {
	return object{"name": name, "field_name": name, "pandas_type": "object", "numpy_type": kind, "metadata": nil}
}

// A Frame is how pandas lays out a file's columns. A table's schema has none but the plain one, with no index and with
// labels that are the columns' names. Files that are stored as they came may have another.
type Frame struct{ metadata object }

// FrameOf takes a file's entry for [PandasKey]. That may still speak of columns that were left out when the file was written.
func FrameOf(text string, has func(column string) bool) Frame {
	f := Frame{objectOf(text)}
	if f.metadata == nil {
		return f
	}
	for _, key := range []string{"index_columns", "columns"} {
		f.metadata[key] = slices.DeleteFunc(member[[]any](f.metadata, key), func(item any) bool {
			if entry, ok := item.(object); ok {
				item = entry["field_name"]
			}
			name, ok := item.(string)
			return ok && !has(name)
		})
	}
	return f
}

// Check refuses an evenly spaced index that has a name and is no column too, since its values are only in the metadata.
// One with no name is taken to number the rows.
func (f Frame) Check(rows *Schema) error {
	for _, index := range member[[]any](f.metadata, "index_columns") {
		described, _ := index.(object)
		if name := described["name"]; name != nil && rows.Column(fmt.Sprint(name)) == nil {
			return fmt.Errorf("its pandas index %q is a range, whose values are in no column; write it with index=True", fmt.Sprint(name))
		}
	}
	return nil
}

// Index returns the columns that hold it. A range is in none.
func (f Frame) Index() []string {
	names := []string{}
	for _, index := range member[[]any](f.metadata, "index_columns") {
		if name, ok := index.(string); ok {
			names = append(names, name)
		}
	}
	return names
}

var nullableInteger = regexp.MustCompile(`^(U?Int\d+|u?int\d+\[pyarrow\])$`)

// Integers returns the columns that pandas casts to integers, whatever they hold.
func (f Frame) Integers() (names []string) {
	for name, entry := range objectsByName(member[[]any](f.metadata, "columns"), "field_name") {
		if nullableInteger.MatchString(member[string](entry, "numpy_type")) {
			names = append(names, name)
		}
	}
	return names
}

// pandas leaves labels of these kinds as text. fastparquet calls any "mixed-integer".
var textLabels = []string{"unicode", "string", "object", "mixed", "mixed-integer", "empty"}

func (f Frame) labelKinds() (kinds []string) {
	for _, level := range member[[]any](f.metadata, "column_indexes") {
		described, _ := level.(object)
		kinds = append(kinds, member[string](described, "pandas_type"))
	}
	return kinds
}

// HasTextLabels reports whether pandas can read the frame beside a column of any name. Otherwise it parses each name, for
// example as an integer.
func (f Frame) HasTextLabels() bool {
	kinds := f.labelKinds()
	return len(kinds) == 0 || len(kinds) == 1 && slices.Contains(textLabels, kinds[0])
}

// Layout is "" for the plain one. Frames that have the same give all their columns the same labels and roles.
func (f Frame) Layout() string {
	labels, renamed := object{}, false
	for name, entry := range objectsByName(member[[]any](f.metadata, "columns"), "field_name") {
		labels[name], renamed = entry["name"], renamed || entry["name"] != nil && entry["name"] != name
	}
	if len(f.Index()) == 0 && f.HasTextLabels() && !renamed {
		return ""
	}
	return jsonText([]any{f.Index(), f.labelKinds(), labels})
}

// Apply returns the entry for [PandasKey] of a file that has this layout, and the frame's own columns in the types of s.
func (f Frame) Apply(s *Schema) string {
	typed := objectsByName(member[[]any](s.pandasMetadata(), "columns"), "field_name")
	own, described := objectsByName(member[[]any](f.metadata, "columns"), "field_name"), []any{}
	for _, c := range s.Columns {
		if own[c.Name] == nil {
			continue
		}
		entry := typed[c.Name]
		if entry == nil {
			entry = pandasEntry(c.Name, "object")
		}
		entry["name"], described = own[c.Name]["name"], append(described, entry)
	}
	index := []string{}
	for _, name := range f.Index() {
		if s.Column(name) != nil {
			index = append(index, name)
		}
	}
	return jsonText(object{"index_columns": index, "column_indexes": append([]any{}, member[[]any](f.metadata, "column_indexes")...), "columns": described})
}
