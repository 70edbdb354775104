package sim

import (
	"io"
	"slices"
	"testing"
	"time"
)

// Few seeds keep checks open for long enough that a lease or a turn ends meanwhile.
func TestSlowChecksBesideChangesOfLeader(t *testing.T) {
	summary := runSeeds(t, "1-60", func(seed uint64, trace io.Writer) Result {
		w := newWorld(seed, trace)
		p := w.plan
		p.checking, p.slowChecks, p.losingOutputs, p.ingestGap, p.collectGap = true, true, seed%2 == 0, 100*ms, 20*ms
		p.faults, p.faultGap, p.faultsFor = slices.Concat(only("handover"), only("empty store"), only("killed client"), only("pause"), only("freeze")), 700*ms, 8*time.Second
		p.genesis.Settings.DeleteDelayMs = 300
		return w.result(seed, t.Name())
	})
	if summary != nil {
		demandStates(t, summary, []string{"checked: readings by workers", "a worker finds an output damaged", "a check ends after its lease"})
	}
}
