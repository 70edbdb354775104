package api

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/server/intake"
)

// A node's memory is bounded, so a sender that outruns the log must be made to wait or to send again.
func TestKnownBugAResultBeyondItsSendersShareOfMemoryIsThrottled(t *testing.T) {
	var wrong error
	synctest.Test(t, func(t *testing.T) {
		const flooder, other, bytes = 1, 2, 1 << 20
		results := newRooms(1<<30, &intake.Budget{})("Commit").budget
		for range intake.BudgetBytes / bytes {
			go func() {
				if _, err := results.Take(t.Context(), flooder, bytes, 0); errors.Is(err, intake.ErrCrowded) {
					wrong = err
				}
			}()
			synctest.Wait()
		}
		if _, err := results.Take(t.Context(), other, bytes, 0); err != nil {
			t.Errorf("another sender's result got %v", err)
		}
	})
	known.Bug(t, wrong)
}
