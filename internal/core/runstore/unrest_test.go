package runstore

import "testing"

func FuzzUnrestSurvivesPacking(f *testing.F) {
	for _, u := range []Unrest{AtRest, AnyUnrest, {1, Never, -3, 4, 5, 6}} {
		f.Add(u.SmallMs, u.FullMs, u.TombstoneMs, u.FullBytes, u.TidyAbove, uint64(u.Forcible))
	}
	f.Fuzz(func(t *testing.T, smallMs, fullMs, tombstoneMs int64, fullBytes, tidyAbove, forcible uint64) {
		want := Unrest{smallMs, fullMs, tombstoneMs, fullBytes, tidyAbove, Position(forcible)}
		r := NewReader(string(AppendUnrest(nil, want)) + "next")
		if got := r.Unrest(); got != want || r.Rest() != "next" {
			t.Fatalf("%+v came back as %+v, before %q", want, got, r.Rest())
		}
	})
}
