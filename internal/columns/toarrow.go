package columns

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
)

const (
	// ArrowKey is the entry of a file's metadata that has its Arrow schema.
	ArrowKey = "ARROW:schema"
	// These are of an Arrow field's metadata.
	fieldIDKey    = "PARQUET:field_id"
	categoriesKey = "tamp.categories"
	// Python notes there the mark that a column was read with.
	markKey = "tamp.mark"
)

// Parquet has logical types of its own for these extensions.
var builtInExtensions = map[string]string{"UUID": "arrow.uuid", "JSON": "arrow.json"}

// A Habit is a way in which readers see a leaf of some files, and which no table's type has. A merge of such files keeps it.
type Habit struct {
	// AsBytes is set for JSON or half floats that no Arrow schema describes. polars reads those as bytes.
	AsBytes bool
	// OlderAnnotation is set for times that have only a converted type, which DuckDB reads with no zone.
	OlderAnnotation bool
	// Zoneless is set for timestamps that are adjusted to UTC, and that polars reads with no zone.
	Zoneless bool
}

// Arrow returns the schema as Arrow's readers see it, with that metadata. habits is by the paths of leaves, and may be nil.
func (s *Schema) Arrow(metadata map[string]string, habits map[string]Habit) *arrow.Schema {
	fields := make([]arrow.Field, len(s.Columns))
	for i, c := range s.Columns {
		fields[i] = c.arrowField(c.Name, habits)
	}
	return arrow.NewSchema(fields, new(arrow.MetadataFrom(metadata)))
}

func (f *Field) arrowField(path string, habits map[string]Habit) arrow.Field {
	parts := make([]arrow.Field, len(f.Fields))
	for i, part := range f.Fields {
		parts[i] = part.arrowField(path+"."+part.Name, habits)
	}
	field, metadata := arrow.Field{Name: f.Name, Nullable: f.Nullable, Type: f.arrowType(parts)}, map[string]string{}
	switch habit, name := habits[path], builtInExtensions[f.Type.Logical]; {
	case habit.AsBytes && f.Type.Logical == "JSON":
		field.Type = arrow.BinaryTypes.Binary
	case habit.AsBytes && f.Type.Logical == "FLOAT16":
		field.Type = &arrow.FixedSizeBinaryType{ByteWidth: int(f.Type.Length)}
	case habit.Zoneless:
		field.Type = &arrow.TimestampType{Unit: f.Unit()}
	case name != "" && !f.Dictionary:
		metadata[ipc.ExtensionTypeKeyName], metadata[ipc.ExtensionMetadataKeyName] = name, ""
	}
	for key, value := range f.Metadata {
		metadata[key] = string(value)
	}
	if f.ID != NoID {
		metadata[fieldIDKey] = strconv.Itoa(int(f.ID))
	}
	if f.NeedsCategories() {
		metadata[categoriesKey] = string(f.Categories)
	}
	field.Metadata = arrow.MetadataFrom(metadata)
	return field
}

func (f *Field) arrowType(parts []arrow.Field) arrow.DataType {
	switch {
	case f.Kind == Struct:
		return arrow.StructOf(parts...)
	case f.Kind == Map:
		return arrow.MapOfFields(parts[0], parts[1])
	case f.Kind == List && f.Size > 0:
		return arrow.FixedSizeListOfField(f.Size, parts[0])
	case f.Kind == List && f.Large:
		return arrow.LargeListOfField(parts[0])
	case f.Kind == List:
		return arrow.ListOfField(parts[0])
	case f.Dictionary:
		return &arrow.DictionaryType{IndexType: f.codeType(), ValueType: f.arrowLeaf(), Ordered: f.Ordered}
	}
	return f.arrowLeaf()
}

// codeType gives an Enum the codes that polars does, since it cannot read a nested one that has others.
func (f *Field) codeType() arrow.DataType {
	if f.enumValues() == "" {
		return arrow.PrimitiveTypes.Int32
	}
	switch count := len(f.OrderedCategories()); {
	case count <= math.MaxUint8:
		return arrow.PrimitiveTypes.Uint8
	case count <= math.MaxUint16:
		return arrow.PrimitiveTypes.Uint16
	}
	return arrow.PrimitiveTypes.Uint32
}

var arrowUnits = map[string]arrow.TimeUnit{
	"s": arrow.Second, "ms": arrow.Millisecond, "us": arrow.Microsecond, "ns": arrow.Nanosecond,
	"MILLIS": arrow.Millisecond, "MICROS": arrow.Microsecond, "NANOS": arrow.Nanosecond,
}

