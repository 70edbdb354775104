package sim

import (
	"io"
	"testing"
)

// The tables are so small in their limits that most merges are sliced when a disaster comes.
func TestSlicesInDisasters(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, "1-16", func(seed uint64, trace io.Writer) Result {
		w := newWorld(seed, trace)
		w.planDisasters()
		w.plan.cutting, w.plan.slicing, w.plan.keyShape = true, true, keyShape{keys: 200, span: 200, maxRows: 12}
		for _, table := range w.plan.tables {
			table.Policy.FanIn, table.Policy.TargetFileBytes, table.Policy.FullRunBytes = 3, 4*rowBytes, 8*rowBytes
		}
		return w.result(seed, t.Name())
	})
	if summary != nil {
		demandStates(t, summary, []string{"slice attempted", "slice divided"})
	}
}
