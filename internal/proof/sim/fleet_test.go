package sim

import (
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Every file is sound, so none may ever be quarantined. No merge is large enough for parts unless it is narrowed.
func TestAnUnevenFleet(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, reaches string
		fleet         fleet
	}{
		{"small workers beside a large one", "job refused for room", fleet{firstMemory: 1 << 30, otherMemory: 20}},
		{"only small workers", "checked: parts of merges", fleet{firstMemory: 30, otherMemory: 15}},
		{"preempted workers", "checked: parts of merges", fleet{rowTime: 25 * ms, life: 700 * ms}},
		{"killed workers", "job attempted again", fleet{rowTime: 10 * ms, life: 300 * ms, killed: true}},
		{"a slow worker", "straggler makes way", fleet{slowdown: 3 * time.Second}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			reached := 0
			for seed := range uint64(8) {
				w := newCalmWorld(seed)
				p := w.plan
				p.fleet, p.faultsFor, p.writers, p.workers, p.slots, p.ingestGap = test.fleet, 40*time.Second, 1, 3, 3, 1500*ms
				p.genesis.Settings.LeaseMs, p.keyShape = 900, keyShape{keys: 1000, span: 1000, maxRows: 12}
				p.tables[0].Policy = &tampv1.Policy{FanIn: pick[uint32](w, 2, 4), QuietMs: 5000}
				if seed%2 == 1 {
					p.faults, p.faultGap = only("process crash"), 10*time.Second
				}
				w.forbidQuarantine()
				if w.play(); w.err != nil {
					t.Errorf("seed %d: %.600v", seed, w.err)
				}
				reached += w.reached[test.reaches]
			}
			if reached == 0 {
				t.Errorf("no seed reached %q", test.reaches)
			}
		})
	}
}

func (w *world) forbidQuarantine() {
	w.after(100*ms, func() {
		if h := w.leaderOf(w.groups[0]); h != nil && h.shard.Status().GetQuarantinedRuns() > 0 {
			w.fail("a sound run is quarantined")
		}
		w.forbidQuarantine()
	})
}
