package predicate

import (
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Passes reports whether a value that is not null passes the test of a column.
func Passes(test *tampv1.Condition, value []byte) bool { return edgesUpTo(test, value)%2 == 1 }

func edgesUpTo[V string | []byte](test *tampv1.Condition, value V) int {
	low, high := 0, len(test.GetEdges())
	for low < high {
		if middle := (low + high) / 2; string(test.Edges[middle]) <= string(value) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

func partsOf(c *tampv1.Condition) (parts []*tampv1.Condition, all bool) {
	if len(c.GetAll()) > 0 {
		return c.GetAll(), true
	}
	return c.GetAny(), false
}

// Tests returns the parts of a condition that test a column, in order.
func Tests(c *tampv1.Condition) (tests []*tampv1.Condition) {
	parts, _ := partsOf(c)
	if len(parts) == 0 {
		return []*tampv1.Condition{c}
	}
	for _, part := range parts {
		tests = append(tests, Tests(part)...)
	}
	return tests
}

// Mark sets chosen to whether each of some rows meets a condition. markTest does the same for the test of one column.
func Mark(c *tampv1.Condition, chosen []bool, markTest func(test *tampv1.Condition, passed []bool)) {
	parts, all := partsOf(c)
	if len(parts) == 0 {
		markTest(c, chosen)
		return
	}
	Mark(parts[0], chosen, markTest)
	other := make([]bool, len(chosen))
	for _, part := range parts[1:] {
		Mark(part, other, markTest)
		for row, passed := range other {
			if passed != all {
				chosen[row] = passed
			}
		}
	}
}
