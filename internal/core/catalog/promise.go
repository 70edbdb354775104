package catalog

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// This file keeps a lower delete delay from breaking a promise to readers.
//
// A client that follows or pins a table is told the delete delay, and relies on replaced files staying that long. Say
// that a follower was told 10 minutes, and that an operator then sets 1 minute. The shard keeps to 10 minutes until
// that follower has had its time. In a shard that has told nobody, the change applies at once.
//
// Reads are not logged, so a new leader would not know what its predecessor had promised. So a shard logs one entry
// before it first tells a follower the delay.

var promise = registerRecord[wire.DelayPromise]("promise", nil)

func init() {
	register[*wire.Command_PromiseDelay]((*wire.Command).GetPromiseDelay, command[bool]{
		check: unchecked[bool], apply: (*applier).promiseDelay,
	})
}

// MayPromiseDelay reports whether a follower may be told the delete delay. If not, log a PromiseDelay first.
func (hs *holdSet) MayPromiseDelay() bool { return promise.get(hs.parts).GetMade() }

func (ap *applier) promiseDelay(bool) *wire.Outcome {
	next := table.CloneMessage(promise.get(ap.parts))
	next.Made = true
	promise.set(ap.parts, next)
	return &wire.Outcome{}
}

// promisedUntilMs returns how long a reader may rely on the delay that is set, if it was told at this time.
func (hs *holdSet) promisedUntilMs(toldMs int64) int64 {
	return toldMs + MaxClockLeadMs + int64(hs.Settings().GetDeleteDelayMs())
}

// oweDelay remembers a reader that was told the delay by this time, and of which the shard has no other record.
func (hs *holdSet) oweDelay(toldMs int64) {
	next := table.CloneMessage(promise.get(hs.parts))
	next.OwedUntilMs = max(next.OwedUntilMs, hs.promisedUntilMs(toldMs))
	promise.set(hs.parts, next)
}

// noteLost precedes the end of a lease whose holder has not asked for that, and may not hear of it.
func (ap *applier) noteLost(l *lease) {
	if l.kind == wire.LeaseKind_LEASE_KIND_PIN {
		ap.holds.oweDelay(l.progressMs)
	}
}

// keepPromise precedes a change of the delete delay.
func (ap *applier) keepPromise() {
	untilMs := promise.get(ap.parts).GetOwedUntilMs()
	if promise.get(ap.parts).GetMade() {
		untilMs = max(untilMs, ap.holds.promisedUntilMs(ap.timeMs))
	}
	for l := range ap.leases.open.all {
		if l.kind == wire.LeaseKind_LEASE_KIND_PIN {
			untilMs = max(untilMs, ap.holds.promisedUntilMs(l.progressMs))
		}
	}
	if untilMs > ap.timeMs {
		promise.set(ap.parts, &wire.DelayPromise{OldDelayMs: ap.holds.deleteDelayMs(), OldUntilMs: max(untilMs, promise.get(ap.parts).GetOldUntilMs())})
	}
}

// deleteDelayMs returns the delay that is set, or a longer one that readers may still rely on.
func (hs *holdSet) deleteDelayMs() uint64 {
	if hs.timeMs < promise.get(hs.parts).GetOldUntilMs() {
		return max(promise.get(hs.parts).GetOldDelayMs(), hs.Settings().GetDeleteDelayMs())
	}
	return hs.Settings().GetDeleteDelayMs()
}

// DeleteDelay returns how long removed files stay.
func (rd *Reader) DeleteDelay() time.Duration {
	return time.Duration(rd.holds.deleteDelayMs()) * time.Millisecond
}
