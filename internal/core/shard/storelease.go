package shard

import (
	"cmp"
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A call that names no token waits this long for the store lease. It is then refused, so that its caller hears why.
const storeLeasePatience = time.Second

// LacksStoreLease reports whether this replica must serve no table just now. It reads the clocks.
func (s *Shard) LacksStoreLease() bool {
	length, chain := s.catalog.Reader().StoreLeaseLength(), s.catalog.Reader().Chain()
	return length != 0 && (chain.AwaitsPredecessor() || chain.SuspectsStore() || s.outbox.Lease.Left(s.catalog.Reader(), length) == 0)
}

// whyNoStoreLease is for a replica that lacks it. It tells clients and operators why they wait.
func (s *Shard) whyNoStoreLease() string {
	switch chain := s.catalog.Reader().Chain(); {
	case chain.SuspectsStore():
		return "the store lease has ended, because the store lacks the cluster's latest history, so it is empty, rolled back or another store. " +
			"No table is served until every shard has found its files there"
	case chain.AwaitsPredecessor():
		return fmt.Sprintf("after a recovery, no table is served for %v, until the store lease of the cluster that had the store has ended. "+
			"That is the longest lease that its saved history allows, which may be one from before the setting was last lowered", chain.PredecessorsLease())
	}
	return "the store lease has ended, so no table is served until a member or a worker finds the store to be this cluster's own: " +
		cmp.Or(s.outbox.Lease.Trouble, "no look at the store has been answered yet")
}

// reviewStoreLease comes before a leader takes commands, and before it applies an entry. So the clocks are read once for a
// batch, and a leader that is paused between taking a command and applying it does not then answer on its old lease.
func (l *leader) reviewStoreLease() {
	l.unleased, l.unsaved.unsavedReview = l.LacksStoreLease(), l.reviewUnsaved()
}

// needsStoreLease reports whether a request reads or changes a table.
func needsStoreLease(r *request) bool {
	_, hasToken := r.Token()
	return hasToken || r.Command.GetGrant() == nil && catalog.NeedsStoreLease(r.Command)
}

// awaitsStoreLease reports whether a request, or its answer, must wait for the lease.
func (l *leader) awaitsStoreLease(r *request) bool { return l.unleased && needsStoreLease(r) }

func (s *Shard) describeStoreLease(status *tampv1.ChainStatus) {
	length, chain := s.catalog.Reader().StoreLeaseLength(), s.catalog.Reader().Chain()
	if s.LacksStoreLease() {
		status.AwaitsLook = s.leader != nil
		// Just after a start or a pause, no look has failed yet, and there is nothing to warn of.
		if chain.AwaitsPredecessor() || chain.SuspectsStore() || s.outbox.Lease.Trouble != "" {
			status.NoStoreLease, status.AwaitsPredecessor = s.whyNoStoreLease(), chain.AwaitsPredecessor() && !chain.SuspectsStore()
		}
	} else if length != 0 {
		status.StoreLeaseLeftMs = uint64(s.outbox.Lease.Left(s.catalog.Reader(), length).Milliseconds())
	}
}
