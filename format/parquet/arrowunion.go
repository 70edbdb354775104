package parquet

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/apache/arrow-go/v18/arrow"
	footer "github.com/parquet-go/parquet-go/format"
)

// fieldIDKey is where an Arrow field has its Parquet field id.
const fieldIDKey = "PARQUET:field_id"

// unionArrowField returns an Arrow field that can hold all that the inputs' nodes hold. n is their union, and its
// children already have their fields. padded says that the merge makes it null in some rows.
func (n *node) unionArrowField(inputs []*node, padded bool) arrow.Field {
	if n.repetition() == footer.Repeated || n.isOlderList() {
		return n.arrowField()
	}
	var types []arrow.DataType
	var metadata []keyValues
	for _, input := range inputs {
		if input.arrow == nil {
			types, metadata = append(types, input.arrowType()), append(metadata, nil)
		} else {
			types, metadata = append(types, input.arrow.Type), append(metadata, fromArrowMetadata(input.arrow.Metadata))
		}
	}
	kept := agreed(metadata)
	if _, has := kept.get(fieldIDKey); !has && n.FieldID.Valid {
		kept = kept.with(fieldIDKey, strconv.Itoa(int(n.FieldID.V)))
	}
	field := arrow.Field{Name: n.Name, Nullable: n.repetition() == footer.Optional, Metadata: kept.toArrow()}
	switch inner := n.contents(); {
	case n.isLeaf() && n.Type.V == footer.Int96:
		field.Type = unionInt96(inputs)
	case n.isLeaf():
		field.Type = n.unionArrowLeaf(types)
	case len(inner) == 1:
		field.Type = unionArrowList(types, *inner[0].arrow, padded || slices.ContainsFunc(inputs, func(n *node) bool { return n.found.nulls }))
	case len(inner) == 2:
		field.Type = unionArrowMap(types, *inner[0].arrow, *inner[1].arrow)
	default:
		var fields []arrow.Field
		for _, child := range n.children {
			fields = append(fields, *child.arrow)
		}
		field.Type = arrow.StructOf(fields...)
	}
	return field
}

func (n *node) unionArrowLeaf(types []arrow.DataType) arrow.DataType {
	if first, ok := types[0].(*arrow.DictionaryType); ok && sameKind(types) {
		dictionary := *first
		dictionary.ValueType = n.unionArrowLeaf(valueTypes(types))
		// An index is as narrow as one file's categories allow, and the output has those of all. Ordered categories
		// are the same in every input.
		if !dictionary.Ordered && dictionary.IndexType.(arrow.FixedWidthDataType).BitWidth() < 32 {
			dictionary.IndexType = arrow.PrimitiveTypes.Int32
		}
		return &dictionary
	}
	types = valueTypes(types)
	// pyarrow cannot filter views, or cast one kind of JSON to another.
	if annotated[*footer.JsonType](n) {
		return arrow.BinaryTypes.String
	}
	for i, t := range types {
		types[i] = cmp.Or(withoutView[t.ID()], t)
	}
	if !slices.ContainsFunc(types, func(t arrow.DataType) bool { return !arrow.TypeEqual(t, types[0]) }) {
		return types[0]
	}
	// Different Arrow types are stored alike, such as seconds and milliseconds. The stored type holds them all.
	stored := n.arrowLeafType()
	for _, t := range types {
		if t.ID() == arrow.LARGE_STRING && stored.ID() == arrow.STRING || t.ID() == arrow.LARGE_BINARY && stored.ID() == arrow.BINARY {
			return t
		}
		// The zone is part of the type text, so all inputs have the same.
		if own, ok := t.(*arrow.TimestampType); ok && stored.ID() == arrow.TIMESTAMP {
			return &arrow.TimestampType{Unit: stored.(*arrow.TimestampType).Unit, TimeZone: own.TimeZone}
		}
	}
	return stored
}

var withoutView = map[arrow.Type]arrow.DataType{arrow.STRING_VIEW: arrow.BinaryTypes.LargeString, arrow.BINARY_VIEW: arrow.BinaryTypes.LargeBinary}

func sameKind(types []arrow.DataType) bool {
	return !slices.ContainsFunc(types, func(t arrow.DataType) bool { return t.ID() != types[0].ID() })
}

func valueTypes(types []arrow.DataType) (values []arrow.DataType) {
	for _, t := range types {
		values = append(values, valueType(t))
	}
	return values
}

func unionArrowList(types []arrow.DataType, item arrow.Field, hasNulls bool) arrow.DataType {
	if first, ok := types[0].(arrow.ListLikeType); ok {
		item.Name = first.ElemField().Name
	}
	if sameKind(types) {
		switch first := types[0].(type) {
		case *arrow.FixedSizeListType:
			// pyarrow cannot read a null in a list of fixed size.
			if !hasNulls && !slices.ContainsFunc(types, func(t arrow.DataType) bool { return t.(*arrow.FixedSizeListType).Len() != first.Len() }) {
				return arrow.FixedSizeListOfField(first.Len(), item)
			}
		case *arrow.ListViewType:
			return arrow.ListViewOfField(item)
		case *arrow.LargeListViewType:
			return arrow.LargeListViewOfField(item)
		}
	}
	if slices.ContainsFunc(types, func(t arrow.DataType) bool { return t.ID() == arrow.LARGE_LIST }) {
		return arrow.LargeListOfField(item)
	}
	return arrow.ListOfField(item)
}

func unionArrowMap(types []arrow.DataType, key, value arrow.Field) arrow.DataType {
	out := arrowMap(key, value)
	out.KeysSorted = !slices.ContainsFunc(types, func(t arrow.DataType) bool {
		own, ok := t.(*arrow.MapType)
		return !ok || !own.KeysSorted
	})
	return out
}

// arrowMap takes the nullable keys of some older writers, which Arrow does not have.
func arrowMap(key, value arrow.Field) *arrow.MapType {
	key.Nullable = false
	return arrow.MapOfFields(key, value)
}
