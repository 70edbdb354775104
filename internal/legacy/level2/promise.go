package level2

import "github.com/quarrystone/tamp/internal/legacy/level2/wire"

// A follower or a pin's holder is told how long its files are sure to stay, so a lower delete delay must not free them
// sooner: the old one goes on until all that were told it have had their time. Where there are none, a change applies at once.
//
// Reads are not logged. So a shard logs once, before it first tells a follower the delay, that it does so.

func (c *Catalog) promiseDelay() *wire.Outcome {
	c.promise = clone(c.promise)
	c.promise.Made = true
	return &wire.Outcome{}
}

// promisedUntilMs returns how long a reader may rely on the delay that is set, if it was told at this time.
func (c *Catalog) promisedUntilMs(toldMs int64) int64 {
	return toldMs + MaxClockLeadMs + int64(c.Settings().GetDeleteDelayMs())
}

// oweDelay remembers a reader that was told the delay by this time, and of which the shard has no other record.
func (c *Catalog) oweDelay(toldMs int64) {
	c.promise = clone(c.promise)
	c.promise.OwedUntilMs = max(c.promise.OwedUntilMs, c.promisedUntilMs(toldMs))
}

// noteLost precedes the end of a lease whose holder has not asked for that, and may not hear of it.
func (c *Catalog) noteLost(l *lease) {
	if l.kind == wire.LeaseKind_LEASE_KIND_PIN && c.AtLevel2() {
		c.oweDelay(l.progressMs)
	}
}

// keepPromise precedes a change of the delete delay.
func (c *Catalog) keepPromise() {
	untilMs := c.promise.GetOwedUntilMs()
	if c.promise.GetMade() {
		untilMs = max(untilMs, c.promisedUntilMs(c.timeMs))
	}
	for l := range c.leases.all {
		if l.kind == wire.LeaseKind_LEASE_KIND_PIN {
			untilMs = max(untilMs, c.promisedUntilMs(l.progressMs))
		}
	}
	if untilMs > c.timeMs {
		c.promise = &wire.DelayPromise{OldDelayMs: c.deleteDelayMs(), OldUntilMs: max(untilMs, c.promise.GetOldUntilMs())}
	}
}

// deleteDelayMs returns the delay that is set, or a longer one that readers may still rely on.
func (c *Catalog) deleteDelayMs() uint64 {
	if c.timeMs < c.promise.GetOldUntilMs() {
		return max(c.promise.GetOldDelayMs(), c.Settings().GetDeleteDelayMs())
	}
	return c.Settings().GetDeleteDelayMs()
}
