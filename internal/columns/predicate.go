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

// Pruner is Bind for choosing the files of a listing.
func (s *Schema) Pruner(p *tampv1.Predicate) (*predicate.Pruner, error) {
	condition, err := s.Bind(p)
	if err != nil {
		return nil, err
	}
	return predicate.NewPruner(condition, s.NewestWins, s.WindowSeconds), nil
}

// Each column's bounds take about 25 bytes of every file's record.
const (
	maxChosenBounds = 8
	maxTimeBounds   = 4
)

// Bounded returns the columns whose bounds a file records: the one that gives its window, the first few others
// of timestamps or dates, and the chosen ones.
func (s *Schema) Bounded() (names []string) {
	if s.WindowBy != "" {
		names = append(names, s.WindowBy)
	}
	for _, c := range s.Columns {
		isTime := c.Type.Logical == "TIMESTAMP" || c.Type.Logical == "DATE"
		if isTime && c.Kind == Leaf && len(names) < maxTimeBounds && !slices.Contains(names, c.Name) {
			names = append(names, c.Name)
		}
	}
	for _, name := range s.Bounds {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// WithBounds returns the schema with another choice of the columns that have bounds, or s itself if it is the same.
func (s *Schema) WithBounds(names []string) (*Schema, error) {
	if len(names) > maxChosenBounds {
		return nil, fmt.Errorf("%d columns are to have bounds, and the limit is %d", len(names), maxChosenBounds)
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	for _, name := range names {
		switch _, err := s.testedColumn(name); {
		case err != nil:
			return nil, err
		case len(name) > predicate.MaxNameBytes:
			return nil, fmt.Errorf("column %.20q has a name of over %d bytes, so it cannot have bounds", name, predicate.MaxNameBytes)
		case !s.Column(name).Type.Ordered():
			return nil, fmt.Errorf("column %q is stored as INT96, which has no bounds", name)
		}
	}
	if slices.Equal(names, s.Bounds) {
		return s, nil
	}
	out := *s
	out.Bounds = names
	return &out, nil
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
		IsBinary: f.Type.Logical == "", Width: int(f.Type.Length), Categories: f.OrderedCategories(), HidesOrder: f.HidesOrder(), IsMarked: f.mark != "",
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

// IsSortedByNumber reports whether the first sort column's values take eight bytes or more of each key.
func (s *Schema) IsSortedByNumber() bool {
	layout := s.Column(s.SortBy[0]).keyLayout()
	return layout != predicate.UnknownKey && layout != predicate.BooleanKey && layout != predicate.TextKey
}
