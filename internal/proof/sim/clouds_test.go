package sim

import (
	"testing"
	"time"
)

// recreateInTurn recreates nodes. Each must have rejoined before the next stops.
func recreateInTurn(t *testing.T, w *world, nodes func() []*node) {
	t.Helper()
	const gap = 2500 * ms
	var next func(left []*node)
	next = func(left []*node) {
		if len(left) == 0 {
			w.reach("every pod recreated")
			return
		}
		n := left[0]
		w.stopCleanly(n, func() {
			w.takeDown(n, true)()
		})
		w.after(gap, func() {
			if h := n.server.hosts[0]; h.status.Leader == 0 {
				w.fail("%v has not rejoined: %s", h, h.status.Recovery)
			}
			next(left[1:])
		})
	}
	w.after(time.Second, func() { next(nodes()) })
	w.start()
	w.runUntil(2*time.Second + 6*gap)
	w.stopRoutines()
	if w.err != nil || w.reached["every pod recreated"] == 0 || w.reached["cold start"] > 0 {
		t.Errorf("%d cold starts: %v", w.reached["cold start"], w.err)
	}
}

func TestTwoOfThreeGoOnWhileTheirPodsAreRecreated(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := newCalmWorld(seed)
		w.plan.faultsFor = 20 * time.Second
		recreateInTurn(t, w, func() []*node {
			w.crash(w.nodes[2], true)
			return []*node{w.nodes[0], w.nodes[1], w.nodes[0], w.nodes[1]}
		})
	}
}

func TestRecreatingEveryPodInTurnIsNoColdStart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := newCalmWorld(seed)
		w.plan.faultsFor = 20 * time.Second
		recreateInTurn(t, w, func() []*node {
			leader := w.leaderOf(w.groups[0]).node.id - 1
			round := []*node{w.nodes[(leader+1)%3], w.nodes[(leader+2)%3], w.nodes[leader]}
			return append(round, round...)
		})
	}
}
