package parquet

import (
	"encoding/base64"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/parquet-go/parquet-go/deprecated"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/internal/columns"
)

// schema is a file's columns and metadata.
type schema struct {
	elements []element
	root     *node
	nodes    map[nodeKey]*node
	// leaves are in the order of a row group's column chunks.
	leaves []*node
	// columns are the top-level parts.
	columns       []*part
	parts         map[partKey]*part
	hasOlderLists bool
	metadata      []footer.KeyValue
	// arrow is nil if the file has no Arrow schema.
	arrow *arrow.Schema
}

// node is a column, or a part of a nested one.
type node struct {
	element
	parent   *node
	children []*node
	// path names the node in any file that has it. The inner parts of a list or a map have standard names in it.
	path string
	// index is a leaf's place among the file's leaves.
	index int
	// logical is the annotation, also where the file has only the older kind. It may be nil.
	logical footer.LogicalTypeValue
	// maxDefinition is the definition level at which the node is not null.
	maxDefinition, maxRepetition byte

	// The rest are of a leaf. kind is its type, and stored describes its pages.
	part   *part
	kind   columns.Type
	stored column.Leaf
	// categories is set if it has ordered ones, once they have been read.
	categories [][]byte
	// hasWholeMicros is set for INT96 times that have been read, and that no Arrow schema gives a unit.
	hasWholeMicros bool
	// isWidened is set in a scan, for a float that is a double in the table.
	isWidened bool
}

// nodeKey finds a node by its path. Paths alone are not unique, since a name may have a dot in it.
type nodeKey struct {
	parent *node
	path   string
}

// isOf reports whether a footer has the same columns and metadata.
func (s *schema) isOf(metadata *fileMetadata) bool {
	return slices.Equal(s.metadata, metadata.KeyValues) && slices.EqualFunc(s.elements, metadata.Schema, func(a, b element) bool {
		sameAnnotation := reflect.DeepEqual(a.LogicalType.Value, b.LogicalType.Value)
		a.LogicalType = b.LogicalType
		return sameAnnotation && a == b
	})
}

func newSchema(elements []element, metadata []footer.KeyValue) (*schema, error) {
	rest := elements
	root, err := parseTree(&rest, 0)
	if err != nil {
		return nil, err
	}
	if len(rest) > 0 || root.isLeaf() {
		return nil, errors.New("its schema is not one tree of columns")
	}
	s := &schema{elements: elements, root: root, nodes: make(map[nodeKey]*node, len(elements)), parts: make(map[partKey]*part, len(elements)), metadata: metadata}
	if err := s.link(root); err != nil {
		return nil, err
	}
	for _, top := range root.children {
		s.columns = append(s.columns, s.addPart(nil, top.Name, top, false))
	}
	if err := s.attachArrow(); err != nil {
		return nil, err
	}
	for _, leaf := range s.leaves {
		leaf.kind = leaf.storedType()
		leaf.stored = leaf.describeStorage()
	}
	return s, nil
}

func (s *schema) attachArrow() error {
	text, ok := s.allMetadata()[columns.ArrowKey]
	if !ok {
		return nil
	}
	message, err := base64.StdEncoding.DecodeString(text)
	if err == nil {
		s.arrow, err = columns.DecodeArrow(message)
	}
	if err != nil {
		return fmt.Errorf("its Arrow schema cannot be read: %w", err)
	}
	if s.arrow.NumFields() != len(s.columns) {
		return errors.New("its Arrow schema has other columns than it has")
	}
	for i, top := range s.columns {
		top.attachArrow(s.arrow.Field(i))
	}
	return nil
}

// allMetadata returns the footer's metadata and the Arrow schema's. Some writers fill only one of the two.
func (s *schema) allMetadata() map[string]string {
	all := map[string]string{}
	if s.arrow != nil {
		all = s.arrow.Metadata().ToMap()
	}
	for _, entry := range slices.Backward(s.metadata) {
		all[entry.Key] = entry.Value
	}
	return all
}