// arrowTypes is by logical type, and for a leaf with none of these by physical type.
var arrowTypes = map[string]arrow.DataType{
	"BOOLEAN": arrow.FixedWidthTypes.Boolean, "NULL": arrow.Null, "DATE": arrow.FixedWidthTypes.Date32,
	"INT8": arrow.PrimitiveTypes.Int8, "INT16": arrow.PrimitiveTypes.Int16, "INT32": arrow.PrimitiveTypes.Int32, "INT64": arrow.PrimitiveTypes.Int64,
	"UINT8": arrow.PrimitiveTypes.Uint8, "UINT16": arrow.PrimitiveTypes.Uint16, "UINT32": arrow.PrimitiveTypes.Uint32, "UINT64": arrow.PrimitiveTypes.Uint64,
	"FLOAT16": arrow.FixedWidthTypes.Float16, "FLOAT": arrow.PrimitiveTypes.Float32, "DOUBLE": arrow.PrimitiveTypes.Float64,
	"BYTE_ARRAY": arrow.BinaryTypes.Binary, "STRING": arrow.BinaryTypes.String, "JSON": arrow.BinaryTypes.String,
}

// Unit is that in which a leaf of times or durations is stored, or for INT96 is read.
func (f *Field) Unit() arrow.TimeUnit {
	switch unit, _ := f.Type.Clock(); {
	case f.Type.Physical != "INT96":
		return arrowUnits[unit]
	case f.Nanos:
		return arrow.Nanosecond
	}
	return arrow.Microsecond
}

func (f *Field) arrowLeaf() arrow.DataType {
	kind, zone := f.clock()
	precision, scale := f.Type.Decimal()
	unit := f.Unit()
	if f.Seconds {
		unit = arrow.Second
	}
	switch {
	case kind == "TIMESTAMP":
		return &arrow.TimestampType{Unit: unit, TimeZone: zone}
	case kind == "DURATION":
		return &arrow.DurationType{Unit: unit}
	case kind == "TIME" && f.Type.Physical == "INT32":
		return &arrow.Time32Type{Unit: unit}
	case kind == "TIME":
		return &arrow.Time64Type{Unit: unit}
	case f.Type.isLongDecimal():
		return &arrow.Decimal256Type{Precision: precision, Scale: scale}
	case precision > 0:
		return &arrow.Decimal128Type{Precision: precision, Scale: scale}
	case f.Date64:
		return arrow.FixedWidthTypes.Date64
	case f.Large && f.Type.Logical == "STRING":
		return arrow.BinaryTypes.LargeString
	case f.Large:
		return arrow.BinaryTypes.LargeBinary
	}
	for _, name := range []string{f.Type.Logical, f.Type.Physical} {
		if t := arrowTypes[name]; t != nil {
			return t
		}
	}
	return &arrow.FixedSizeBinaryType{ByteWidth: int(f.Type.Length)}
}

var pyarrowSpelling = strings.NewReplacer("utf8", "string", "float16", "halffloat", "float32", "float", "float64", "double", "decimal(", "decimal128(")

// ArrowName names a field's type for a message, as pyarrow does.
func (f *Field) ArrowName() string {
	parts := make([]string, len(f.Fields))
	for i, part := range f.Fields {
		if parts[i] = part.ArrowName(); f.Kind == Struct {
			parts[i] = part.Name + ": " + parts[i]
		}
	}
	switch inner := strings.Join(parts, ", "); {
	case f.Kind == Struct:
		return "struct<" + inner + ">"
	case f.Kind == Map:
		return "map<" + inner + ">"
	case f.Size > 0:
		return fmt.Sprintf("fixed_size_list<%s>[%d]", inner, f.Size)
	case f.Kind == List:
		return "list<" + inner + ">"
	case builtInExtensions[f.Type.Logical] != "":
		return "extension<" + builtInExtensions[f.Type.Logical] + ">"
	}
	return pyarrowSpelling.Replace(f.arrowLeaf().String())
}

// WriterOptions returns how pyarrow must be set to write the schema. It stores all decimals alike, and all timestamps,
// unless the writer mixes those by itself.
func (s *Schema) WriterOptions(mixesInt96 bool) (decimalsAsIntegers, int96 bool, err error) {
	// These have a column for each way that is needed. A decimal's key depends on how it is stored, but no value does.
	decimals, timestamps := map[bool]string{}, map[bool]string{}
	for _, c := range s.Columns {
		c.Walk(func(path string, f *Field) {
			if precision, _ := f.Type.Decimal(); precision > 0 && precision <= 18 && s.isKey(c.Name) {
				decimals[f.Type.IsInteger()] = path
			}
			if kind, _ := f.clock(); kind == "TIMESTAMP" {
				timestamps[f.Type.Physical == "INT96"] = path
			}
		})
	}
	if mixesInt96 && len(timestamps) > 1 {
		delete(timestamps, true)
	}
	for _, ways := range []map[bool]string{decimals, timestamps} {
		if len(ways) > 1 {
			err = fmt.Errorf(`the table stores columns %q in two ways, which pyarrow cannot write in one file; add a file with "tamp put", which converts it`,
				slices.Sorted(maps.Values(ways)))
		}
	}
	_, decimalsAsIntegers = decimals[true]
	_, int96 = timestamps[true]
	return decimalsAsIntegers, int96, err
}
