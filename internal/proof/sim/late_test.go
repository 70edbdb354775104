package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// newCalmWorld has one shard on three members, slots to spare, and no faults or misdeeds.
func newCalmWorld(seed uint64) *world {
	w := newWorld(seed, nil)
	p := w.plan
	p.genesis.Members, p.genesis.Shards, p.genesis.Replicas = []*tampv1.Member{{Id: 1}, {Id: 2}, {Id: 3}}, 1, 3
	p.genesis.Settings.LeaseMs = 2400
	p.tables = []*tampv1.TableSpec{{Name: "t", Format: "rows", Policy: &tampv1.Policy{FanIn: 2, QuietMs: 1500}}}
	p.faults, p.faultsFor, p.calmFor, p.mischief, p.idleOperator = nil, 8*time.Second, 0, 1<<30, true
	p.curated, p.replacing, p.losingOutputs, p.failingPartition, p.archiving, p.cutting = false, false, false, false, false, true
	p.keyShape, p.writers, p.ingestGap, p.workers, p.slots = crowdedKeys, 3, 200*ms, 2, 10
	return w
}

// lateStart returns the first late start that some seeds show, when their history has no fault to excuse it.
func lateStart(t *testing.T, seeds uint64, trouble func(*world)) error {
	t.Helper()
	for seed := range seeds {
		w := newCalmWorld(seed)
		trouble(w)
		if w.play(); w.err != nil && !strings.Contains(w.err.Error(), "late job start") {
			t.Fatalf("seed %d: %v", seed, w.err)
		} else if w.err != nil {
			return fmt.Errorf("seed %d: %.300w", seed, w.err)
		}
	}
	return nil
}

func TestJobsStartWithinASecondBesideOneSlowDisk(t *testing.T) {
	t.Parallel()
	for _, strike := range []func(*world, *node) func(){(*world).slowDown, (*world).stall} {
		err := lateStart(t, 6, func(w *world) {
			w.after(3*time.Second, func() { w.after(4*time.Second, strike(w, w.leaderOf(w.groups[0]).node)) })
		})
		if err != nil {
			t.Error(err)
		}
	}
}

func TestJobsStartWithinASecondBesideAShardWhoseDiskHasStalled(t *testing.T) {
	t.Parallel()
	err := lateStart(t, 10, func(w *world) {
		p := w.plan
		p.genesis.Shards, p.genesis.Replicas, p.workers, p.slots, p.ingestGap = 3, 1, 1, 2, 300*ms
		for i := range 8 {
			p.tables = append(p.tables, &tampv1.TableSpec{Name: fmt.Sprint("more", i), Format: "rows", Policy: &tampv1.Policy{FanIn: 4, QuietMs: 1500}})
		}
		w.after(3*time.Second, func() {
			n := w.nodes[0]
			n.stalledUntil, n.diskFaults = w.now+4*time.Second, 1
			w.reviewOutage()
			w.endDiskFault(n, 4*time.Second+aftermath)
		})
	})
	if err != nil {
		t.Error(err)
	}
}

func TestJobsStartWithinASecondWhileEverySyncIsSlow(t *testing.T) {
	t.Parallel()
	known.Bug(t, lateStart(t, 20, func(w *world) {
		w.plan.syncTime, w.plan.genesis.Settings.LeaseMs = 700*ms, 10_000
		w.after(w.plan.faultsFor, func() { w.plan.syncTime = ms })
	}))
}

func TestJobsStartWithinASecondWhileALeaderIsPaused(t *testing.T) {
	t.Parallel()
	err := lateStart(t, 8, func(w *world) {
		w.plan.syncTime, w.plan.netDelay = 25*ms, 10*ms
		w.after(w.between(3*time.Second, 5*time.Second), func() { w.after(2*time.Second, w.pause(w.leaderOf(w.groups[0]).node)) })
	})
	if err != nil {
		t.Error(err)
	}
}

// The leader's machine runs for a moment in every 280 ms, which is just often enough to keep its term.
func TestJobsStartWithinASecondBesideOneStarvedMember(t *testing.T) {
	t.Parallel()
	err := lateStart(t, 300, func(w *world) {
		w.after(3*time.Second, func() {
			n := w.leaderOf(w.groups[0]).node
			for at := time.Duration(0); at < 4*time.Second; at += 280 * ms {
				w.after(at, func() { w.after(277*ms, w.pause(n)) })
			}
		})
	})
	if err != nil {
		t.Error(err)
	}
}
