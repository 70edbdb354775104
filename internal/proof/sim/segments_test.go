package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/check"
)

func TestDamagedSegments(t *testing.T) {
	summary := runSeeds(t, "1-100", func(seed uint64, trace io.Writer) Result {
		w := newWorld(seed, trace)
		rot := faultKind{name: "damaged segments", effect: check.Effect_EFFECT_NONE, inject: (*world).rot}
		w.plan.faults = append(w.plan.faults, slices.Repeat([]faultKind{rot}, 1+len(w.plan.faults)/2)...)
		w.plan.faultGap, w.plan.snapshotFloor = min(w.plan.faultGap, time.Second), 2000
		w.plan.moving = seed%4 == 1
		return w.result(seed, "TestDamagedSegments")
	})
	if summary != nil {
		demandStates(t, summary, []string{"a damaged replica is mended", "a read meets damage", "a boot finds no state"})
	}
}

// No process ends here. One that restarts from a snapshot which is later than the last link cannot be rebuilt.
func TestEveryReplicaIsDamaged(t *testing.T) {
	rotAll := func(w *world, _ *node) func() {
		hosts := w.hostsOf(pick(w, w.groups...))
		joinsChain := func(h *host) bool {
			chain := h.shard.Catalog().Reader().Chain()
			return chain.IsSettled(chain.GetNamed()) && h.shard.Outbox().HasLogAfter(chain.LastNamed())
		}
		if !slices.ContainsFunc(hosts, joinsChain) {
			return nil
		}
		for _, h := range hosts {
			h.rotSegments()
		}
		return func() {}
	}
	summary := runSeeds(t, "1-40", func(seed uint64, trace io.Writer) Result {
		w := newWorld(seed, trace)
		rot := faultKind{name: "damaged segments everywhere", effect: check.Effect_EFFECT_NONE, inject: rotAll}
		w.plan.faults = slices.Concat(only("pause"), only("isolation"), only("handover"), []faultKind{rot, rot})
		w.plan.faultGap, w.plan.snapshotFloor = min(w.plan.faultGap, time.Second), 2000
		return w.result(seed, "TestEveryReplicaIsDamaged")
	})
	if summary != nil {
		demandStates(t, summary, []string{"a state is rebuilt from the chain", "a rebuild goes on past the chain's end"})
	}
}

func TestAPowerCutAtEverySync(t *testing.T) {
	for _, replicas := range []uint32{1, 3} {
		for cutAt := 1; ; cutAt++ {
			w := newWorld(3, nil)
			for seed := uint64(4); w.plan.genesis.GetReplicas() != replicas || w.plan.genesis.GetShards() > 1; seed++ {
				w = newWorld(seed, nil)
			}
			p := w.plan
			p.faults, p.faultsFor, p.calmFor, p.moving, p.snapshotFloor, p.ingestGap = nil, 2*time.Second, 0, false, 300, 300*ms
			syncs := 0
			w.weather.synced = func() {
				if w.weather.healed {
					return
				}
				if syncs++; syncs == cutAt {
					w.after(0, func() { w.inject(only("power cut of all")[0], w.nodes[0]) })
				}
			}
			if w.play(); w.err != nil {
				t.Fatalf("%d replicas, sync %d: %v", replicas, cutAt, w.err)
			}
			if syncs < cutAt {
				if t.Logf("%d replicas: %d syncs", replicas, syncs); w.reached["segment synced"] < 5 {
					t.Errorf("the run synced only %d segments", w.reached["segment synced"])
				}
				break
			}
		}
	}
}
