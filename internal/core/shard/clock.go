package shard

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/timing"
)

// While a deadline exists, an entry is logged at least this often, to carry the time.
const clockTick = 200 * time.Millisecond

// A leaseClock gives entries their shard time. That never runs faster than the leader's monotonic
// time, and never far ahead of what has been applied. So it stands still while nothing can commit,
// and no lease runs out because of an outage, a stalled disk or a wall clock.
type leaseClock struct {
	shardTime          time.Duration
	advancedAt, readAt time.Duration
}

func newLeaseClock(now time.Duration, appliedMs int64) leaseClock {
	return leaseClock{time.Duration(appliedMs) * time.Millisecond, now, now}
}

// advance is also called as each entry is applied. Otherwise the wait for several entries would count
// from the last one's time, and the first one's garbage would fall due early.
func (c *leaseClock) advance(now time.Duration, appliedMs int64) {
	limit := time.Duration(appliedMs+catalog.MaxClockLeadMs) * time.Millisecond
	c.shardTime, c.advancedAt = min(c.shardTime+now-c.advancedAt, limit), now
}

func (c *leaseClock) read(now time.Duration, appliedMs int64) (ms int64) {
	c.advance(now, appliedMs)
	c.readAt = now
	return c.shardTime.Milliseconds()
}

// tickDue comes sooner early in a term. Time that is not logged is lost with its leader, so short terms would add up to none.
func (c *leaseClock) tickDue(now, termBegan time.Duration) bool {
	return now-c.readAt >= min(clockTick, max(timing.Tick, c.readAt-termBegan))
}
