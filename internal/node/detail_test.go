package node

import (
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestReplayingAndCatchingUpAreNoRate(t *testing.T) {
	var r rates
	// The shard has committed 14 jobs in each of its seconds. The replica replays 100 of them, catches up with 200, and then keeps up.
	for step, shardSeconds := range []uint64{0, 50, 100, 200, 300, 301, 302, 303} {
		status := &tampv1.ShardStatus{Leader: 1, Replaying: shardSeconds < 100, TimeMs: shardSeconds * 1000, CommittedJobs: shardSeconds * 14}
		r.measure(time.Duration(step)*time.Second, status)
		want := 0.0
		if shardSeconds > 300 {
			want = 14
		}
		if status.JobsPerSecond != want {
			t.Errorf("at second %d of the shard the rate is %v, want %v", shardSeconds, status.JobsPerSecond, want)
		}
	}
}
