package parquet

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/core/predicate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A matcher marks the rows that meet a condition.
type matcher struct {
	condition *tampv1.Condition
	// leaves are the tested columns that the schema has, each once. One that it lacks is null in every row.
	leaves []*node
}

func newMatcher(condition *tampv1.Condition, s *schema) (*matcher, error) {
	m := &matcher{condition: condition}
	for _, test := range predicate.Tests(condition) {
		switch leaf := s.column(test.GetColumn()); {
		case leaf == nil, leaf.kind.Logical == "NULL":
		case leaf.comparedType() != predicate.TypeOf(test):
			return nil, fmt.Errorf("column %q is %s, which is not the type that the predicate is for", leaf.Name, s.typeName(leaf.Name))
		case !slices.Contains(m.leaves, leaf):
			m.leaves = append(m.leaves, leaf)
		}
	}
	return m, nil
}

// mark sets chosen for some rows. values has their items of each of m.leaves.
func (m *matcher) mark(chosen []bool, values []column.Vector) {
	predicate.Mark(m.condition, chosen, func(test *tampv1.Condition, passed []bool) {
		if i := slices.IndexFunc(m.leaves, func(leaf *node) bool { return leaf.Name == test.GetColumn() }); i >= 0 {
			markPassing(test, m.leaves[i], &values[i], passed)
		} else {
			column.Fill(passed, test.GetNull())
		}
	})
}

// markPassing judges a stretch of equal values once.
func markPassing(test *tampv1.Condition, leaf *node, v *column.Vector, passed []bool) {
	var value []byte
	form := leaf.valueForm()
	for row, number := range v.Numbers {
		if row > 0 && number == v.Numbers[row-1] {
			passed[row] = passed[row-1]
			continue
		}
		value = form.ofNumber(value[:0], number)
		passed[row] = predicate.Passes(test, value)
	}
	for row, text := range v.Texts {
		if row > 0 && text == v.Texts[row-1] {
			passed[row] = passed[row-1]
			continue
		}
		passed[row] = predicate.Passes(test, form.ofText(&value, text.Data))
	}
	for row, level := range v.Definitions {
		if level < leaf.maxDefinition {
			passed[row] = test.GetNull()
		}
	}
}

// valueType is zero for a column that has no bounds, and that no predicate can test.
func (n *node) valueType() predicate.Type {
	if !n.isLeaf() || n.repetition() == footer.Repeated {
		return predicate.Type{}
	}
	return (&columns.Field{Type: n.kind}).ValueType()
}

// comparedType is valueType, but also for half floats, which a file may have of a column that has been widened.
func (n *node) comparedType() predicate.Type {
	if n.kind.FloatBits() == 16 && n.repetition() != footer.Repeated {
		return predicate.Type{Kind: predicate.Float}
	}
	return n.valueType()
}

// A valueForm puts a leaf's values in the form that predicates and bounds have.
type valueForm struct {
	leaf       *column.Leaf
	kind       predicate.Kind
	isUnsigned bool
}

func (n *node) valueForm() valueForm {
	return valueForm{&n.stored, n.comparedType().Kind, n.unsigned()}
}

func (f valueForm) ofNumber(to []byte, number uint64) []byte {
	switch {
	case f.kind == predicate.Float:
		return predicate.AppendFloat(to, f.leaf.Float(number))
	case !f.isUnsigned:
		return predicate.AppendInt(to, int64(number))
	case f.leaf.Type == footer.Int32:
		return predicate.AppendUint(to, uint64(uint32(number)))
	}
	return predicate.AppendUint(to, number)
}

// ofText returns the text itself, or reuses space.
func (f valueForm) ofText(space *[]byte, text []byte) []byte {
	switch {
	case f.kind == predicate.Exact:
		*space = predicate.AppendWide((*space)[:0], text)
	case f.kind == predicate.Float && len(text) == 2:
		*space = predicate.AppendFloat((*space)[:0], halfFloat(binary.LittleEndian.Uint16(text)))
	case f.kind == predicate.Timestamp && len(text) > 0:
		at := timeOfInt96(text)
		nanos := big.NewInt(at.Unix())
		*space = predicate.AppendBig((*space)[:0], nanos.Add(nanos.Mul(nanos, big.NewInt(1e9)), big.NewInt(int64(at.Nanosecond()))))
	default:
		return text
	}
	return *space
}
