package parquet

import (
	"bytes"
	"encoding/base64"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	footer "github.com/parquet-go/parquet-go/format"
)

// arrowKey is the metadata in which Arrow keeps what Parquet's types cannot say.
const arrowKey = "ARROW:schema"

// maxArrowBytes bounds what a damaged length in an Arrow schema can allocate.
const maxArrowBytes = 16 << 20

func decodeArrow(text string) (*arrow.Schema, error) {
	message, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, err
	}
	reader, err := ipc.NewReader(bytes.NewReader(message), ipc.WithMetadataSizeLimit(maxArrowBytes), ipc.WithBodySizeLimit(maxArrowBytes))
	if err != nil {
		return nil, err
	}
	defer reader.Release()
	return reader.Schema(), nil
}

func encodeArrow(s *arrow.Schema) (string, error) {
	var stream bytes.Buffer
	if err := ipc.NewWriter(&stream, ipc.WithSchema(s)).Close(); err != nil {
		return "", err
	}
	const endOfStreamBytes = 8
	return base64.StdEncoding.EncodeToString(stream.Bytes()[:stream.Len()-endOfStreamBytes]), nil
}

// attachArrow gives a node, and those below it, their parts of the file's Arrow schema.
func (n *node) attachArrow(field arrow.Field) {
	// arrow-go takes an extension's name out of the metadata if the program has registered that extension.
	if extension, ok := field.Type.(arrow.ExtensionType); ok {
		metadata := fromArrowMetadata(field.Metadata).with(ipc.ExtensionTypeKeyName, extension.ExtensionName())
		field.Type, field.Metadata = extension.StorageType(), metadata.with(ipc.ExtensionMetadataKeyName, extension.Serialize()).toArrow()
	}
	n.arrow = &field
	children, fields := n.children, arrowFields(n.arrowValueType())
	if inner := n.contents(); inner != nil {
		children = inner
	}
	if len(n.contents()) == 2 && len(fields) == 1 {
		fields = arrowFields(fields[0].Type) // A map is a list of entries.
	}
	for i := range min(len(children), len(fields)) {
		children[i].attachArrow(fields[i])
	}
}

func arrowFields(t arrow.DataType) []arrow.Field {
	if nested, ok := t.(arrow.NestedType); ok {
		return nested.Fields()
	}
	return nil
}

// arrowValueType returns the Arrow type that a node was written from, without any dictionary. It may be nil.
func (n *node) arrowValueType() arrow.DataType {
	if n.arrow == nil {
		return nil
	}
	return valueType(n.arrow.Type)
}

func valueType(t arrow.DataType) arrow.DataType {
	if dictionary, ok := t.(*arrow.DictionaryType); ok {
		return dictionary.ValueType
	}
	return t
}

// arrowField is what an Arrow reader makes of a column that was written without an Arrow schema.
func (n *node) arrowField() arrow.Field {
	field := arrow.Field{Name: n.Name, Type: n.arrowType(), Nullable: n.repetition() == footer.Optional}
	if n.repetition() == footer.Repeated {
		field.Type = arrow.ListOfField(field)
	}
	return field
}

func (n *node) arrowType() arrow.DataType {
	if n.isLeaf() {
		return n.arrowLeafType()
	}
	switch inner := n.contents(); {
	case len(inner) == 1 && !n.isOlderList():
		return arrow.ListOfField(inner[0].arrowField())
	case len(inner) == 2:
		return arrowMap(inner[0].arrowField(), inner[1].arrowField())
	}
	var fields []arrow.Field
	for _, child := range n.children {
		fields = append(fields, child.arrowField())
	}
	if n.isOlderList() {
		return fields[0].Type
	}
	return arrow.StructOf(fields...)
}

var arrowUnits = map[string]arrow.TimeUnit{"MILLIS": arrow.Millisecond, "MICROS": arrow.Microsecond, "NANOS": arrow.Nanosecond}

// arrowTypes is by annotation, and for a leaf with none of these by physical type.
var arrowTypes = map[string]arrow.DataType{
	"BOOLEAN": arrow.FixedWidthTypes.Boolean, "NULL": arrow.Null, "DATE": arrow.FixedWidthTypes.Date32,
	"INT8": arrow.PrimitiveTypes.Int8, "INT16": arrow.PrimitiveTypes.Int16, "INT32": arrow.PrimitiveTypes.Int32, "INT64": arrow.PrimitiveTypes.Int64,
	"UINT8": arrow.PrimitiveTypes.Uint8, "UINT16": arrow.PrimitiveTypes.Uint16, "UINT32": arrow.PrimitiveTypes.Uint32, "UINT64": arrow.PrimitiveTypes.Uint64,
	"FLOAT16": arrow.FixedWidthTypes.Float16, "FLOAT": arrow.PrimitiveTypes.Float32, "DOUBLE": arrow.PrimitiveTypes.Float64,
	"BYTE_ARRAY": arrow.BinaryTypes.Binary, "STRING": arrow.BinaryTypes.String, "JSON": arrow.BinaryTypes.String,
	"INT96": &arrow.TimestampType{Unit: arrow.Nanosecond},
}

func (n *node) arrowLeafType() arrow.DataType {
	switch t := n.logical.(type) {
	case *footer.DecimalType:
		if t.Precision > 38 {
			return &arrow.Decimal256Type{Precision: t.Precision, Scale: t.Scale}
		}
		return &arrow.Decimal128Type{Precision: t.Precision, Scale: t.Scale}
	case *footer.TimeType:
		if n.Type.V == footer.Int32 {
			return arrow.FixedWidthTypes.Time32ms
		}
		return &arrow.Time64Type{Unit: arrowUnits[t.Unit.String()]}
	case *footer.TimestampType:
		timestamp := &arrow.TimestampType{Unit: arrowUnits[t.Unit.String()]}
		if t.IsAdjustedToUTC {
			timestamp.TimeZone = "UTC"
		}
		return timestamp
	}
	for _, name := range []string{n.annotation(), n.Type.V.String()} {
		if t := arrowTypes[name]; t != nil {
			return t
		}
	}
	return &arrow.FixedSizeBinaryType{ByteWidth: int(n.TypeLength.V)}
}
