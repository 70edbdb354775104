package parquet

import (
	"encoding/base64"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go/deprecated"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/internal/columns"
)

// targetOf returns the schema of the files that Tamp writes from some inputs, given the table's.
func targetOf(table *columns.Schema, inputs []*input, kept habits) (*schema, error) {
	metadata := table.Metadata()
	maps.Copy(metadata, sharedNotes(inputs, inputs[0].declared == nil && !table.IsTied()))
	maps.DeleteFunc(metadata, func(key, _ string) bool { return namesColumns(key) && !inputs[0].hasJust(table) })
	if kept.frame != nil {
		metadata[columns.PandasKey] = kept.frame.Apply(table)
	}
	message, err := columns.EncodeArrow(table.Arrow(metadata, kept.leaves))
	if err != nil {
		return nil, err
	}
	metadata[columns.ArrowKey] = base64.StdEncoding.EncodeToString(message)
	var entries []footer.KeyValue
	for _, key := range slices.Sorted(maps.Keys(metadata)) {
		entries = append(entries, footer.KeyValue{Key: key, Value: metadata[key]})
	}
	elements := []element{groupElement("schema", footer.Required, len(table.Columns))}
	for _, c := range table.Columns {
		elements = appendElements(elements, c)
	}
	keepOlderAnnotations(elements, table, kept.leaves)
	s, err := newSchema(elements, entries)
	if err != nil {
		return nil, err
	}
	leaves := s.leaves
	for _, c := range table.Columns {
		c.Walk(func(_ string, f *columns.Field) {
			if f.Kind == columns.Leaf {
				leaves[0].categories, leaves = f.OrderedCategories(), leaves[1:]
			}
		})
	}
	return s, nil
}

// keepOlderAnnotations takes the logical type from each leaf whose inputs have only a converted one.
func keepOlderAnnotations(elements []element, table *columns.Schema, habits map[string]columns.Habit) {
	for i := 0; i < len(table.Columns) && len(habits) > 0; i++ {
		table.Columns[i].Walk(func(path string, f *columns.Field) {
			if f.Kind != columns.Leaf {
				return
			}
			at := slices.IndexFunc(elements, func(e element) bool { return e.Type.Valid })
			if habits[path].OlderAnnotation && elements[at].ConvertedType.Valid {
				elements[at].LogicalType.Value = nil
			}
			elements = elements[at+1:]
		})
	}
}

// Writers that go through Avro, Protocol Buffers, Thrift, Pig or Iceberg leave that schema in the footer, and their readers trust it.
var foreignSchema = regexp.MustCompile(`^(parquet\.)?(avro|proto|thrift)\.|^writer\.model\.name$|\.schema$`)

// namesColumns reports whether an entry of metadata describes a file's columns in a form that Tamp cannot write anew.
func namesColumns(key string) bool {
	return !columns.IsReadersKey(key) && foreignSchema.MatchString(key)
}

// hasJust reports whether a file has the columns of a schema, in that order and of those types.
func (s *schema) hasJust(table *columns.Schema) bool {
	return slices.EqualFunc(s.columns, table.Columns, func(own *part, c *columns.Field) bool { return own.name == c.Name && own.field().Text() == c.Text() })
}

// sharedNotes returns the entries of metadata that are no part of a schema, and that all the inputs have. Any other would
// say of some rows what was not said of them. isCopy says that the output has just the rows of its one input.
func sharedNotes(inputs []*input, isCopy bool) map[string]string {
	notes := inputs[0].allMetadata()
	maps.DeleteFunc(notes, func(key, value string) bool {
		return columns.IsReadersKey(key) || !isCopy && !slices.ContainsFunc(inputs, func(in *input) bool { return !in.countsRows(key, value) })
	})
	for i := 1; i < len(inputs) && len(notes) > 0; i++ {
		own := inputs[i].allMetadata()
		maps.DeleteFunc(notes, func(key, value string) bool { other, ok := own[key]; return !ok || other != value })
	}
	return notes
}

// Any word may come before a name that speaks of rows. Before a bare "count" or "length", it would say what else is counted.
var countName = regexp.MustCompile(`(?i)((^|[^a-z])(n|num|number.?of|total|file)?(row|record)|(?-i:Row|Record))(s|s?.?count)$` +
	`|(^|[.:/])((n|num|number.?of|total).?)?(count|length)$`)

// countsRows reports whether an entry gives the file's own count of rows, which would be false of a merged file.
func (in *input) countsRows(key, value string) bool {
	rows := uint64(in.rows)
	if in.isTrimmed {
		rows = in.declared.GetRows()
	}
	return value == strconv.FormatUint(rows, 10) && countName.MatchString(key)
}

func groupElement(name string, repetition footer.FieldRepetitionType, children int) element {
	e := element{Name: name}
	e.RepetitionType.Set(repetition)
	e.NumChildren.Set(int32(children))
	return e
}

