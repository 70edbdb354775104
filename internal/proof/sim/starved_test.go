package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/known"
)

// starve has a node pause and run in turn, each for up to some time, until the seventh second.
func starve(w *world, n *node, pause, run time.Duration) {
	if w.now < 7*time.Second {
		resume := w.pause(n)
		w.after(w.between(0, pause), func() {
			resume()
			w.after(w.between(0, run), func() { starve(w, n, pause, run) })
		})
	}
}

// Every member runs for about half of the time, in uneven bursts, and none fails. An election gains nothing, and results wait it out.
func TestMembersThatAreAllStarvedDoNotDeposeEachOther(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		w := newCalmWorld(seed)
		w.plan.genesis.Settings.LeaseMs = 10_000
		var before int
		w.after(2*time.Second, func() {
			before = len(w.groups[0].leaders)
			for _, n := range w.nodes {
				starve(w, n, time.Second, 800*ms)
			}
		})
		w.start()
		w.runUntil(8 * time.Second)
		w.stopRoutines()
		if w.err != nil {
			t.Fatalf("seed %d: %v", seed, w.err)
		}
		// The first pause cannot be told from a failure.
		if elections := len(w.groups[0].leaders) - before; elections > 1 {
			t.Errorf("seed %d: %d leaders were elected in 6 s", seed, elections)
		}
	}
}

// A result needs turns of its door, its leader and a follower, one after another. No pause here is as long as a second.
func TestKnownBugStarvedMembersDelayAResult(t *testing.T) {
	t.Parallel()
	var wrong error
	for seed := uint64(0); seed < 200 && wrong == nil; seed++ {
		w := newCalmWorld(seed)
		w.plan.genesis.Settings.LeaseMs = 10_000
		w.after(2*time.Second, func() {
			for _, n := range w.nodes {
				starve(w, n, time.Second, ms)
			}
		})
		w.start()
		w.runUntil(10 * time.Second)
		if w.stopRoutines(); w.err != nil {
			t.Fatalf("seed %d: %v", seed, w.err)
		}
		for _, e := range w.events {
			if took := time.Duration(e.GetReceivedNs() - e.GetSentNs()); e.GetExchange().GetCall().GetCommit().GetInputsHash() != 0 && took > 3*time.Second {
				wrong = fmt.Errorf("seed %d: a job's commit took %v", seed, took)
			}
		}
	}
	known.Bug(t, wrong)
}
