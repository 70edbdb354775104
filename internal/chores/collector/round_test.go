package collector

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/view/collect"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestOnlyMergesSetTheRateThatDeletesKeep(t *testing.T) {
	var round Round
	addTable := func(removals, gapMs int64, outputs ...*tampv1.File) {
		table := new(collect.Garbage)
		for i := range removals {
			round.removals = append(round.removals, removal{table: table, Removal: collect.Removal{RemovedMs: i * gapMs, Paths: make([]string, 10), Outputs: outputs}})
		}
	}
	addTable(101, 100, &tampv1.File{})
	addTable(11, 1000, &tampv1.File{})
	addTable(1, 0, &tampv1.File{})
	addTable(500, 1) // A drop.
	if rate := round.mergedPerSecond(); rate != 110 {
		t.Errorf("%v files a second, want 110", rate)
	}
}
