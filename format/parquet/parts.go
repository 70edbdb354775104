package parquet

import (
	"cmp"
	"fmt"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/parquet-go/parquet-go/deprecated"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/internal/columns"
)

// A part is a column, or a piece of one, as readers see it. Parquet has three layouts for a list, and they give the same parts.
type part struct {
	// node is the outermost that stores it.
	node     *node
	name     string
	kind     columns.Kind
	nullable bool
	parent   *part
	parts    []*part
	// defined is the definition level at which it is not null. filled and repetition are the levels of the items
	// of a list or a map, and otherwise its own.
	defined, filled, repetition byte
	// arrow is nil if the file's Arrow schema says nothing of it.
	arrow *arrow.Field
	// hasNulls is set for a list of fixed size that is null somewhere in a file that has the schema.
	hasNulls bool
}

type partKey struct {
	parent *part
	name   string
}

// addPart takes a repeated node for a whole list, unless it is known to be the element of one.
func (s *schema) addPart(parent *part, name string, n *node, isElement bool) *part {
	p := &part{node: n, name: name, parent: parent, nullable: n.repetition() == footer.Optional, defined: n.maxDefinition}
	items, inner := n, n.contents()
	switch {
	case n.repetition() == footer.Repeated && !isElement:
		p.kind, p.defined, s.hasOlderLists = columns.List, n.maxDefinition-1, true
		s.addPart(p, "element", n, true)
	case n.isOlderList():
		p.kind, items, s.hasOlderLists = columns.List, n.children[0], true
		s.addPart(p, "element", items, true)
	case len(inner) == 1:
		p.kind, items = columns.List, n.children[0]
		s.addPart(p, "element", inner[0], false)
	case len(inner) == 2 || n.isOlderMap():
		p.kind, items, s.hasOlderLists = columns.Map, n.children[0], s.hasOlderLists || inner == nil
		s.addPart(p, "key", items.children[0], false)
		s.addPart(p, "value", items.children[1], false)
	case n.isLeaf():
		n.part = p
	default:
		p.kind = columns.Struct
		for _, child := range n.children {
			s.addPart(p, child.Name, child, false)
		}
	}
	p.filled, p.repetition, s.parts[partKey{parent, name}] = items.maxDefinition, items.maxRepetition, p
	if parent != nil {
		parent.parts = append(parent.parts, p)
	}
	return p
}

// isOlderMap reports whether n has the annotation that is meant for a map's entries, as some early writers gave it.
func (n *node) isOlderMap() bool {
	return n.is(deprecated.MapKeyValue) && len(n.children) == 1 && n.children[0].repetition() == footer.Repeated && len(n.children[0].children) == 2
}

// attachArrow gives a part, and those below it, their fields of the file's Arrow schema.
func (p *part) attachArrow(field arrow.Field) {
	p.arrow = new(columns.PlainField(field))
	fields := arrowFields(p.arrowType())
	if p.kind == columns.Map && len(fields) == 1 {
		fields = arrowFields(fields[0].Type) // A map is a list of entries.
	}
	for i := range min(len(p.parts), len(fields)) {
		p.parts[i].attachArrow(fields[i])
	}
}

func arrowFields(t arrow.DataType) []arrow.Field {
	if nested, ok := t.(arrow.NestedType); ok {
		return nested.Fields()
	}
	return nil
}

// arrowType returns the Arrow type that a part was written from, without any dictionary. It may be nil.
func (p *part) arrowType() arrow.DataType {
	if p.arrow == nil {
		return nil
	}
	return columns.ValueType(p.arrow.Type)
}

func (p *part) walk(visit func(*part)) {
	visit(p)
	for _, inner := range p.parts {
		inner.walk(visit)
	}
}

// path is as in the table's schema.
func (p *part) path() string {
	if p.parent == nil {
		return p.name
	}
	return p.parent.path() + "." + p.name
}

func (p *part) isKey() bool {
	return p.parent != nil && p.parent.kind == columns.Map && p.name == "key"
}

func (p *part) untyped() bool { return p.kind == columns.Leaf && p.node.untyped() }

// field describes a part and those below it, as far as the footer can.
func (p *part) field() *columns.Field {
	n := p.node
	f := &columns.Field{Name: p.name, ID: columns.NoID, Nullable: p.nullable, Kind: p.kind}
	// Some writers give -1 to a field that has no id. That of a repeated node is its list's.
	if n.FieldID.Valid && n.FieldID.V >= 0 && (p.parent == nil || p.parent.node != n) {
		f.ID = n.FieldID.V
	}
	switch fixed, isFixed := p.arrowType().(*arrow.FixedSizeListType); {
	case p.kind == columns.Leaf:
		f.Type, f.Nanos = n.kind, n.Type.V == footer.Int96 && !n.hasWholeMicros
	case p.kind == columns.Struct && n.logical != nil:
		f.Type.Logical = n.logical.String()
	case p.kind == columns.List && isFixed && !p.hasNulls:
		f.Size = fixed.Len()
	}
	if p.arrow != nil {
		f.TakeDetails(*p.arrow)
	}
	if f.NeedsCategories() {
		f.Categories = columns.EncodeCategories(n.categories)
	}
	for _, inner := range p.parts {
		f.Fields = append(f.Fields, inner.field())
	}
	return f
}

// storedType names a leaf's type in the same way whichever program wrote it.
func (n *node) storedType() columns.Type {
	kind := columns.Type{Physical: n.Type.V.String()}
	if n.Type.V == footer.FixedLenByteArray {
		kind.Physical, kind.Length = "FIXED", n.TypeLength.V
	}
	kind.Logical, kind.Arguments = n.annotation()
	return kind
}

func (n *node) annotation() (name, arguments string) {
	// Only the Arrow schema says that an integer is a duration, and in what unit.
	if duration, ok := n.part.arrowType().(*arrow.DurationType); ok {
		return "DURATION", duration.Unit.String()
	}
	switch t := n.logical.(type) {
	case nil:
		if n.is(deprecated.Interval) {
			name = "INTERVAL"
		}
		return name, ""
	case *footer.IntType:
		if !t.IsSigned {
			name = fmt.Sprint("UINT", t.BitWidth)
		} else if t.BitWidth < 32 {
			name = fmt.Sprint("INT", t.BitWidth)
		}
		return name, ""
	case *footer.DecimalType:
		return "DECIMAL", fmt.Sprintf("%d,%d", t.Precision, t.Scale)
	case *footer.TimeType:
		return "TIME", clockText(t.Unit, t.IsAdjustedToUTC, "")
	case *footer.TimestampType:
		zone := ""
		if timestamp, ok := n.part.arrowType().(*arrow.TimestampType); ok {
			zone = timestamp.TimeZone
		}
		return "TIMESTAMP", clockText(t.Unit, t.IsAdjustedToUTC, zone)
	case *footer.GeometryType:
		return "GEOMETRY", fmt.Sprintf("%q", cmp.Or(t.CRS, footer.GeometryDefaultCRS))
	case *footer.GeographyType:
		return "GEOGRAPHY", fmt.Sprintf("%q, %s", cmp.Or(t.CRS, footer.GeographyDefaultCRS), t.Algorithm)
	default:
		return t.String(), ""
	}
}

func clockText(unit footer.TimeUnit, adjusted bool, zone string) string {
	if adjusted {
		return unit.String() + "," + cmp.Or(zone, "UTC")
	}
	return unit.String()
}
