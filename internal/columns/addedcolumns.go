package columns

// WithSparkColumns returns the value of an entry of a file's metadata, for a copy that has more columns.
// Only Spark's schema changes, since Spark would hide a column that it does not list.
func WithSparkColumns(key, value string, added []*Field) string {
	described := objectOf(value)
	if key != sparkSchemaKey || described == nil {
		return value
	}
	described["fields"] = append(member[[]any](described, "fields"), member[[]any](sparkStruct(added), "fields")...)
	return jsonText(described)
}
