package parquet

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/cespare/xxhash/v2"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	footer "github.com/parquet-go/parquet-go/format"
)

// schema is a file's columns and metadata. It keeps the footer's own elements, which go into an
// output as they are: parquet-go's types would lose some annotations and add others.
type schema struct {
	root     footer.SchemaElement
	columns  []*column
	byName   map[string]*column
	metadata []footer.KeyValue
	// arrow is nil if the file has no Arrow schema.
	arrow *arrow.Schema
}

// column is a top-level column.
type column struct {
	name string
	// id stands for the name in a row's value.
	id       uint64
	typeText string
	tree     *node
	// elements are the footer's for the column and all below it.
	elements []footer.SchemaElement
	leaves   []*node
	// arrow is nil if the file has no Arrow schema.
	arrow *arrow.Field
}

// node is a column, or a part of a nested one.
type node struct {
	*footer.SchemaElement
	children []*node
	// logical is the annotation, also where the file has only the older kind. It may be nil.
	logical footer.LogicalTypeValue
	// maxDefinition is the definition level of a leaf's values that are not null.
	maxDefinition int
	maxRepetition int
}

var skipIndexes = []parquet.FileOption{parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true)}

func open(file io.ReaderAt, size int64) (*parquet.File, *schema, error) {
	f, err := parquet.OpenFile(file, size, skipIndexes...)
	if err != nil {
		return nil, nil, fmt.Errorf("it is not a whole Parquet file: %w", err)
	}
	elements := f.Metadata().Schema
	s := &schema{root: elements[0], byName: map[string]*column{}, metadata: f.Metadata().KeyValueMetadata}
	if text, ok := f.Lookup(arrowKey); ok {
		if s.arrow, err = decodeArrow(text); err != nil {
			return nil, nil, fmt.Errorf("its Arrow schema cannot be read: %w", err)
		}
		if s.arrow.NumFields() != len(f.Root().Columns()) {
			return nil, nil, errors.New("its Arrow schema has other columns than it has")
		}
	}
	elements = elements[1:]
	for i, top := range f.Root().Columns() {
		c := &column{name: top.Name(), id: xxhash.Sum64String(top.Name())}
		if s.byName[c.name] != nil {
			return nil, nil, fmt.Errorf("it has two columns named %q", c.name)
		}
		if c.tree = c.parse(top, elements); len(c.leaves) == 0 {
			return nil, nil, fmt.Errorf("its column %q has no fields", c.name)
		}
		elements = elements[len(c.elements):]
		var arrowType arrow.DataType
		if s.arrow != nil {
			c.arrow = new(s.arrow.Field(i))
			arrowType = c.arrow.Type
		}
		c.typeText = c.tree.text(arrowType)
		s.columns, s.byName[c.name] = append(s.columns, c), c
	}
	return f, s, nil
}

// parse extends c.elements, a prefix of elements, over one subtree.
func (c *column) parse(parsed *parquet.Column, elements []footer.SchemaElement) *node {
	c.elements = elements[:len(c.elements)+1]
	n := &node{SchemaElement: &elements[len(c.elements)-1], maxDefinition: parsed.MaxDefinitionLevel(), maxRepetition: parsed.MaxRepetitionLevel()}
	if n.logical = n.LogicalType.Value; n.logical == nil && n.ConvertedType.Valid {
		if converted := parsed.Type().LogicalType(); converted != nil {
			n.logical = converted.Value
		}
	}
	if n.Type.Valid {
		c.leaves = append(c.leaves, n)
	}
	for _, child := range parsed.Columns() {
		n.children = append(n.children, c.parse(child, elements))
	}
	return n
}

// inValueOrder returns the columns as a row's value has them, which no file's order affects.
func inValueOrder(columns []*column) []*column {
	return slices.SortedFunc(slices.Values(columns), func(a, b *column) int { return cmp.Compare(a.name, b.name) })
}

func (n *node) repetition() footer.FieldRepetitionType { return n.RepetitionType.V }

func (n *node) is(converted deprecated.ConvertedType) bool {
	return n.ConvertedType.Valid && n.ConvertedType.V == converted
}

func (n *node) unsigned() bool {
	integer, ok := n.logical.(*footer.IntType)
	return ok && !integer.IsSigned
}

func nullable(typeText string) bool {
	return !strings.HasSuffix(typeText, " NOT NULL") && !strings.HasSuffix(typeText, " REPEATED")
}

