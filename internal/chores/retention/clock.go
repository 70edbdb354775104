package retention

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// How often a node compares its clock with the others.
	compareEvery = 30 * time.Second
	// Asking takes time, and a store gives only whole seconds.
	clockTolerance = 3 * time.Second
)

var errUnconfirmed = errors.New("too few members, or the store, have answered to confirm this node's clock")

// Witnesses asks the other members, and the store, for the time. It returns the answers, and how many clocks could have given one.
type Witnesses func(context.Context) (times []time.Time, asked int)

// A Clock says how far a node's wall clock is borne out by others. One that runs fast, or makes many small jumps, never
// moves far from the last cutoff, so only another clock can show it up. The shards of a node share one.
type Clock struct {
	ask Witnesses

	mu sync.Mutex
	// The time that was last confirmed, and the monotonic clock then and at the last try.
	confirmed, confirmedAt, triedAt time.Time
}

// NewClock returns a clock that asks nobody until it is read.
func NewClock(ask Witnesses) *Clock { return &Clock{ask: ask} }

// limit returns this node's time, or an earlier one if most clocks have not reached it. While they cannot be
// asked, it counts on from their last answer.
func (c *Clock) limit(ctx context.Context, own time.Time) (time.Time, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.confirmed.IsZero() || time.Since(c.triedAt) >= compareEvery {
		times, asked := c.ask(ctx)
		c.triedAt = time.Now()
		times = append(times, own.Round(0))
		slices.SortFunc(times, func(a, b time.Time) int { return b.Compare(a) })
		if majority := (asked+1)/2 + 1; len(times) >= majority {
			c.confirmed, c.confirmedAt = times[majority-1].Round(0), c.triedAt
		}
	}
	if c.confirmed.IsZero() {
		return own, errUnconfirmed
	}
	if theirs := c.confirmed.Add(time.Since(c.confirmedAt)); own.Sub(theirs) > clockTolerance {
		return theirs, nil
	}
	return own, nil
}

// Now returns this node's time, as far as most clocks have reached it.
func (c *Clock) Now(ctx context.Context) (time.Time, error) { return c.limit(ctx, time.Now()) }

// CheckCutoff refuses a caller's cutoff that is far ahead of most clocks. The caller may share this node's, wrong as it is.
func (c *Clock) CheckCutoff(ctx context.Context, r *tampv1.Retention, own time.Time) error {
	limit, err := c.limit(ctx, own)
	if err == nil && r.GetCutoff() > Cutoff(r, limit)+minLeapSeconds {
		err = fmt.Errorf("this node's clock is %v ahead of the other members' or the store's, so the cutoff could drop live rows: put the wrong one right, and wait %v",
			own.Sub(limit).Round(time.Second), compareEvery)
	}
	return err
}
