package metadata

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/quarrystone/tamp/internal/core/predicate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An engine applies its filter to the rows itself. So a plan may have more files than are needed, and a part of a filter
// that Tamp cannot judge counts as true.

// operators gives each of Iceberg's, and its opposite.
var operators = map[string][2]tampv1.Operator{
	"and":      {tampv1.Operator_OPERATOR_AND, tampv1.Operator_OPERATOR_OR},
	"or":       {tampv1.Operator_OPERATOR_OR, tampv1.Operator_OPERATOR_AND},
	"eq":       {tampv1.Operator_OPERATOR_EQUAL, tampv1.Operator_OPERATOR_NOT_EQUAL},
	"not-eq":   {tampv1.Operator_OPERATOR_NOT_EQUAL, tampv1.Operator_OPERATOR_EQUAL},
	"lt":       {tampv1.Operator_OPERATOR_LESS, tampv1.Operator_OPERATOR_GREATER_OR_EQUAL},
	"gt-eq":    {tampv1.Operator_OPERATOR_GREATER_OR_EQUAL, tampv1.Operator_OPERATOR_LESS},
	"gt":       {tampv1.Operator_OPERATOR_GREATER, tampv1.Operator_OPERATOR_LESS_OR_EQUAL},
	"lt-eq":    {tampv1.Operator_OPERATOR_LESS_OR_EQUAL, tampv1.Operator_OPERATOR_GREATER},
	"in":       {tampv1.Operator_OPERATOR_IN, tampv1.Operator_OPERATOR_NOT_IN},
	"not-in":   {tampv1.Operator_OPERATOR_NOT_IN, tampv1.Operator_OPERATOR_IN},
	"is-null":  {tampv1.Operator_OPERATOR_IS_NULL, tampv1.Operator_OPERATOR_IS_NOT_NULL},
	"not-null": {tampv1.Operator_OPERATOR_IS_NOT_NULL, tampv1.Operator_OPERATOR_IS_NULL},
}

// Predicate returns one that chooses at least the rows of a filter, or nil for all. The filter is decoded JSON, with numbers as json.Number.
func (s *Shape) Predicate(filter any, caseSensitive bool) (*tampv1.Predicate, error) {
	p, err := translation{s, caseSensitive}.predicate(filter, 0)
	if _, tooLarge := s.Bind(p); err != nil || tooLarge != nil {
		return nil, err
	}
	return p, nil
}

type translation struct {
	*Shape
	caseSensitive bool
}

// predicate gives that of the filter's opposite if negated is 1.
func (t translation) predicate(filter any, negated int) (*tampv1.Predicate, error) {
	node, _ := filter.(Object)
	kind, _ := node["type"].(string)
	pair, known := operators[kind]
	switch _, isConstant := filter.(bool); {
	case kind == "" && filter != nil && !isConstant:
		return nil, errors.New("a part of the filter has no type")
	case kind == "not":
		return t.predicate(node["child"], 1-negated)
	case kind == "starts-with" && negated == 0:
		return t.startsWith(node)
	case !known:
		return nil, nil
	case kind != "and" && kind != "or":
		return t.test(node, pair[negated], negated == 1)
	}
	left, err := t.predicate(node["left"], negated)
	if err != nil {
		return nil, err
	}
	right, err := t.predicate(node["right"], negated)
	return join(pair[negated], left, right), err
}

func join(operator tampv1.Operator, parts ...*tampv1.Predicate) *tampv1.Predicate {
	joined := &tampv1.Predicate{Operator: operator}
	for _, part := range parts {
		switch {
		case part == nil && operator == tampv1.Operator_OPERATOR_OR:
			return nil
		case part.GetOperator() == operator:
			joined.Operands = append(joined.Operands, part.Operands...)
		case part != nil:
			joined.Operands = append(joined.Operands, part)
		}
	}
	if len(joined.Operands) == 0 {
		return nil
	}
	return joined
}

func (t translation) test(node Object, operator tampv1.Operator, negated bool) (*tampv1.Predicate, error) {
	c, err := t.column(node)
	if c == nil {
		return nil, err
	}
	p := &tampv1.Predicate{Operator: operator, Column: c.Name}
	for _, literal := range literalsOf(node) {
		p.Values = append(p.Values, c.literal(literal))
	}
	if c.value.Kind == predicate.Float {
		if p = withBothZeros(p); p == nil {
			return nil, nil
		}
	}
	if _, unfit := t.Bind(p); unfit != nil {
		return nil, nil //nolint:nilerr // The engine will judge it.
	}
	orNull := join(tampv1.Operator_OPERATOR_OR, p, &tampv1.Predicate{Operator: tampv1.Operator_OPERATOR_IS_NULL, Column: c.Name})
	switch operator {
	case tampv1.Operator_OPERATOR_NOT_EQUAL, tampv1.Operator_OPERATOR_NOT_IN:
		// In Iceberg a null passes these.
		return orNull, nil
	case tampv1.Operator_OPERATOR_LESS, tampv1.Operator_OPERATOR_LESS_OR_EQUAL, tampv1.Operator_OPERATOR_GREATER, tampv1.Operator_OPERATOR_GREATER_OR_EQUAL:
		// Iceberg's logic has two values. "x < 10" is false of a null and of a NaN, so "NOT (x < 10)" is true of both, unlike "x >= 10".
		if c.typ == "uuid" || negated && c.value.Kind == predicate.Float {
			return nil, nil
		} else if negated {
			return orNull, nil
		}
	default:
	}
	return p, nil
}

