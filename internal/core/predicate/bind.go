package predicate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The limits of a predicate.
const (
	MaxBytes = 256 << 10
	MaxParts = 1000
	MaxDepth = 32
)

var errTooDeep = fmt.Errorf("the predicate is nested more than %d deep", MaxDepth)

// A Column is what a table's schema says of one.
type Column struct {
	Type
	// TypeName is for messages.
	TypeName string
	// IsSingle is set for floats of 32 bits, and IsUUID for bytes that are written as one.
	IsSingle, IsUUID bool
	// IsBinary is set for bytes that are not known to be text. Width is their length, if that is fixed.
	IsBinary bool
	Width    int
	// Categories are all of the column's values, in their own order, if it has one. With HidesOrder, they are not known.
	Categories [][]byte
	HidesOrder bool
	// IsMarked is set if the stored values stand for others, as the numbers of periods do.
	IsMarked bool
	// Zone is a timestamp's, if it has one.
	Zone string
	// These are as in a condition.
	IsPartition, IsWindow bool
	KeyLayout             string
}

// Bind checks a predicate, and returns its condition. The error of find is the cause of a refusal.
func Bind(p *tampv1.Predicate, find func(name string) (Column, error)) (*tampv1.Condition, error) {
	if size := p.SizeVT(); size > MaxBytes {
		return nil, fmt.Errorf("the predicate takes %d bytes, and the limit is %d", size, MaxBytes)
	}
	return (&binder{find: find}).bind(p, 1)
}

type binder struct {
	find  func(string) (Column, error)
	parts int
}

func (b *binder) bind(p *tampv1.Predicate, depth int) (*tampv1.Condition, error) {
	b.parts++
	switch operator := p.GetOperator(); {
	case depth > MaxDepth:
		return nil, errTooDeep
	case b.parts > MaxParts:
		return nil, fmt.Errorf("the predicate has over %d parts; use IN for a list of values", MaxParts)
	case spellings[operator] == "":
		return nil, errors.New("a part of the predicate has no operator")
	case !joins(operator):
		return b.bindTest(p)
	case len(p.GetOperands()) == 0 || p.GetColumn() != "" || len(p.GetValues()) > 0:
		return nil, fmt.Errorf("%s takes one or more operands, and no column or value", spellings[operator])
	}
	parts := make([]*tampv1.Condition, len(p.GetOperands()))
	for i, operand := range p.GetOperands() {
		var err error
		if parts[i], err = b.bind(operand, depth+1); err != nil {
			return nil, err
		}
	}
	if p.GetOperator() == tampv1.Operator_OPERATOR_AND {
		return &tampv1.Condition{All: parts}, nil
	}
	return &tampv1.Condition{Any: parts}, nil
}

func checkOperands(p *tampv1.Predicate) error {
	wanted, ok := "one value", len(p.GetValues()) == 1
	if testsNull(p.GetOperator()) {
		wanted, ok = "no value", len(p.GetValues()) == 0
	} else if takesList(p.GetOperator()) {
		wanted, ok = "one or more values", len(p.GetValues()) > 0
	}
	if !ok || len(p.GetOperands()) > 0 {
		return fmt.Errorf("%s takes a column and %s", spellings[p.GetOperator()], wanted)
	}
	return nil
}

func (b *binder) bindTest(p *tampv1.Predicate) (*tampv1.Condition, error) {
	if err := checkOperands(p); err != nil {
		return nil, err
	}
	column, err := b.find(p.GetColumn())
	if err != nil {
		return nil, err
	}
	spans := make([]span, len(p.GetValues()))
	for i, value := range p.GetValues() {
		if spans[i], err = column.spanOf(value); err == nil && column.Kind == Bytes {
			err = column.checkMeaning(p.GetOperator(), spans[i].from)
		}
		if err != nil {
			return nil, fmt.Errorf("column %q is %s, and cannot be compared with %.80s: %w", p.GetColumn(), column.TypeName, formatValue(value), err)
		}
	}
	return &tampv1.Condition{
		Column: p.GetColumn(), Kind: uint32(column.Kind), Scale: uint32(column.Scale),
		Edges: edgesOf(p.GetOperator(), spans), Null: p.GetOperator() == tampv1.Operator_OPERATOR_IS_NULL,
		IsPartition: column.IsPartition, IsWindow: column.IsWindow, KeyLayout: column.KeyLayout,
	}, nil
}

// A span has the values of a column that equal a literal: from one edge, up to another. They are the same if there is none.
type span struct{ from, upTo []byte }

func edgesOf(operator tampv1.Operator, spans []span) (edges [][]byte) {
	switch operator {
	case tampv1.Operator_OPERATOR_IS_NULL:
	case tampv1.Operator_OPERATOR_GREATER_OR_EQUAL:
		edges = [][]byte{spans[0].from}
	case tampv1.Operator_OPERATOR_GREATER:
		edges = [][]byte{spans[0].upTo}
	case tampv1.Operator_OPERATOR_EQUAL, tampv1.Operator_OPERATOR_IN:
		spans = slices.DeleteFunc(spans, func(s span) bool { return bytes.Equal(s.from, s.upTo) })
		slices.SortFunc(spans, func(a, b span) int { return bytes.Compare(a.from, b.from) })
		for _, s := range spans {
			if last := len(edges) - 1; last >= 0 && bytes.Compare(s.from, edges[last]) <= 0 {
				edges[last] = s.upTo
			} else {
				edges = append(edges, s.from, s.upTo)
			}
		}
	default:
		// The empty edge is at or below every value, so it turns each answer over.
		if edges = edgesOf(opposite(operator), spans); len(edges) > 0 && len(edges[0]) == 0 {
			return edges[1:]
		}
		return append([][]byte{{}}, edges...)
	}
	return edges
}
