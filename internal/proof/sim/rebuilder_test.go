package sim

import (
	"io"
	"strings"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// rebuildingAs has workers lose their outputs, and an operator rebuild those, under the seed's faults.
func rebuildingAs(how tampv1.Rebuild, test string) func(uint64, io.Writer) Result {
	return func(seed uint64, trace io.Writer) Result {
		w := newWorld(seed, trace)
		w.plan.losingOutputs, w.plan.rebuilding = true, how
		return w.result(seed, test)
	}
}

func TestRebuilds(t *testing.T) {
	t.Parallel()
	if summary := runSeeds(t, "1-60", rebuildingAs(tampv1.Rebuild_REBUILD_EXACT, t.Name())); summary != nil {
		demandStates(t, summary, []string{"missing output rebuilt", "wrong rebuild refused"})
	}
}

// moveToALaggingCopy leaves the store, once, for a copy that lacks many objects.
func moveToALaggingCopy(s *story, w *world) bool {
	if s.now < s.plan.faultsFor/4 || len(s.stores) > 1 || w.task.underWay() {
		return false
	}
	to := s.otherStore(w.store)
	w.store.startMirror(&mirror{to: to, missOneIn: 4})
	w.store.mirror = nil
	s.after(3*time.Second, raise(&w.store.outages)) // Nothing is given up that a store in reach has.
	w.move(to, &tampv1.ConfigureRequest{OldStoreGone: true, AllowMissing: true})
	return true
}

// Copies of the bucket lack objects, and a recovery gives those up.
func TestRebuildsInDisasters(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, "1-100", func(seed uint64, trace io.Writer) Result {
		w := newWorld(seed, trace)
		w.planDisasters()
		w.plan.rebuilding = tampv1.Rebuild_REBUILD_EXACT
		if seed%2 == 0 {
			w.plan.disasters = []disaster{{"a move to a lagging copy", moveToALaggingCopy}}
			for _, table := range w.plan.tables {
				table.Policy.FanIn = 2
			}
		}
		return w.result(seed, t.Name())
	})
	if summary != nil {
		demandStates(t, summary, []string{"files given up", "missing output rebuilt"})
	}
}

// The planted bug is a rebuild that skips the catalog's comparison, and so commits the results that lack an ancestor.
func TestARebuildThatIsNotComparedIsCaught(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 20; seed++ {
		err := rebuildingAs(tampv1.Rebuild_REBUILD_INEXACT, t.Name())(seed, nil).Err
		if err != nil && strings.Contains(err.Error(), "bad result committed") && strings.Contains(err.Error(), "wrong rows") {
			return
		}
	}
	t.Fatal("no seed noticed the lost rows")
}
