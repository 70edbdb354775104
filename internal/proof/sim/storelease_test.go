package sim

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/outbox"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// restoreBesideACutOffCluster keeps the first history running, with no way to the store.
func restoreBesideACutOffCluster(seed uint64, trace io.Writer) *world {
	w := newWorld(seed, trace)
	w.planDisasters()
	p := w.plan
	p.genesis.Settings.StoreLeaseMs, p.genesis.Settings.ShipEveryMs = nil, 5000
	p.faults, p.faultsFor, p.mischief = nil, 10*time.Second, 1000
	struck := false
	p.disasters = []disaster{{"a restore beside a cluster that is cut off", func(s *story, first *world) bool {
		if struck || !s.hasChain(first.store) {
			return false
		}
		struck = true
		first.judge()
		first.weather.active = append(first.weather.active, raise(&first.cutOffs))
		first.after(time.Second, func() { s.restoring = first.restore(first.store, &tampv1.CheckRestoreRequest{From: "latest"}, s.join) })
		return true
	}}}
	return w
}

func TestNoHistoryAnswersAfterItsSuccessorHas(t *testing.T) {
	t.Parallel()
	summary := runSeeds(t, "1-24", func(seed uint64, trace io.Writer) Result {
		return restoreBesideACutOffCluster(seed, trace).result(seed, t.Name())
	})
	if summary != nil {
		demandStates(t, summary, []string{"checked: answers of a successor", "a worker looks for coordinators that are cut off", "a member borrows another's look"})
	}
}

// The planted bug: both clocks of the first history's leases stand still once it is cut off.
func TestAStoreLeaseThatNeverEndsIsCaught(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := restoreBesideACutOffCluster(seed+1, nil)
		var plant func()
		plant = func() {
			if w.cutOffs == 0 {
				w.after(ms, plant)
				return
			}
			for _, n := range w.nodes {
				stopped := n.server.lookout.Clock()
				n.server.lookout.Clock = func() outbox.Instant { return stopped }
			}
		}
		w.after(ms, plant)
		if w.play(); w.err == nil || !strings.Contains(w.err.Error(), "Store lease:") {
			t.Errorf("seed %d had a lease that never ends, and got: %v", seed+1, w.err)
		}
	}
}