// appendElements lays a field out in the standard way.
func appendElements(elements []element, f *columns.Field) []element {
	e := element{Name: f.Name}
	if e.RepetitionType.Set(footer.Required); f.Nullable {
		e.RepetitionType.Set(footer.Optional)
	}
	if f.ID != columns.NoID {
		e.FieldID.Set(f.ID)
	}
	var inner []element
	switch f.Kind {
	case columns.Leaf:
		e.setType(f.Type)
	case columns.List:
		e.annotate(&footer.ListType{})
		e.NumChildren.Set(1)
		inner = append(inner, groupElement("list", footer.Repeated, 1))
	case columns.Map:
		e.annotate(&footer.MapType{})
		e.NumChildren.Set(1)
		inner = append(inner, groupElement("key_value", footer.Repeated, 2))
	case columns.Struct:
		e.annotate(logicalType(f.Type))
		e.NumChildren.Set(int32(len(f.Fields)))
	}
	elements = append(append(elements, e), inner...)
	for _, part := range f.Fields {
		elements = appendElements(elements, part)
	}
	return elements
}

var physicalTypes = map[string]footer.Type{
	"BOOLEAN": footer.Boolean, "INT32": footer.Int32, "INT64": footer.Int64, "INT96": footer.Int96, "FLOAT": footer.Float,
	"DOUBLE": footer.Double, "BYTE_ARRAY": footer.ByteArray, "FIXED": footer.FixedLenByteArray,
}

func (e *element) setType(t columns.Type) {
	e.Type.Set(physicalTypes[t.Physical])
	if t.Length > 0 {
		e.TypeLength.Set(t.Length)
	}
	e.annotate(logicalType(t))
	switch precision, scale := t.Decimal(); {
	case precision > 0:
		e.ConvertedType.Set(deprecated.Decimal)
		e.Precision.Set(precision)
		e.Scale.Set(scale)
	case t.Logical == "INTERVAL":
		e.ConvertedType.Set(deprecated.Interval)
	}
}

// convertedTypes is the inverse of olderAnnotations.
var convertedTypes = func() map[string]deprecated.ConvertedType {
	types := map[string]deprecated.ConvertedType{}
	for converted, logical := range olderAnnotations {
		types[logical.String()] = converted
	}
	return types
}()

// annotate gives the older kind of annotation too, where one means the same.
func (e *element) annotate(logical footer.LogicalTypeValue) {
	if e.LogicalType.Value = logical; logical == nil {
		return
	}
	if converted, ok := convertedTypes[logical.String()]; ok {
		e.ConvertedType.Set(converted)
	}
}

var (
	plainLogicalTypes = map[string]footer.LogicalTypeValue{
		"STRING": &footer.StringType{}, "ENUM": &footer.EnumType{}, "JSON": &footer.JsonType{}, "BSON": &footer.BsonType{},
		"UUID": &footer.UUIDType{}, "DATE": &footer.DateType{}, "FLOAT16": &footer.Float16Type{}, "NULL": &footer.NullType{},
		"VARIANT": &footer.VariantType{SpecificationVersion: 1},
	}
	storedUnits = map[string]footer.TimeUnit{
		"MILLIS": {Value: &footer.MilliSeconds{}}, "MICROS": {Value: &footer.MicroSeconds{}}, "NANOS": {Value: &footer.NanoSeconds{}},
	}
)

// logicalType undoes node.annotation. It may return nil.
func logicalType(t columns.Type) footer.LogicalTypeValue {
	unit, zone := t.Clock()
	if bits, signed := t.Integer(); bits > 0 && t.Logical != "" {
		return &footer.IntType{BitWidth: int8(bits), IsSigned: signed}
	}
	switch t.Logical {
	case "DECIMAL":
		precision, scale := t.Decimal()
		return &footer.DecimalType{Precision: precision, Scale: scale}
	case "TIME":
		return &footer.TimeType{Unit: storedUnits[unit], IsAdjustedToUTC: zone != ""}
	case "TIMESTAMP":
		return &footer.TimestampType{Unit: storedUnits[unit], IsAdjustedToUTC: zone != ""}
	case "GEOMETRY":
		crs, _ := cutSystem(t.Arguments)
		return &footer.GeometryType{CRS: crs}
	case "GEOGRAPHY":
		geography := &footer.GeographyType{}
		var algorithm string
		geography.CRS, algorithm = cutSystem(t.Arguments)
		_ = geography.Algorithm.FromString(algorithm) // It leaves the default.
		return geography
	}
	return plainLogicalTypes[t.Logical]
}

// cutSystem returns "" for the default coordinate system.
func cutSystem(arguments string) (crs, rest string) {
	quoted, _ := strconv.QuotedPrefix(arguments)
	if crs, _ = strconv.Unquote(quoted); crs == footer.GeometryDefaultCRS {
		crs = ""
	}
	return crs, strings.TrimPrefix(arguments[len(quoted):], ", ")
}
