package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const lossBound = 10 * time.Second

// Every disk could go at any moment, so the head must always have each row that was acknowledged 10 s before.
// The chores run at their real speed here, with the default settings, while single members fail.
func TestLosingEveryDiskLosesAtMostTenSeconds(t *testing.T) {
	t.Parallel()
	var longest time.Duration
	for seed := range uint64(16) {
		w := newRealTimeWorld(seed)
		// Shard 0 also writes a link at every beat, which would hide a late one.
		for table := w.plan.tables[0]; rules.ShardOf(table.GetName(), 2) != uint32(seed/8); {
			table.Name += "t"
		}
		w.start()
		w.strikeLeaders()
		shipped := map[uint64]bool{}
		for ; w.err == nil && w.now < 40*time.Second; w.runUntil(w.now + 100*ms) {
			for _, head := range w.store.heads {
				if head != nil {
					for value := range w.rowsOf(w.stateAt(head).live) {
						shipped[value] = true
					}
				}
			}
			for _, value := range slices.Sorted(maps.Keys(w.owed)) {
				if row := w.owed[value]; !shipped[value] {
					if longest = max(longest, w.now-row.at); w.now-row.at > lossBound {
						w.fail("%s was acknowledged at %v, and is in no head", row.upload, row.at)
					}
				}
			}
		}
		if w.stopRoutines(); w.err != nil {
			t.Errorf("seed %d: %v", seed, w.err)
		}
	}
	if longest < 4*time.Second {
		t.Errorf("no row waited longer than %v, so links do not come at their real pace", longest)
	}
	t.Log("the longest wait:", longest)
}

func TestStatusShowsWithinTenSecondsThatTheStoreIsOutOfReach(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := newRealTimeWorld(seed)
		w.plan.genesis.Shards = 1
		w.start()
		w.runUntil(w.between(3*time.Second, 9*time.Second))
		w.cutOffs, w.weather.healed = 1, true
		before := len(w.owed)
		w.runUntil(w.now + lossBound)
		status := w.leaderOf(w.groups[0]).shard.Status().GetChain()
		if w.stopRoutines(); w.err != nil || len(w.owed) == before || status.GetUnsettledMs() < 9000 || status.GetUnsettledBytes() == 0 || status.GetTrouble() == "" {
			t.Errorf("seed %d: %d rows were acknowledged meanwhile, status is %v, and the error %v", seed, len(w.owed)-before, status, w.err)
		}
	}
}

// A worker keeps the store lease alive, and leaders keep failing. No restart or change of leader may put the bound off.
func TestNoRowIsAcknowledgedTwoLeasesAfterSavingHasStopped(t *testing.T) {
	t.Parallel()
	const lease, cutAt = 10 * time.Second, 4 * time.Second
	for seed := range uint64(6) {
		w := newRealTimeWorld(seed)
		w.plan.genesis.Shards, w.plan.workersLook, w.plan.genesis.Settings.StoreLeaseMs = 1, true, new(uint64(lease.Milliseconds()))
		w.start()
		w.runUntil(cutAt)
		w.cutOffs, w.weather.healed = 1, true
		w.strikeLeaders()
		w.runUntil(cutAt + 5*lease)
		var last time.Duration
		for _, row := range w.owed {
			last = max(last, row.at)
		}
		// An answer may be held up by a fault, and time without a leader is not in the log.
		if w.stopRoutines(); w.err != nil || last <= cutAt || last > cutAt+2*lease+5*time.Second {
			t.Errorf("seed %d: the last row was acknowledged %v after the cut; error %v", seed, last-cutAt, w.err)
		}
	}
}

func newRealTimeWorld(seed uint64) *world {
	w := newCalmWorld(seed)
	p := w.plan
	w.followsRows, p.choreSpeed, p.faultsFor, p.writers, p.ingestGap, p.slots = true, 1, time.Hour, 1, 500*ms, 2
	p.genesis.Shards, p.tables[0].MergeRule = 2, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY
	p.genesis.Settings.ShipEveryMs = 0
	return w
}

// strikeLeaders keeps crashing, rebooting, pausing or isolating one leader at a time.
func (w *world) strikeLeaders() {
	w.after(w.between(3*time.Second, 8*time.Second), func() {
		w.strikeLeaders()
		if h := w.leaderOf(pick(w, w.groups...)); h != nil {
			kinds := slices.Concat(only("process crash"), only("reboot"), only("pause"), only("isolation"))
			if end := pick(w, slices.DeleteFunc(kinds, func(k faultKind) bool { return k.name == "paused client" })...).inject(w, h.node); end != nil {
				w.after(w.between(0, 2*time.Second), end)
			}
		}
	})
}
