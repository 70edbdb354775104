package catalog

import "github.com/quarrystone/tamp/internal/wire"

// A follower is told how long its listing's files are sure to stay, so a lower delete delay must not free them sooner.
// Reads are not logged. So a shard logs once, before it first tells a follower the delay, that it does so. If the delay
// then changes, the old one goes on for as long again. Where nobody follows, a change applies at once.

// MayPromiseDelay reports whether a follower may be told the delete delay. If not, log a PromiseDelay first.
func (c *Catalog) MayPromiseDelay() bool { return c.promise.GetMade() || !c.AtLevel2() }

func (c *Catalog) promiseDelay() *wire.Outcome {
	c.promise = &wire.DelayPromise{Made: true, OldDelayMs: c.promise.GetOldDelayMs(), OldUntilMs: c.promise.GetOldUntilMs()}
	return &wire.Outcome{}
}

// keepPromise precedes a change of the delete delay.
func (c *Catalog) keepPromise() {
	if !c.promise.GetMade() {
		return
	}
	untilMs := c.timeMs + MaxClockLeadMs + int64(c.Settings().GetDeleteDelayMs())
	c.promise = &wire.DelayPromise{OldDelayMs: c.deleteDelayMs(), OldUntilMs: max(untilMs, c.promise.GetOldUntilMs())}
}

// deleteDelayMs returns the delay that is set, or a longer one that followers may still rely on.
func (c *Catalog) deleteDelayMs() uint64 {
	if c.timeMs < c.promise.GetOldUntilMs() {
		return max(c.promise.GetOldDelayMs(), c.Settings().GetDeleteDelayMs())
	}
	return c.Settings().GetDeleteDelayMs()
}
