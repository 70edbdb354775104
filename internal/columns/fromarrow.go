package columns

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
)

// FromArrowMessage describes rows that are not yet in a file, as pyarrow would store them.
func FromArrowMessage(message []byte) (*Schema, error) {
	rows, err := DecodeArrow(message)
	if err != nil {
		return nil, fmt.Errorf("the Arrow schema cannot be read: %w", err)
	}
	var fields []*Field
	for _, column := range rows.Fields() {
		f, known, err := storedAs(column.Name, column)
		if err != nil {
			return nil, fmt.Errorf("column %q %w", column.Name, err)
		}
		if !known {
			f = &Field{Name: f.Name, ID: f.ID, Nullable: true, Type: untypedLeaf}
		}
		fields = append(fields, f)
	}
	described, err := Describe(fields, rows.Metadata().ToMap())
	if err == nil {
		described.isArrow = true
	}
	return described, err
}

// storedAs reports whether all of a field is known, which it is not if it has ordered categories and does not say which.
func storedAs(name string, field arrow.Field) (_ *Field, known bool, err error) {
	field = PlainField(field)
	f, kind := &Field{Name: name, ID: NoID, Nullable: field.Nullable}, ValueType(field.Type)
	metadata := field.Metadata.ToMap()
	if id, err := strconv.ParseInt(metadata[fieldIDKey], 10, 32); err == nil && id >= 0 {
		f.ID = int32(id)
	}
	var parts []arrow.Field
	switch t := kind.(type) {
	case *arrow.StructType:
		f.Kind, parts = Struct, t.Fields()
	case *arrow.MapType:
		f.Kind, parts = Map, []arrow.Field{t.KeyField(), t.ItemField()}
	case *arrow.FixedSizeListType:
		if f.Kind, f.Size, parts = List, t.Len(), t.Fields(); f.Size <= 0 {
			return nil, false, errors.New("has a list of fixed size 0, which cannot be read back")
		}
	case arrow.ListLikeType:
		f.Kind, parts = List, []arrow.Field{t.ElemField()}
	default:
		if f.Type, err = storedLeaf(kind, metadata[ipc.ExtensionTypeKeyName]); err != nil {
			return nil, false, err
		}
	}
	if f.Kind != Leaf && field.Type.ID() == arrow.DICTIONARY {
		return nil, false, fmt.Errorf("has categories of type %s, which pyarrow cannot write to Parquet; make them text, as with the labels of pandas.cut", kind)
	}
	f.TakeDetails(field)
	categories, hasCategories := metadata[categoriesKey]
	if known = hasCategories || !f.NeedsCategories(); f.NeedsCategories() {
		f.Categories = []byte(categories)
	}
	for i, part := range parts {
		if names := partNames[f.Kind]; names != nil {
			part.Name = names[i]
		}
		stored, partKnown, err := storedAs(part.Name, part)
		if err != nil {
			return nil, false, err
		}
		f.Fields, known = append(f.Fields, stored), known && partKnown
	}
	return f, known, nil
}

var unitNames = map[arrow.TimeUnit]string{arrow.Second: "MILLIS", arrow.Millisecond: "MILLIS", arrow.Microsecond: "MICROS", arrow.Nanosecond: "NANOS"}

var storedTypes = map[arrow.Type]Type{
	arrow.NULL: untypedLeaf, arrow.BOOL: {Physical: "BOOLEAN"},
	arrow.FLOAT16: {Physical: "FIXED", Length: 2, Logical: "FLOAT16"}, arrow.FLOAT32: {Physical: "FLOAT"}, arrow.FLOAT64: {Physical: "DOUBLE"},
	arrow.DATE32: {Physical: "INT32", Logical: "DATE"}, arrow.DATE64: {Physical: "INT32", Logical: "DATE"},
}

func storedLeaf(kind arrow.DataType, extension string) (Type, error) {
	switch t := kind.(type) {
	case arrow.DecimalType:
		if t.GetScale() < 0 || t.GetScale() > t.GetPrecision() {
			return Type{}, fmt.Errorf("has the type %s, and Parquet cannot store that; cast it to a decimal whose scale is from 0 to its precision", kind)
		}
		return decimalType(t.GetPrecision(), t.GetScale(), Type{}), nil
	case *arrow.TimestampType:
		return Type{Physical: "INT64", Logical: "TIMESTAMP", Arguments: strings.TrimSuffix(unitNames[t.Unit]+","+t.TimeZone, ",")}, nil
	case *arrow.Time32Type:
		return Type{Physical: "INT32", Logical: "TIME", Arguments: unitNames[t.Unit]}, nil
	case *arrow.Time64Type:
		return Type{Physical: "INT64", Logical: "TIME", Arguments: unitNames[t.Unit]}, nil
	case *arrow.DurationType:
		return Type{Physical: "INT64", Logical: "DURATION", Arguments: t.Unit.String()}, nil
	case *arrow.FixedSizeBinaryType:
		if extension == builtInExtensions["UUID"] {
			return Type{Physical: "FIXED", Length: int32(t.ByteWidth), Logical: "UUID"}, nil
		}
		return Type{Physical: "FIXED", Length: int32(t.ByteWidth)}, nil
	case arrow.BinaryDataType:
		switch {
		case extension == builtInExtensions["JSON"]:
			return Type{Physical: "BYTE_ARRAY", Logical: "JSON"}, nil
		case t.IsUtf8():
			return Type{Physical: "BYTE_ARRAY", Logical: "STRING"}, nil
		}
		return Type{Physical: "BYTE_ARRAY"}, nil
	}
	if arrow.IsInteger(kind.ID()) {
		return integerType(kind.(arrow.FixedWidthDataType).BitWidth(), arrow.IsSignedInteger(kind.ID())), nil
	}
	if stored, ok := storedTypes[kind.ID()]; ok {
		return stored, nil
	}
	return Type{}, fmt.Errorf("has the type %s, and Parquet cannot store that; cast it to a plain type, such as string", kind)
}