// text names a type. Two columns with the same text have the same levels and the same meaning,
// whichever program wrote them. original is the Arrow type that the column was written from, or nil.
func (n *node) text(original arrow.DataType) string {
	if extension, ok := original.(arrow.ExtensionType); ok {
		original = extension.StorageType()
	}
	if dictionary, ok := original.(*arrow.DictionaryType); ok {
		original = dictionary.ValueType
	}
	suffix := map[footer.FieldRepetitionType]string{footer.Required: " NOT NULL", footer.Repeated: " REPEATED"}[n.repetition()]
	if n.Type.Valid {
		return n.leafText(original) + suffix
	}
	return n.groupText(original) + suffix
}

// contents returns the element of a list, or the key and value of a map, in the standard layout. Otherwise it returns nil.
func (n *node) contents() []*node {
	if len(n.children) != 1 || n.children[0].repetition() != footer.Repeated {
		return nil
	}
	_, isList := n.logical.(*footer.ListType)
	_, isMap := n.logical.(*footer.MapType)
	if inner := n.children[0]; isList && len(inner.children) == 1 && inner.Name != "array" || isMap && len(inner.children) == 2 {
		return inner.children
	}
	return nil
}

func (n *node) groupText(original arrow.DataType) string {
	// Writers differ in what they call the inner parts of a list or a map, so those names are left out.
	switch inner := n.contents(); len(inner) {
	case 1:
		size := ""
		if fixed, ok := original.(*arrow.FixedSizeListType); ok {
			size = fmt.Sprintf("(%d)", fixed.Len())
		}
		return fmt.Sprintf("LIST%s<%s>", size, inner[0].text(arrowChild(original, 0)))
	case 2:
		entry := arrowChild(original, 0)
		return fmt.Sprintf("MAP<%s, %s>", inner[0].text(arrowChild(entry, 0)), inner[1].text(arrowChild(entry, 1)))
	}
	kind := "STRUCT"
	if n.logical != nil {
		kind += "/" + n.logical.String()
	}
	fields := make([]string, len(n.children))
	for i, child := range n.children {
		fields[i] = `"` + strings.ReplaceAll(child.Name, `"`, `""`) + `" ` + child.text(arrowChild(original, i))
	}
	return kind + "<" + strings.Join(fields, ", ") + ">"
}

func arrowChild(parent arrow.DataType, i int) arrow.DataType {
	if nested, ok := parent.(arrow.NestedType); ok && i < nested.NumFields() {
		return nested.Fields()[i].Type
	}
	return nil
}

func (n *node) leafText(original arrow.DataType) string {
	physical := n.Type.V.String()
	if n.Type.V == footer.FixedLenByteArray {
		physical = fmt.Sprintf("FIXED(%d)", n.TypeLength.V)
	}
	if annotation := n.annotation(original); annotation != "" {
		return physical + "/" + annotation
	}
	return physical
}

func (n *node) annotation(original arrow.DataType) string {
	// Only the Arrow schema says that an integer is a duration, and in what unit.
	if duration, ok := original.(*arrow.DurationType); ok {
		return fmt.Sprintf("DURATION(%s)", duration.Unit)
	}
	switch t := n.logical.(type) {
	case nil:
		if n.is(deprecated.Interval) {
			return "INTERVAL"
		}
		return ""
	case *footer.IntType:
		if !t.IsSigned {
			return fmt.Sprintf("UINT%d", t.BitWidth)
		}
		if t.BitWidth < 32 {
			return fmt.Sprintf("INT%d", t.BitWidth)
		}
		return ""
	case *footer.DecimalType:
		return fmt.Sprintf("DECIMAL(%d,%d)", t.Precision, t.Scale)
	case *footer.TimeType:
		return timeText("TIME", t.Unit, t.IsAdjustedToUTC, "")
	case *footer.TimestampType:
		zone := ""
		if timestamp, ok := original.(*arrow.TimestampType); ok {
			zone = timestamp.TimeZone
		}
		return timeText("TIMESTAMP", t.Unit, t.IsAdjustedToUTC, zone)
	default:
		return t.String()
	}
}

func timeText(kind string, unit footer.TimeUnit, adjusted bool, zone string) string {
	if adjusted {
		return fmt.Sprintf("%s(%s,%s)", kind, &unit, cmp.Or(zone, "UTC"))
	}
	return fmt.Sprintf("%s(%s)", kind, &unit)
}
