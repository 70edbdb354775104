package sim

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// This file has what the simulator knows of the store lease: a shard that has lost it is in an outage, it may lose it only
// for a cause, and no history answers after its successor has.

// A leader must have its lease again this long after the last cause. That allows for a look that finds its replica behind.
const leaseBackWithin = 4 * time.Second

// planStoreLease goes by the seed's digits. A quarter of the runs have no lease, since the chain's rules must hold without it.
func (p *plan) planStoreLease(seed uint64) {
	p.genesis.Settings.StoreLeaseMs = []*uint64{nil, new(uint64(0)), nil, new(uint64(60_000))}[seed/4%4]
	p.workersLook = seed/16%2 == 1
}

// newLookout gives a process the chores' clocks and, in some runs, a worker that reaches the store when the coordinators do not.
func (s *server) newLookout() *shipper.Lookout {
	l := &shipper.Lookout{Clock: func() outbox.Instant {
		now := s.storeClock().Sub(choreEpoch)
		return outbox.Instant{Monotonic: now, Wall: now + s.node.wallSkew}
	}}
	l.Lender = s.lender
	if s.plan.workersLook {
		l.Helpers = func() []shipper.Looker { return []shipper.Looker{s.lookAsWorker} }
	}
	return l
}

// lender is the leader of shard 0. Any time may pass between its answer and the use of that.
func (s *server) lender(bool) shipper.Lender {
	first := s.leaderOf(s.groups[0])
	if first == nil || first.server == s {
		return nil
	}
	return func(context.Context) (*wire.Sighting, error) {
		from, to := s.node.id, first.node.id
		if first.dead || first.pauses > 0 || s.net.cuts[[2]uint64{from, to}]+s.net.cuts[[2]uint64{to, from}] > 0 {
			return nil, errNoAnswer
		}
		lent := first.lookout.Lend()
		s.reach("a member borrows another's look")
		return lent, bucket{w: s.world}.dawdle()
	}
}

func (s *server) lookAsWorker(ctx context.Context, look *tampv1.StoreLook) ([]string, error) {
	b, err := s.openBucket(look.GetStore())
	if err != nil {
		return nil, err
	}
	b.worker = true
	paths, err := s3store.Look(ctx, b, look)
	if err == nil && s.cutOffs > 0 {
		s.reach("a worker looks for coordinators that are cut off")
	}
	return paths, err
}

// hinderLooks notes a cause for which a look may be late, or fail.
func (u *universe) hinderLooks(until time.Duration) {
	u.looksHinderedAt = max(u.looksHinderedAt, until)
}

// inspectStoreLease records the time in which a shard's leader has no store lease as an outage.
func (h *host) inspectStoreLease() {
	g := h.group
	if h != h.leaderOf(g) {
		return
	}
	chain := h.shard.Catalog().Chain()
	if h.store.loss != nil || chain.AwaitsPredecessor() || chain.SuspectsStore() || chain.Phase() != chainstate.Open {
		h.hinderLooks(h.now)
	}
	switch lacks := h.shard.LacksStoreLease(); {
	case lacks:
		g.unleasedSince = cmp.Or(g.unleasedSince, h.now)
		// Twins and rollbacks may leave a history in a store that is not its own, for good.
		if since := max(g.unleasedSince, h.looksHinderedAt, h.electedAt, g.lastOutageAt); h.now-since > leaseBackWithin && h.plan.disasters == nil && h.net.storms == 0 && g.outageSince == 0 {
			h.fail("%v has had no store lease since %v, though it can look at its store: %v", h, g.unleasedSince, h.shard.Status().GetChain())
		}
	case g.unleasedSince != 0:
		h.reach("a store lease ends, and is renewed")
		h.recordFault(&check.Fault{Kind: "no store lease", Effect: check.Effect_EFFECT_OUTAGE, Shard: &g.id}, g.unleasedSince, aftermath)
		g.unleasedSince = 0
	}
}

// A succession is a recovery's first link in one shard.
type succession struct {
	in   *store
	link *link
	// answeredAt is when a history that has the link first answered a client, or 0.
	answeredAt time.Duration
}

// noteSuccession follows a change of a replica's chain.
func (h *host) noteSuccession(before chainstate.State) {
	c := h.shard.Catalog()
	if before.GetStage() != chainstate.Arriving || h.chain.GetStage() != chainstate.Open || before.IsSettled(before.GetEpoch().GetLink()) ||
		c.Recovery().GetTakenEpoch() != h.chain.GetEpoch().GetNumber() || c.Level() < wire.Level5 || chainstate.LeaseMs(c.Settings()) == 0 {
		return
	}
	l := h.links[h.chainFolder(h.group.id)+h.chain.GetSettledName()]
	if l != nil && !slices.ContainsFunc(h.successions, func(s *succession) bool { return s.link == l }) {
		h.successions = append(h.successions, &succession{in: h.storeAt(c.ChainStore()), link: l})
	}
}

// noteAnswers is noteAnswer for a report that acknowledges a commit.
func (h *host) noteAnswers(r *wire.Report) {
	for reply := range r.Replies {
		kind := reply.Whole().GetVerdict().GetKind()
		if kind == tampv1.VerdictKind_VERDICT_KIND_COMMITTED || kind == tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED {
			h.noteAnswer("acknowledges a commit")
			return
		}
	}
}

// noteAnswer demands that no history answers after its successor has. A successor is a recovery in the same store. Nothing is
// promised of a store that has since lost links, or has been given those of another.
func (h *host) noteAnswer(what string) {
	c := h.shard.Catalog()
	for _, s := range h.successions {
		switch {
		case s.link.shard != h.group.id || h.isClone() || s.in != h.storeAt(c.ChainStore()):
		case c.Chain().Owns(s.link.name):
			s.answeredAt = cmp.Or(s.answeredAt, h.now)
			h.reach("checked: answers of a successor")
		case c.Chain().GetNamed() == 0: // The known bug of a cluster that has never reached its store.
		case s.answeredAt != 0 && s.in.rolledBackAt < s.link.putAt && len(h.stores) == 1 && h.reached["an object of a chain rots"] == 0:
			h.fail("Store lease: %v %s, though its successor, which wrote %v, has answered since %v", h, what, s.link, s.answeredAt)
		}
	}
}
