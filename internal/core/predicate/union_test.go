package predicate

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAUnionIsOneTestThatPassesWhatAnyPartDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var parts []*tampv1.Condition
		for _, edges := range rapid.SliceOfN(rapid.SliceOfN(rapid.ByteRange(0, 9), 0, 5), 1, 4).Draw(t, "edges") {
			part := &tampv1.Condition{Column: "c"}
			for _, edge := range slices.Sorted(slices.Values(edges)) {
				part.Edges = append(part.Edges, []byte{edge}[:min(edge, 1)])
			}
			parts = append(parts, part)
		}
		tests := Tests(Union(parts))
		for n := range byte(11) {
			value := []byte{n}[:min(n, 1)]
			if want := slices.ContainsFunc(parts, func(part *tampv1.Condition) bool { return Passes(part, value) }); len(tests) != 1 || Passes(tests[0], value) != want {
				t.Fatalf("%v should give %v for %v", tests, want, value)
			}
		}
	})
}
