package shard

import (
	"time"

	"github.com/quarrystone/tamp/internal/catalog"
)

// While a deadline exists, an entry is logged at least this often, to carry the time.
const clockTick = 200 * time.Millisecond

// A leaseClock gives entries their shard time. That never runs faster than the leader's monotonic
// time, and never far ahead of what has been applied. So it stands still while nothing can commit,
// and no lease runs out because of an outage, a stalled disk or a wall clock.
type leaseClock struct {
	shardTime time.Duration
	readAt    time.Duration
}

func newLeaseClock(now time.Duration, appliedMs int64) leaseClock {
	return leaseClock{time.Duration(appliedMs) * time.Millisecond, now}
}

func (c *leaseClock) read(now time.Duration, appliedMs int64) (ms int64) {
	limit := time.Duration(appliedMs+catalog.MaxClockLeadMs) * time.Millisecond
	c.shardTime, c.readAt = min(c.shardTime+now-c.readAt, limit), now
	return c.shardTime.Milliseconds()
}

func (c *leaseClock) tickDue(now time.Duration) bool { return now-c.readAt >= clockTick }
