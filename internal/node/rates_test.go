package node

import (
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestTheDrainRateCountsOnlyRunsThatJobsMerged(t *testing.T) {
	for name, c := range map[string]struct {
		backlog, resting, merged uint64
		want                     float64
	}{
		"a paused table is dropped":        {100, 0, 0, 0},
		"a paused table is written to":     {240, 150, 10, 10},
		"a merging table is dropped":       {120, 100, 10, 10},
		"failing jobs' runs are set apart": {150, 100, 0, 0},
		"a merging table is paused":        {190, 170, 10, 10},
		"writers outrun merges":            {230, 100, 10, -30},
	} {
		var r rates
		r.measure(0, &tampv1.ShardStatus{Leader: 1, BacklogRuns: 200, RestingBacklogRuns: 100})
		after := &tampv1.ShardStatus{Leader: 1, BacklogRuns: c.backlog, RestingBacklogRuns: c.resting, MergedRuns: c.merged}
		if r.measure(time.Second, after); after.DrainPerSecond != c.want {
			t.Errorf("%s: the backlog falls by %v a second, want %v", name, after.DrainPerSecond, c.want)
		}
	}
}
