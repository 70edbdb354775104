package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/known"
)

// The third member dies during the census. The evidence for a late handover is only in the new holder's memory.
func TestAMajorityCommitsThoughANewHolderRestartsInItsCensus(t *testing.T) {
	w := running(t, 1, 3)
	old, third := w.followers()[0], w.followers()[1]
	old.pausedUntil = w.now + 4*time.Second
	to := w.beginCensus(t, old)
	third.crash()
	w.run(500 * time.Millisecond)
	to.crash()
	to.start()
	w.run(time.Second)
	var wrong error
	before := w.lineage(0).count
	if !w.runUntil(time.Minute, func() bool { return w.lineage(0).count > before }) {
		wrong = fmt.Errorf("a minority is down and no disk is lost, but nothing commits: %s", w.describe())
	}
	third.start()
	if !w.runUntil(10*time.Second, func() bool { return w.lineage(0).count > before }) {
		t.Fatalf("the group is stuck with every member up: %s", w.describe())
	}
	known.Bug(t, wrong)
}
