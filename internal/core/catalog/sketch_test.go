package catalog

import "testing"

func TestASketchSaysWhenItHasLeftRunsOut(t *testing.T) {
	c := newBackedUp()
	c.do(c.beginIngest(300))
	for _, runs := range []int{1, 299, 300, 301} {
		if s := c.Reader().Table("t").JobImage().sketch(nil, runs); s.GetPartial() != (runs < 300) || s.GetCells()[0].GetDepth() != uint64(min(runs, 300)) {
			t.Errorf("one of %d runs has %d, and being partial is %t", runs, s.GetCells()[0].GetDepth(), s.GetPartial())
		}
	}
}
