package columns

import "slices"

// WithAddedColumns takes an entry of the metadata of a file that is to gain some columns, and returns its new value.
// Spark reads only the columns that its own entry names. pandas casts a column to the type that its entry has, which
// it also gives the columns that it has left to the path.
func WithAddedColumns(key, value string, added []*Field) string {
	if key != sparkSchemaKey && key != PandasKey {
		return value
	}
	described := objectOf(value)
	switch {
	case described == nil:
		return value
	case key == sparkSchemaKey:
		described["fields"] = append(member[[]any](described, "fields"), member[[]any](sparkStruct(added), "fields")...)
		return jsonText(described)
	}
	entries, named, index := member[[]any](described, "columns"), byName(added), Frame{described}.Index()
	kept := slices.DeleteFunc(slices.Clone(entries), func(item any) bool {
		entry, _ := item.(object)
		name := member[string](entry, "field_name")
		return named[name] != nil && !slices.Contains(index, name)
	})
	if len(kept) == len(entries) {
		return value
	}
	described["columns"] = kept
	return jsonText(described)
}

// TypeInPandas returns the type that a file's entry for [PandasKey] gives a column, if that is text or a boolean.
// Otherwise it returns the zero type.
func TypeInPandas(text, column string) Type {
	entry := objectsByName(member[[]any](objectOf(text), "columns"), "field_name")[column]
	switch numpy := entry["numpy_type"]; {
	case entry["pandas_type"] == "bool":
		return Type{Physical: "BOOLEAN"}
	case entry["pandas_type"] == "unicode", numpy == "str", numpy == "string":
		return Type{Physical: "BYTE_ARRAY", Logical: "STRING"}
	}
	return Type{}
}
