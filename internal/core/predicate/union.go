package predicate

import (
	"bytes"
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Union returns a condition for rows that meet any of one or more. Tests of the same column become one.
func Union(conditions []*tampv1.Condition) *tampv1.Condition {
	var parts []*tampv1.Condition
	for rest := slices.Clone(conditions); len(rest) > 0; rest = rest[1:] {
		c := rest[0]
		sameColumn := func(other *tampv1.Condition) bool {
			return isTest(other) && other.Column == c.Column && TypeOf(other) == TypeOf(c)
		}
		switch i := slices.IndexFunc(parts, sameColumn); {
		case len(c.GetAny()) > 0:
			rest = append(rest, c.GetAny()...)
		case isTest(c) && i >= 0:
			parts[i] = eitherTest(parts[i], c)
		default:
			parts = append(parts, c)
		}
	}
	return &tampv1.Condition{Any: parts}
}

func isTest(c *tampv1.Condition) bool { return len(c.GetAll())+len(c.GetAny()) == 0 }

func eitherTest(a, b *tampv1.Condition) *tampv1.Condition {
	either := &tampv1.Condition{Column: a.Column, Kind: a.Kind, Scale: a.Scale, Null: a.Null || b.Null}
	for i, j := 0, 0; i < len(a.Edges) || j < len(b.Edges); {
		var edge []byte
		if j == len(b.Edges) || i < len(a.Edges) && bytes.Compare(a.Edges[i], b.Edges[j]) < 0 {
			edge = a.Edges[i]
		} else {
			edge = b.Edges[j]
		}
		for i < len(a.Edges) && bytes.Equal(a.Edges[i], edge) {
			i++
		}
		for j < len(b.Edges) && bytes.Equal(b.Edges[j], edge) {
			j++
		}
		if (i|j)%2 != len(either.Edges)%2 {
			either.Edges = append(either.Edges, edge)
		}
	}
	return either
}
