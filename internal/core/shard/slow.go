package shard

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/replica"
)

// A job waits for the entry under way and then for its own, so two slower than this may take it past its second.
// A stuck loop misses its ticks, so it does not pass for a slow log.
const slowEntryTicks = int(450 * time.Millisecond / replica.TickInterval)

// timeEntry is called at each tick.
func (l *leader) timeEntry() {
	if l.replica.Uncommitted() > 0 {
		l.entryTicks++
	}
}

// slowLog says why every new lease is late although none is refused, or "". A silent majority is an outage, not overload.
func (l *leader) slowLog() string {
	if l.entryTicks < slowEntryTicks || !l.replica.HearsMajority() {
		return ""
	}
	return "a majority is slow to store the log; check that the members are up and caught up, and their disks"
}
