package api

import (
	"testing"
	"testing/synctest"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestACrowdsRetriesAreSpreadOutAndAFewAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var schedule retrySchedule
		lastWait := func(refusals int) (ms uint64) {
			for range refusals {
				refusal := &tampv1.Refusal{Code: tampv1.RefusalCode_REFUSAL_CODE_THROTTLED, RetryAfterMs: 200}
				schedule.spread(refusal)
				if ms = refusal.RetryAfterMs; ms-refusal.QueuedMs != 200 {
					t.Fatalf("%v hides the wait that its cause asks for", refusal)
				}
			}
			return ms
		}
		if few, crowd, most := lastWait(10), lastWait(990), lastWait(100_000); few != 200 || crowd != 5000 || most != 60_000 {
			t.Errorf("the waits are %d, %d and %d ms", few, crowd, most)
		}
		time.Sleep(maxRetryWait)
		if wait := lastWait(1); wait != 200 {
			t.Errorf("once the crowd has gone, the wait is %d ms", wait)
		}
	})
}
