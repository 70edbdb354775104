package replica_test

import (
	"testing"
	"time"
)

// starve lets a member run for only a moment in every 200 ms, for some time from now.
func (w *world) starve(n *node, d time.Duration) {
	for at := time.Duration(0); at < d; at += 200 * ms {
		w.after(at, func() { n.pausedUntil = w.now + 190*ms })
	}
}

func TestAStarvedLeaderHandsOverOnlyToAPunctualMember(t *testing.T) {
	for name, c := range map[string]struct {
		trouble func(w *world)
		terms   uint64
	}{
		"one pause": {func(w *world) { w.leader().pausedUntil = w.now + 250*ms }, 0},
		"starved":   {func(w *world) { w.starve(w.leader(), 10*time.Second) }, 1},
		"all starved": {func(w *world) {
			for _, n := range w.nodes {
				w.starve(n, 10*time.Second)
			}
		}, 0},
		"starved wherever it leads": {func(w *world) {
			for at := time.Duration(0); at < 10*time.Second; at += 200 * ms {
				w.after(at, func() {
					if n := w.leader(); n != nil {
						w.starve(n, 200*ms)
					}
				})
			}
		}, 2},
	} {
		w := running(t, 1, 3)
		w.run(3 * time.Second)
		before := w.leader().replica.Status().Term
		c.trouble(w)
		w.run(11 * time.Second)
		if terms := w.leader().replica.Status().Term - before; terms != c.terms {
			t.Errorf("%s: the leader changed %d times, want %d", name, terms, c.terms)
		}
	}
}
