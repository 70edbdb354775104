package api

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/timing"
)

func TestAReadEndsWithinASecondOfItsLeadersLoss(t *testing.T) {
	const slow = 1500 * time.Millisecond
	for name, c := range map[string]struct {
		reachedFor time.Duration
		want       error
	}{
		"known to be lost":        {0, replica.ErrNoLeader},
		"lost as the read begins": {timing.Unreachable, replica.ErrNoLeader},
		"only slow":               {time.Hour, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			err := whileLed(t.Context(), func() bool { return time.Since(start) < c.reachedFor }, func(ctx context.Context) error {
				select {
				case <-ctx.Done():
					return ctx.Err()
				case <-time.After(slow):
					return nil
				}
			})
			if took := time.Since(start); !errors.Is(err, c.want) || err != nil && (took < leaderPatience || took > time.Second) {
				t.Errorf("%s: got %v after %v", name, err, took)
			}
		})
	}
}
