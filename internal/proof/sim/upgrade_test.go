//go:build nextlevel

package sim

import "testing"

// TestSeeds, with -seeds and this tag, runs any number of them.
func TestRollingUpgrades(t *testing.T) {
	summary := RunRange(t.Context(), 1, 60)
	for _, failure := range summary.Failures {
		t.Error(failure.Err, " -tags nextlevel")
	}
	for _, state := range []string{
		"fault: restart at the release of level 2", "upgrade cut short", "upgrade finished among faults",
		"new command refused at the old level", "new command applied",
	} {
		if summary.Reached[state] == 0 {
			t.Errorf("no seed reached %q", state)
		}
	}
}
