package shard

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/replica"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAReplayLastsUntilTheLogOfTheBootIsApplied(t *testing.T) {
	const recovering, follower = tampv1.ReplicaState_REPLICA_STATE_RECOVERING, tampv1.ReplicaState_REPLICA_STATE_FOLLOWER
	var r replay
	for i, step := range []struct {
		state         tampv1.ReplicaState
		applied, last uint64
		want          bool
	}{
		{recovering, 10, 100, true},
		{follower, 10, 100, true},
		{follower, 99, 150, true},
		{follower, 100, 160, false}, // It lags, but its totals are no lower than before.
		{follower, 120, 300, false},
		{recovering, 120, 300, true},
		{follower, 120, 300, true},
		{follower, 250, 250, false}, // The leader has cut off the rest.
	} {
		if got := r.underWay(replica.Status{State: step.state, Applied: step.applied, Last: step.last}); got != step.want {
			t.Errorf("step %d gives %v", i, got)
		}
	}
}
