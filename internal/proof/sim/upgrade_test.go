//go:build nextlevel

package sim

import (
	"fmt"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
)

// TestSeeds, with -seeds and this tag, runs any number of them.
func TestRollingUpgrades(t *testing.T) {
	summary := RunRange(t.Context(), 1, 60, Run)
	for _, failure := range summary.Failures {
		t.Error(failure.Err, " -tags nextlevel")
	}
	for _, state := range []string{
		fmt.Sprint("fault: restart at the release of level ", wire.ReleaseLevel), "upgrade cut short", "upgrade finished among faults",
		"new command refused at the old level", "new command applied",
	} {
		if summary.Reached[state] == 0 {
			t.Errorf("no seed reached %q", state)
		}
	}
}

func TestRollingUpgradesWhileSeatsMove(t *testing.T) {
	both := 0
	for seed := range uint64(40) {
		w := newWorld(seed, nil)
		w.plan.moving = true
		if w.play(); w.err != nil {
			t.Errorf("seed %d: %v", seed, w.err)
		}
		both += w.reached["seat handed over"] * w.reached["upgrade finished among faults"]
	}
	if both == 0 {
		t.Error("no seed both moved a seat and finished its upgrade before the faults ended")
	}
}
