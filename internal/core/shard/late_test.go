package shard

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// grantWithin polls all through a time, and returns the lease that it got, or nil.
func (l *lone) grantWithin(t *testing.T, d time.Duration) *tampv1.Lease {
	t.Helper()
	for end := l.now + d; l.now <= end; l.sync(replica.TickInterval) {
		if lease := l.do(t, l.claim()).GetLease(); lease != nil {
			return lease
		}
	}
	return nil
}

func TestAJobStartsWithinASecondThoughItsWorkerFrozeAtTheGrant(t *testing.T) {
	l, _ := newLone(t, 0)
	l.fillTables(t, 1)
	l.do(t, &wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{Settings: &tampv1.Settings{LeaseMs: 10_000}}}})
	if l.grantWithin(t, 0) == nil {
		t.Fatal("there is no job")
	}
	var wrong error
	if l.grantWithin(t, 2*time.Second) == nil {
		wrong = errors.New("the job waits for the lease of a worker that never heard of it")
	}
	known.Bug(t, wrong)
}

func TestAJobIsReassignedWithinASecondThoughFourWorkersLostIt(t *testing.T) {
	l, _ := newLone(t, 0)
	l.fillTables(t, 1)
	for attempt := range 4 {
		if l.grantWithin(t, 3*time.Second) == nil {
			t.Fatalf("attempt %d did not start", attempt+1)
		}
	}
	if l.grantWithin(t, 2*time.Second) == nil {
		t.Error("a second after its lease ended, the job still backs off beside an idle slot")
	}
}

func TestAPinLastsWhileItIsRenewed(t *testing.T) {
	l, _ := newLone(t, 0)
	pin := l.do(t, &wire.Command{Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: "t"}}}).GetLease().GetToken()
	renew := &wire.Command{Op: &wire.Command_Renew{Renew: &tampv1.RenewRequest{Token: pin}}}
	var wrong error
	for began := l.now; wrong == nil && l.now-began < 2*time.Hour; {
		if l.await(t, l.send(renew), 300*time.Millisecond).GetVerdict().GetKind() == tampv1.VerdictKind_VERDICT_KIND_RENEWED {
			continue
		}
		if l.now-began < time.Hour {
			t.Fatalf("the pin was lost after %v, before its maximum age", l.now-began)
		}
		wrong = errors.New("a pin that was always renewed in time ended after an hour")
	}
	known.Bug(t, wrong)
}
