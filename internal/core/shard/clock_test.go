package shard

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
)

func TestTheLeaseClockStandsStillInAStallAndNeverCatchesUp(t *testing.T) {
	clock := newLeaseClock(time.Hour, 1000)
	stalled := clock.read(2*time.Hour, 1000)
	if next := clock.read(2*time.Hour+100*time.Millisecond, stalled); stalled != 1000+catalog.MaxClockLeadMs || next != stalled+100 {
		t.Fatal(stalled, next)
	}
}
