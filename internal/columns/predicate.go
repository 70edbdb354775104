package columns

import (
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/core/predicate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Bind checks a predicate against a table's schema, and returns its condition.
func (s *Schema) Bind(p *tampv1.Predicate) (*tampv1.Condition, error) {
	return predicate.Bind(p, s.testedColumn)
}

func (s *Schema) testedColumn(name string) (c predicate.Column, _ error) {
	f := s.Column(name)
	switch {
	case f == nil:
		return c, fmt.Errorf("the table has no column %q", name)
	case f.Untyped():
		return c, fmt.Errorf("column %q has had only nulls, so it has no type yet", name)
	case f.Calendar != "":
		return c, fmt.Errorf("column %q counts days in Spark's older calendar, so a predicate cannot test it", name)
	case f.ValueType() == predicate.Type{}:
		return c, fmt.Errorf("column %q is %s, which a predicate cannot test", name, f.ArrowName())
	}
	c = predicate.Column{
		Type: f.ValueType(), TypeName: f.ArrowName(), IsSingle: f.Type.FloatBits() == 32, IsUUID: f.Type.Logical == "UUID",
		IsPartition: s.ties(name) && name == s.PartitionBy, IsWindow: s.ties(name) && name == s.WindowBy,
	}
	_, c.Zone = f.clock()
	for _, key := range s.SortBy[:slices.Index(s.SortBy, name)+1] {
		c.KeyLayout += string(s.Column(key).keyLayout())
	}
	return c, nil
}

var clockKinds = map[string]predicate.Kind{"TIME": predicate.TimeOfDay, "TIMESTAMP": predicate.Timestamp, "DURATION": predicate.Duration}

// ValueType is zero for a field that has no bounds, and that no predicate can test.
func (f *Field) ValueType() (t predicate.Type) {
	clock, _ := f.clock()
	precision, scale := f.Type.Decimal()
	switch {
	case f.Kind != Leaf, clock == "" && !f.Type.Ordered(), scale < 0, scale > 255:
	case clock != "":
		return predicate.Type{Kind: clockKinds[clock], Scale: f.secondDigits()}
	case f.Type.Logical == "DATE":
		t.Kind = predicate.Date
	case f.Type.Physical == "BOOLEAN":
		t.Kind = predicate.Boolean
	case f.Type.FloatBits() > 0:
		t.Kind = predicate.Float
	case precision > 0, f.Type.IsInteger():
		return predicate.Type{Kind: predicate.Exact, Scale: byte(scale)}
	default:
		t.Kind = predicate.Bytes
	}
	return t
}

func (f *Field) secondDigits() byte {
	if f.Type.Physical == "INT96" {
		return 9
	}
	return 3 * byte(f.Unit()) // Arrow numbers its units from seconds to nanoseconds.
}

func (f *Field) keyLayout() predicate.Layout {
	if f == nil || f.Kind != Leaf || !f.Type.Ordered() {
		return predicate.UnknownKey
	}
	switch bits, signed := f.Type.Integer(); {
	case f.Type.Physical == "BOOLEAN":
		return predicate.BooleanKey
	case f.Type.FloatBits() > 0:
		return predicate.FloatKey
	case bits > 0 && !signed:
		return predicate.UnsignedKey
	case f.Type.IsInteger():
		return predicate.SignedKey
	case f.Type.Logical == "DECIMAL":
		return predicate.WideKey
	}
	return predicate.TextKey
}
