package columns

import (
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/core/predicate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// WithCounts returns the schema with any columns that a downsampling counts rows in, or s itself if it has them.
func (s *Schema) WithCounts(d *tampv1.Downsampling) (*Schema, error) {
	var added []*Field
	has := byName(s.Columns)
	for _, c := range d.GetColumns() {
		if c.GetAggregate() == tampv1.Aggregate_AGGREGATE_COUNT && has[c.GetColumn()] == nil && !slices.Contains(s.Dropped, c.GetColumn()) {
			added = append(added, &Field{Name: c.GetColumn(), ID: NoID, Nullable: true, Type: Type{Physical: "INT64"}})
		}
	}
	if len(added) == 0 || len(s.Columns) == 0 {
		return s, nil
	}
	rows, err := Describe(added, nil)
	if err != nil {
		return nil, err
	}
	rows.Columns = slices.Concat(s.Columns, rows.Columns)
	wider, err := s.Admit(rows, Converted)
	if err != nil {
		return nil, err
	}
	return wider.Numbered(), nil
}

// CheckDownsampling refuses a rule that the table's columns do not allow, or that would misread the rows which an earlier one,
// if there is any, has folded.
func (s *Schema) CheckDownsampling(d, earlier *tampv1.Downsampling) error {
	has, listed := byName(s.Columns), map[string]tampv1.Aggregate{}
	for _, c := range d.GetColumns() {
		name := c.GetColumn()
		wasListed := slices.ContainsFunc(earlier.GetColumns(), func(old *tampv1.FoldedColumn) bool { return old.GetColumn() == name })
		switch _, again := listed[name]; {
		case wasListed && slices.Contains(s.Dropped, name):
			continue // A drop leaves the rule as it was, and merges pass over the column.
		case has[name] == nil:
			return fmt.Errorf("it has no column %q", name)
		case again:
			return fmt.Errorf("column %q is listed twice; for two aggregates of one value, write it to two columns", name)
		case slices.Contains(s.SortBy, name), s.ties(name):
			return fmt.Errorf("column %q gives rows their order or their cell, so it takes no aggregate", name)
		}
		if err := has[name].CheckAggregate(c.GetAggregate()); err != nil {
			return err
		}
		// Rows that were alike in a column have become one, which no sum or count of it would show.
		adds := c.GetAggregate() == tampv1.Aggregate_AGGREGATE_SUM || c.GetAggregate() == tampv1.Aggregate_AGGREGATE_COUNT
		if adds && earlier != nil && !wasListed {
			return fmt.Errorf("rows may already be folded with no %s in column %q, so it would be too low; only min, max and last can be added", AggregateNames[c.GetAggregate()], name)
		}
		listed[name] = c.GetAggregate()
	}
	for _, c := range earlier.GetColumns() {
		if has[c.GetColumn()] != nil && listed[c.GetColumn()] != c.GetAggregate() {
			return fmt.Errorf("column %q may already hold the %s of several rows, so it must keep that aggregate", c.GetColumn(), AggregateNames[c.GetAggregate()])
		}
	}
	if step := earlier.GetStepSeconds(); step > 0 && d.GetStepSeconds()%step != 0 {
		return fmt.Errorf("its rows may already stand for %d s, so the step must be a multiple of that", step)
	}
	return nil
}

// CheckKeepsCounts refuses a schema that has lost the count of a running downsampling, and still has a sum. Folds would go on
// adding rows up, with nothing to say how many.
func (s *Schema) CheckKeepsCounts(before *Schema, d *tampv1.Downsampling) error {
	had, has := byName(before.Columns), byName(s.Columns)
	var lost, summed string
	for _, c := range d.GetColumns() {
		switch name := c.GetColumn(); {
		case c.GetAggregate() == tampv1.Aggregate_AGGREGATE_COUNT && had[name] != nil && has[name] == nil:
			lost = name
		case c.GetAggregate() == tampv1.Aggregate_AGGREGATE_SUM && has[name] != nil:
			summed = name
		}
	}
	if lost == "" || summed == "" || d.GetAgeSeconds() == 0 {
		return nil
	}
	return fmt.Errorf(`column %q counts the rows that downsampling has summed in %q, so no mean could be worked out without it: `+
		`drop the sums with it, or first run "tamp table downsample --off"`, lost, summed)
}

// KeepApart returns the columns in which rows must be alike to be folded, other than those of their order and their cell.
func (s *Schema) KeepApart(d *tampv1.Downsampling) (names []string) {
	for _, f := range s.Columns {
		aggregated := slices.ContainsFunc(d.GetColumns(), func(c *tampv1.FoldedColumn) bool { return c.GetColumn() == f.Name })
		if !aggregated && !slices.Contains(s.SortBy, f.Name) && !s.ties(f.Name) {
			names = append(names, f.Name)
		}
	}
	return names
}

// AggregateNames are as people write them.
var AggregateNames = map[tampv1.Aggregate]string{
	tampv1.Aggregate_AGGREGATE_SUM: "sum", tampv1.Aggregate_AGGREGATE_COUNT: "count", tampv1.Aggregate_AGGREGATE_MIN: "min",
	tampv1.Aggregate_AGGREGATE_MAX: "max", tampv1.Aggregate_AGGREGATE_LAST: "last",
}

// CheckAggregate refuses one that the column's type does not allow.
func (f *Field) CheckAggregate(aggregate tampv1.Aggregate) error {
	var fits bool
	var wanted string
	kind := f.ValueType().Kind
	switch bits, _ := f.Type.Integer(); aggregate {
	case tampv1.Aggregate_AGGREGATE_SUM:
		fits, wanted = kind == predicate.Exact || kind == predicate.Duration || f.Type.FloatBits() == 64, "integers, decimals, durations or doubles"
	case tampv1.Aggregate_AGGREGATE_COUNT:
		fits, wanted = bits > 0, "integers"
	case tampv1.Aggregate_AGGREGATE_MIN, tampv1.Aggregate_AGGREGATE_MAX:
		fits, wanted = kind != 0, "values that have an order"
	case tampv1.Aggregate_AGGREGATE_LAST:
		return nil
	default:
		return fmt.Errorf("column %q has no aggregate", f.Name)
	}
	switch {
	case !fits:
		return fmt.Errorf("column %q is %s, and a %s takes %s", f.Name, f.ArrowName(), AggregateNames[aggregate], wanted)
	case f.mark != "":
		return fmt.Errorf("column %q has the mark %q, so a %s of its stored values would mean something else", f.Name, shorten(f.mark), AggregateNames[aggregate])
	}
	return nil
}
