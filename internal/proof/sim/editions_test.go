package sim

import (
	"io"
	"testing"
)

func TestLoadsKeepTheirFilesAndManifestsAreCollected(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, "1-60", func(seed uint64, trace io.Writer) Result {
		w := newWorld(seed, trace)
		if seed%3 != 0 {
			w.planDisasters()
		}
		w.publishTables()
		return w.result(seed, t.Name())
	})
	if summary != nil {
		demandStates(t, summary, []string{
			"checked: loads", "checked: loads of a history that has ended", "table dropped", "takeover adopts the head", "restored", "store moved", "a clone deletes",
			"checked: guarded commits", "checked: guarded conflicts",
		})
	}
}
