package shard

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
)

func TestAnEntryLeavesEarlyOnceHalfAsMuchWaitsAsIsInFlight(t *testing.T) {
	for _, c := range []struct {
		sync     time.Duration
		arrivals []int
		want     int
	}{
		{0, []int{1, 1, 1, 1}, 3},
		{0, []int{10, 4}, 1},
		{0, []int{10, 4, 1}, 2},
		{0, []int{10, entryLimit.Items}, 1},
		{slowSync, []int{1, 1, 100}, 1},
	} {
		l, _ := newLone(t, 0)
		l.await(t, l.send(beginIngest("t")), c.sync)
		for _, n := range c.arrivals {
			for range n {
				l.send(beginIngest("t"))
			}
			l.Advance(l.now)
		}
		if got := l.Replica().Uncommitted(); got != c.want {
			t.Errorf("syncs of %v, and commands in groups of %v: %d entries are in flight, want %d", c.sync, c.arrivals, got, c.want)
		}
	}
}

// Garbage and leases allow for the clock being MaxClockLeadMs past their entry when it is applied, and no more.
func TestAStallCountsFromTheFirstEntryThatWaited(t *testing.T) {
	l, _ := newLone(t, 0) // With no lease open, no tick reads the clock meanwhile.
	l.send(beginIngest("absent"))
	l.Advance(l.now)
	first := l.leader.proposed[0].entry.GetTimeMs()
	l.now += 400 * time.Millisecond
	second := l.send(beginIngest("absent"))
	l.Advance(l.now)
	if got := l.Replica().Uncommitted(); got != 2 {
		t.Fatalf("%d entries are in flight, want 2", got)
	}
	l.now += 2 * time.Second
	l.await(t, second, 0)
	l.await(t, l.send(beginIngest("absent")), 0)
	if lead := l.catalog.TimeMs() - first; lead != catalog.MaxClockLeadMs {
		t.Errorf("just after the stall, the clock is %d ms past its first entry", lead)
	}
}
