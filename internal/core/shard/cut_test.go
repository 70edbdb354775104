package shard

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (l *lone) commandsInFlight() (commands int) {
	for _, p := range l.leader.proposed {
		commands += len(p.requests)
	}
	return commands
}

func TestSmallEntriesOverlapAndABacklogHasALimitInFlight(t *testing.T) {
	for _, c := range []struct {
		arrivals []int
		want     int
	}{
		{[]int{10, 1, 1, 1}, 4},
		{[]int{10, entryLimit.Items}, entryLimit.Items / sliceLimit.Items},
	} {
		l, _ := newLone(t, 0)
		for _, n := range c.arrivals {
			for range n {
				l.send(beginIngest("t"))
			}
			for l.Advance(l.now) {
			}
		}
		if got := l.Replica().Uncommitted(); got != c.want || l.commandsInFlight() > entryLimit.Items {
			t.Errorf("commands in groups of %v: %d entries are in flight, want %d", c.arrivals, got, c.want)
		}
	}
}

func TestABacklogOverlapsAFewEntriesWhileCommitsAreSlow(t *testing.T) {
	l, _ := newLone(t, 0)
	for range 2 * backlogEntries * entryLimit.Items {
		l.send(commitOf(&tampv1.Token{Counter: 1}))
	}
	for l.Advance(l.now) {
	}
	if got := l.commandsInFlight(); got != entryLimit.Items {
		t.Fatalf("%d commands are in flight before any has had to wait", got)
	}
	for range 100 {
		l.now += backlogPatience
		l.Advance(l.now)
	}
	commands := l.commandsInFlight()
	if got := commands / entryLimit.Items; got != backlogEntries {
		t.Errorf("%d commands are in flight, which would fill %d entries", commands, got)
	}
}

func TestCommandsWaitUntilACutIsAllowed(t *testing.T) {
	l, _ := newLone(t, 0)
	for round := range 2 {
		l.send(beginIngest("t"))
		l.Shard.Advance(l.now)
		if waiting, inFlight := l.Commands(); waiting != 1 || inFlight != round {
			t.Fatalf("%d commands wait and %d are in flight", waiting, inFlight)
		}
		l.AllowCut()
		l.Exchange(l.now)
	}
}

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
	if lead := l.catalog.Reader().TimeMs() - first; lead != catalog.MaxClockLeadMs {
		t.Errorf("just after the stall, the clock is %d ms past its first entry", lead)
	}
}