// signature differs between schemas whose leaves differ in their types or levels.
func (s *schema) signature() string {
	var text []byte
	s.root.walk(func(n *node) {
		text = append(strconv.AppendQuote(text, n.Name), byte(n.repetition()))
		text = append(strconv.AppendInt(text, int64(len(n.children)), 10), n.kind.String()...)
		if !n.isLeaf() && n.logical != nil {
			text = append(text, n.logical.String()...)
		}
	})
	return string(text)
}

// parseTree takes one subtree from the front of elements.
func parseTree(elements *[]element, depth int) (*node, error) {
	if len(*elements) == 0 || depth > columns.MaxDepth {
		return nil, fmt.Errorf("its schema is cut short, or is nested over %d deep", columns.MaxDepth)
	}
	n := &node{element: (*elements)[0]}
	n.logical, *elements = n.annotationOfAnyAge(), (*elements)[1:]
	for range n.NumChildren.V {
		child, err := parseTree(elements, depth+1)
		if err != nil {
			return nil, err
		}
		n.children = append(n.children, child)
	}
	switch {
	case depth > 0 && uint32(n.repetition()) > uint32(footer.Repeated):
		return nil, fmt.Errorf("its column %q has an unknown repetition", n.Name)
	case !n.isLeaf():
	case !n.Type.Valid:
		return nil, fmt.Errorf("its column %q has no fields", n.Name)
	case uint32(n.Type.V) > uint32(footer.FixedLenByteArray) || n.Type.V == footer.FixedLenByteArray && n.TypeLength.V <= 0:
		return nil, fmt.Errorf("its column %q has an unknown type", n.Name)
	}
	return n, nil
}

// link gives the nodes below n their parents, paths and levels, and lists the leaves.
func (s *schema) link(n *node) error {
	if n.isLeaf() {
		n.index, s.leaves = len(s.leaves), append(s.leaves, n)
		return nil
	}
	for i, child := range n.children {
		child.parent, child.path = n, n.pathOfChild(i)
		if s.nodes[nodeKey{n, child.path}] != nil {
			return fmt.Errorf("it has two columns named %q", child.path)
		}
		s.nodes[nodeKey{n, child.path}] = child
		child.maxDefinition, child.maxRepetition = n.maxDefinition, n.maxRepetition
		if child.repetition() != footer.Required {
			child.maxDefinition++
		}
		if child.repetition() == footer.Repeated {
			child.maxRepetition++
		}
		if err := s.link(child); err != nil {
			return err
		}
	}
	return nil
}

var widths = map[footer.Type]int{footer.Int32: 4, footer.Float: 4, footer.Int64: 8, footer.Double: 8, footer.Int96: 12}

func (n *node) describeStorage() column.Leaf {
	leaf := column.Leaf{Type: n.Type.V, Width: widths[n.Type.V], MaxDefinition: n.maxDefinition, MaxRepetition: n.maxRepetition}
	if leaf.Type == footer.FixedLenByteArray {
		leaf.Width = int(n.TypeLength.V)
	}
	if bits, _ := n.kind.Integer(); bits < 32 {
		leaf.Bits = byte(bits)
	}
	switch {
	case !n.kind.Ordered():
	case leaf.Type == footer.Float || leaf.Type == footer.Double:
		leaf.Order = column.Floating
	case annotated[*footer.DecimalType](n), (leaf.Type == footer.Int32 || leaf.Type == footer.Int64) && !n.unsigned():
		leaf.Order = column.Signed
	default:
		leaf.Order = column.Unsigned
	}
	return leaf
}

func (n *node) pathOfChild(i int) string {
	switch {
	case n.parent == nil:
		return n.children[i].Name
	case n.contents() != nil:
		return n.path + ".entries"
	case len(n.parent.contents()) == 1:
		return n.parent.path + ".element"
	case len(n.parent.contents()) == 2:
		return n.parent.path + []string{".key", ".value"}[i]
	}
	return n.path + "." + n.children[i].Name
}