// PlainField puts an extension type back in the metadata. arrow-go takes it out if the program has registered that extension.
func PlainField(field arrow.Field) arrow.Field {
	if extension, ok := field.Type.(arrow.ExtensionType); ok {
		metadata := field.Metadata.ToMap()
		metadata[ipc.ExtensionTypeKeyName], metadata[ipc.ExtensionMetadataKeyName] = extension.ExtensionName(), extension.Serialize()
		field.Type, field.Metadata = extension.StorageType(), arrow.MetadataFrom(metadata)
	}
	return field
}

// ValueType returns what a dictionary holds, or any other type itself.
func ValueType(t arrow.DataType) arrow.DataType {
	if dictionary, ok := t.(*arrow.DictionaryType); ok {
		return dictionary.ValueType
	}
	return t
}

// Views become large, since pyarrow cannot filter them.
var largeTypes = []arrow.Type{arrow.LARGE_STRING, arrow.LARGE_BINARY, arrow.STRING_VIEW, arrow.BINARY_VIEW, arrow.LARGE_LIST, arrow.LARGE_LIST_VIEW}

// PolarsCategoricalKey begins the key of the metadata by which polars knows its own Categorical.
const PolarsCategoricalKey = "_PL_CATEGORICAL"

var narrowCodes = regexp.MustCompile(`u(8|16);$`)

// TakeDetails gives a field that has its type the details of a plain Arrow field, without those of its parts.
func (f *Field) TakeDetails(field arrow.Field) {
	kind, isBytes := ValueType(field.Type), f.Type.Physical == "BYTE_ARRAY" && f.Type.Logical != "DECIMAL"
	// Readers restore only dictionaries of byte arrays, and cannot cast one kind of JSON to another.
	if dictionary, ok := field.Type.(*arrow.DictionaryType); ok && isBytes {
		f.Dictionary, f.Ordered = true, dictionary.Ordered
	}
	f.Large = slices.Contains(largeTypes, kind.ID()) && (f.Kind == List || isBytes && f.Type.Logical != "JSON")
	f.Date64 = kind.ID() == arrow.DATE64 && f.Type.Logical == "DATE"
	if t, ok := kind.(*arrow.TimestampType); ok && f.Type.Physical == "INT96" {
		f.Nanos, f.Zone = t.Unit == arrow.Nanosecond, t.TimeZone
	} else if ok {
		f.Seconds = t.Unit == arrow.Second
	}
	metadata := field.Metadata.ToMap()
	if name := metadata[ipc.ExtensionTypeKeyName]; name == builtInExtensions["UUID"] || name == builtInExtensions["JSON"] {
		delete(metadata, ipc.ExtensionTypeKeyName)
		delete(metadata, ipc.ExtensionMetadataKeyName)
	}
	for key, value := range metadata {
		if key == fieldIDKey || key == categoriesKey || key == markKey || !utf8.ValidString(key) {
			continue
		}
		// Codes that fit one file's categories need not fit those of all.
		if strings.HasPrefix(key, PolarsCategoricalKey) {
			value = narrowCodes.ReplaceAllString(value, "u32;")
		}
		if f.Metadata == nil {
			f.Metadata = map[string][]byte{}
		}
		f.Metadata[key] = []byte(value)
	}
}

// normalize drops the details that a table does not keep.
func (f *Field) normalize(isNested, inExtension bool) {
	inExtension = inExtension || f.extension() != ""
	f.Seconds = f.Seconds && inExtension
	// pyarrow cannot read nested categories from several row groups at once.
	if isNested && !inExtension && f.Dictionary && f.categoriesMark() == "" {
		f.Dictionary = false
		for key := range f.Metadata {
			if strings.HasPrefix(key, PolarsCategoricalKey) {
				delete(f.Metadata, key)
			}
		}
	}
	if f.Untyped() {
		f.Nullable, f.Type, f.Details = true, untypedLeaf, Details{}
	}
	for _, part := range f.Fields {
		part.normalize(true, inExtension)
	}
	// Some older writers declare keys that may be null, which neither Parquet nor Arrow allows.
	if f.Kind == Map {
		f.Fields[0].Nullable = false
	}
}
