package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestKnownBugTheDrainRateCountsRunsThatNoJobMerged(t *testing.T) {
	var r rates
	r.measure(0, &tampv1.ShardStatus{Leader: 1, BacklogRuns: 200, RestingBacklogRuns: 100})
	afterDrop := &tampv1.ShardStatus{Leader: 1, BacklogRuns: 100}
	r.measure(time.Second, afterDrop)
	var wrong error
	if afterDrop.DrainPerSecond > 0 {
		wrong = fmt.Errorf("the drop of a paused table counts as %v runs merged a second", afterDrop.DrainPerSecond)
	}
	known.Bug(t, wrong)
}
