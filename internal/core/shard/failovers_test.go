package shard

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// failOver begins a new term of leadership. The replica follows in between, and applies what another leader logged.
func (l *lone) failOver(logged ...*wire.Command) {
	for len(l.leader.proposed) > 0 {
		l.sync(0)
	}
	machine{l.Shard}.Follow()
	if len(logged) > 0 {
		machine{l.Shard}.Apply(0, wire.EncodeEntry(&wire.Entry{TimeMs: l.catalog.Reader().TimeMs(), Commands: logged}))
	}
	machine{l.Shard}.Lead(l.replica.Status().Term)
}

func TestQuickFailoversKeepNoDeadLeaseAlive(t *testing.T) {
	for _, ticks := range []int{2, 4, 9} {
		l, _ := newLone(t, 1)
		for began := l.now; l.catalog.Reader().OpenLeases() > 0; {
			if l.now-began > 4*time.Second {
				t.Fatalf("with terms of %d ticks, a lease of a second is open after %v", ticks, l.now-began)
			}
			l.failOver()
			for range ticks {
				l.sync(replica.TickInterval)
			}
		}
	}
}

func TestQuickFailoversMakeNoWaitingResultLate(t *testing.T) {
	l, tokens := newLone(t, 1)
	for terms := 0; len(l.catalog.Reader().Overdue(l.catalog.Reader().TimeMs())) == 0; terms++ {
		if terms == 100 {
			t.Fatal("shard time stands still")
		}
		l.failOver()
		l.sync(timing.ExpiryGrace / 2)
	}
	// Each leader hears of the result late in its term, and is gone before it can log it.
	for range 50 {
		l.failOver()
		l.sync(timing.ExpiryGrace / 2)
		l.sync(0)
		l.send(commitOf(tokens[0]))
	}
	l.failOver()
	l.sync(timing.ExpiryGrace / 2)
	wantCommitted(t, l.do(t, commitOf(tokens[0])))
}

// The job would go to a poll that nobody waits for, and so start a whole lease late.
func TestAClaimThatItsDeclineOvertookGetsNoJobFromTheNextLeader(t *testing.T) {
	for name, leadsFirst := range map[string]bool{"the same replica": true, "a former follower": false} {
		l, _ := newLone(t, 0)
		l.fillTables(t, 1)
		claim := l.claim()
		decline := &wire.Command{Op: &wire.Command_Decline{Decline: &tampv1.DeclineRequest{Session: 1, Polls: []uint64{claim.GetClaim().GetCall()}}}}
		if leadsFirst {
			l.do(t, decline)
			l.failOver()
		} else {
			l.failOver(decline)
		}
		if got := l.do(t, claim); got.GetLease() != nil {
			t.Errorf("%s granted the job to the declined poll", name)
		} else if got := l.do(t, l.claim()); got.GetLease() == nil {
			t.Errorf("%s answered another poll with %v", name, got)
		}
	}
}
