package sim

import (
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An entry that was already waiting at a cut once reached its limit before the leader resigned.
func TestStalledDisksAreReportedAsThrottlingAndACutIsNot(t *testing.T) {
	throttles := func(seed uint64, strike func(*world)) (why string) {
		w := newWorld(seed, nil)
		p := w.plan
		p.genesis.Members, p.genesis.Shards, p.genesis.Replicas = []*tampv1.Member{{Id: 1}, {Id: 2}, {Id: 3}}, 1, 3
		p.faults, p.ingestGap, p.syncTime = nil, 10*ms, 120*ms
		w.start()
		defer w.stopRoutines()
		w.runUntil(w.between(3*time.Second, 4*time.Second))
		leader := w.leaderOf(w.groups[0])
		// The store sometimes keeps a look waiting for longer than the lease. The leader then logs nothing that a disk could hold up.
		for w.err == nil && leader.shard.LacksStoreLease() {
			w.runUntil(w.now + 5*ms)
		}
		strike(w)
		for end := w.now + time.Second; w.err == nil && why == "" && w.now < end; w.runUntil(w.now + 5*ms) {
			why = leader.shard.Status().GetThrottled()
		}
		if w.err != nil {
			t.Fatalf("seed %d: %v", seed, w.err)
		}
		return why
	}
	cut := func(w *world) { w.cut(func(_, _ uint64) bool { return true }) }
	stall := func(w *world) {
		for _, n := range w.nodes {
			n.stalledUntil = w.now + time.Second
		}
	}
	for seed := range uint64(40) {
		if afterCut, afterStall := throttles(seed, cut), throttles(seed, stall); afterCut != "" || afterStall == "" {
			t.Errorf("seed %d: the leader says %q after a cut, and %q in a stall", seed, afterCut, afterStall)
		}
	}
}