// withBothZeros widens a test of floats, or returns nil for every row. To Tamp's bounds -0.0 equals 0.0, and to Iceberg it is less.
// So a file that has only -0.0 passes "x != 0" and "x < 0" in an engine, and a plan must not leave it out.
func withBothZeros(p *tampv1.Predicate) *tampv1.Predicate {
	isZero := func(v *tampv1.Value) bool {
		number, err := strconv.ParseFloat(cmp.Or(v.GetDecimal(), v.GetText()), 32)
		return err == nil && number == 0
	}
	if !slices.ContainsFunc(p.Values, isZero) {
		return p
	}
	switch p.Operator {
	case tampv1.Operator_OPERATOR_LESS:
		p.Operator = tampv1.Operator_OPERATOR_LESS_OR_EQUAL
	case tampv1.Operator_OPERATOR_GREATER:
		p.Operator = tampv1.Operator_OPERATOR_GREATER_OR_EQUAL
	case tampv1.Operator_OPERATOR_NOT_EQUAL, tampv1.Operator_OPERATOR_NOT_IN:
		if p.Values = slices.DeleteFunc(p.Values, isZero); len(p.Values) == 0 {
			return nil
		}
	default:
	}
	return p
}

func (t translation) startsWith(node Object) (*tampv1.Predicate, error) {
	c, err := t.column(node)
	literals := literalsOf(node)
	if c == nil || c.typ != "string" || len(literals) != 1 {
		return nil, err
	}
	edge := func(operator tampv1.Operator, text string) *tampv1.Predicate {
		if text == "" {
			return nil
		}
		return &tampv1.Predicate{Operator: operator, Column: c.Name, Values: []*tampv1.Value{{Value: &tampv1.Value_Text{Text: text}}}}
	}
	prefix := c.literal(literals[0]).GetText()
	return join(tampv1.Operator_OPERATOR_AND, edge(tampv1.Operator_OPERATOR_GREATER_OR_EQUAL, prefix), edge(tampv1.Operator_OPERATOR_LESS, c.above(prefix))), nil
}

// first returns the first of an object's members that is there. The protocol has had several names for some.
func first(node Object, names ...string) any {
	for _, name := range names {
		if node[name] != nil {
			return node[name]
		}
	}
	return nil
}

// column returns nil for a test of a transform, or of a nested field.
func (t translation) column(node Object) (*boundedColumn, error) {
	term := node["term"]
	if reference, _ := first(node, "term", "left", "child").(Object); reference["type"] == "reference" {
		term = first(reference, "name", "term", "id")
	}
	name, named := term.(string)
	var found []string
	for _, c := range t.Columns {
		switch same := c.Name == name || !t.caseSensitive && strings.EqualFold(c.Name, name); {
		case named && same, term == json.Number(fmt.Sprint(c.ID)):
			found = append(found, c.Name)
		}
	}
	switch {
	case len(found) == 1:
		return t.bounded[found[0]], nil
	case found == nil && named && !strings.Contains(name, "."):
		return nil, fmt.Errorf("the filter names the column %.100q, which the table lacks", name)
	}
	return nil, nil
}

func literalsOf(node Object) []any {
	values := first(node, "values", "value", "right")
	if typed, _ := values.(Object); typed["values"] != nil {
		values = typed["values"]
	}
	if list, isList := values.([]any); isList || values == nil {
		return list
	}
	return []any{values}
}

// literal returns an empty value for one that it cannot read, which no column takes.
func (c *boundedColumn) literal(literal any) *tampv1.Value {
	if typed, _ := literal.(Object); typed["type"] == "literal" {
		literal = typed["value"]
	}
	switch literal := literal.(type) {
	case bool:
		return &tampv1.Value{Value: &tampv1.Value_Boolean{Boolean: literal}}
	case json.Number:
		return c.number(literal)
	case string:
		if c.typ != "binary" && c.typ != "fixed" {
			return &tampv1.Value{Value: &tampv1.Value_Text{Text: literal}}
		} else if decoded, err := hex.DecodeString(literal); err == nil {
			return &tampv1.Value{Value: &tampv1.Value_Binary{Binary: decoded}}
		}
	}
	return &tampv1.Value{}
}

// number takes a time to be in the unit that Iceberg stores, which is how pyiceberg sends some.
func (c *boundedColumn) number(literal json.Number) *tampv1.Value {
	n, err := literal.Int64()
	switch {
	case c.value.Kind == predicate.Exact, c.value.Kind == predicate.Float:
		return &tampv1.Value{Value: &tampv1.Value_Decimal{Decimal: literal.String()}}
	case err != nil, c.value.Kind == predicate.Date && n != int64(int32(n)):
		return &tampv1.Value{}
	case c.value.Kind == predicate.Date:
		return &tampv1.Value{Value: &tampv1.Value_Time{Time: &tampv1.Elapsed{Seconds: n * daySeconds}}}
	}
	seconds := floorDivide(n, 1e6)
	return &tampv1.Value{Value: &tampv1.Value_Time{Time: &tampv1.Elapsed{Seconds: seconds, Nanos: uint32(n-seconds*1e6) * 1000}}}
}
