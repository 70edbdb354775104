//go:build interop

package chaos

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func TestARollingUpgradeUnderLoadAndCrashes(t *testing.T) {
	next := filepath.Join(t.TempDir(), "tamp")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-tags", "nextlevel", "-o", next, "../../../cmd/tamp").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	r, err := runChaos(t, "--seed 1 --duration 12s --rate 20 --fan-in 4 --tables 4 --shards 2 --lease 2s --delete-delay 1s --safety-only --only kill-worker "+
		"--next-release "+next+" --dir "+t.TempDir())
	must(t, err)
	if !r.Verified || r.FaultsByKind["go-back-too-late"] != 1 || r.Checked["refusals of the next level"] == 0 {
		t.Fatalf("the report is %+v", r)
	}
}
