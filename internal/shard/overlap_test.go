package shard

import (
	"testing"
	"time"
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