// olderAnnotations has the logical type that the format's specification gives each converted type.
var olderAnnotations = map[deprecated.ConvertedType]footer.LogicalTypeValue{
	deprecated.UTF8: &footer.StringType{}, deprecated.Enum: &footer.EnumType{},
	deprecated.Json: &footer.JsonType{}, deprecated.Bson: &footer.BsonType{},
	deprecated.Map: &footer.MapType{}, deprecated.List: &footer.ListType{}, deprecated.Date: &footer.DateType{},
	deprecated.TimeMillis:      &footer.TimeType{IsAdjustedToUTC: true, Unit: footer.TimeUnit{Value: &footer.MilliSeconds{}}},
	deprecated.TimeMicros:      &footer.TimeType{IsAdjustedToUTC: true, Unit: footer.TimeUnit{Value: &footer.MicroSeconds{}}},
	deprecated.TimestampMillis: &footer.TimestampType{IsAdjustedToUTC: true, Unit: footer.TimeUnit{Value: &footer.MilliSeconds{}}},
	deprecated.TimestampMicros: &footer.TimestampType{IsAdjustedToUTC: true, Unit: footer.TimeUnit{Value: &footer.MicroSeconds{}}},
	deprecated.Uint8:           &footer.IntType{BitWidth: 8}, deprecated.Int8: &footer.IntType{BitWidth: 8, IsSigned: true},
	deprecated.Uint16: &footer.IntType{BitWidth: 16}, deprecated.Int16: &footer.IntType{BitWidth: 16, IsSigned: true},
	deprecated.Uint32: &footer.IntType{BitWidth: 32}, deprecated.Int32: &footer.IntType{BitWidth: 32, IsSigned: true},
	deprecated.Uint64: &footer.IntType{BitWidth: 64}, deprecated.Int64: &footer.IntType{BitWidth: 64, IsSigned: true},
}

func (e *element) annotationOfAnyAge() footer.LogicalTypeValue {
	switch {
	case e.LogicalType.Value != nil || !e.ConvertedType.Valid:
		return e.LogicalType.Value
	case e.ConvertedType.V == deprecated.Decimal:
		return &footer.DecimalType{Scale: e.Scale.V, Precision: e.Precision.V}
	}
	return olderAnnotations[e.ConvertedType.V]
}

// column returns the top-level column of that name, or nil.
func (s *schema) column(name string) *node {
	return s.nodes[nodeKey{s.root, name}]
}

// walk visits n and then all below it, in the order of a footer's elements.
func (n *node) walk(visit func(*node)) {
	visit(n)
	for _, child := range n.children {
		child.walk(visit)
	}
}

func (n *node) firstLeaf() *node {
	for !n.isLeaf() {
		n = n.children[0]
	}
	return n
}

func (n *node) lastLeaf() *node {
	for !n.isLeaf() {
		n = n.children[len(n.children)-1]
	}
	return n
}

// untyped reports whether n has the type of a column that has had only nulls.
func (n *node) untyped() bool { return n.isLeaf() && annotated[*footer.NullType](n) }

func (n *node) isLeaf() bool { return len(n.children) == 0 }

func (n *node) repetition() footer.FieldRepetitionType { return n.RepetitionType.V }

func (n *node) is(converted deprecated.ConvertedType) bool {
	return n.ConvertedType.Valid && n.ConvertedType.V == converted
}

// annotated reports whether a node's annotation is a T.
func annotated[T footer.LogicalTypeValue](n *node) bool {
	_, ok := n.logical.(T)
	return ok
}

func (n *node) unsigned() bool {
	integer, ok := n.logical.(*footer.IntType)
	return ok && !integer.IsSigned
}

// contents returns the element of a list, or the key and value of a map, in the standard layout. Otherwise it returns nil.
func (n *node) contents() []*node {
	if len(n.children) != 1 || n.children[0].repetition() != footer.Repeated {
		return nil
	}
	inner := n.children[0]
	isList := annotated[*footer.ListType](n) && len(inner.children) == 1 && inner.Name != "array"
	if isList || annotated[*footer.MapType](n) && len(inner.children) == 2 {
		return inner.children
	}
	return nil
}

// isOlderList reports whether n is a list in two levels, whose repeated child is itself the element.
func (n *node) isOlderList() bool {
	if !annotated[*footer.ListType](n) || len(n.children) != 1 || n.children[0].repetition() != footer.Repeated {
		return false
	}
	inner := n.children[0]
	return n.contents() == nil || inner.Name == n.Name+"_tuple" || inner.children[0].repetition() == footer.Repeated
}
