package sim

import (
	"testing"
	"time"
)

// Every member runs for about half of the time, in uneven bursts, and none fails. An election gains nothing, and results wait it out.
func TestMembersThatAreAllStarvedDoNotDeposeEachOther(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		w := newCalmWorld(seed)
		w.plan.genesis.Settings.LeaseMs = 10_000
		var before int
		var starve func(n *node)
		starve = func(n *node) {
			if w.now < 7*time.Second {
				resume := w.pause(n)
				w.after(w.between(0, time.Second), func() {
					resume()
					w.after(w.between(0, 800*ms), func() { starve(n) })
				})
			}
		}
		w.after(2*time.Second, func() {
			before = len(w.groups[0].leaders)
			for _, n := range w.nodes {
				starve(n)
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
