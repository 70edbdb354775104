package sim

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// This file has what the simulator knows of the store lease: a shard that has lost it is in an outage, it may lose it only
// for a cause, and no history answers after its successor has.

// A leader must have its lease again this long after the last cause. That allows for a look that finds its replica behind.
const leaseBackWithin = 4 * time.Second

// A replica takes a step at every tick. After a longer gap it has been paused.
const longestStep = 3 * timing.Tick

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

// A hindrance is a time in which a look may have been held up, or failed.
type hindrance struct{ from, until time.Duration }

// hinderLooks notes one that begins now.
func (w *world) hinderLooks(until time.Duration) {
	w.looksHinderedAt, w.hindrances = max(w.looksHinderedAt, until), append(w.hindrances, hindrance{w.now, until})
}

// hinderedFor returns how long it was from the first hindrance since some time to the last.
func (w *world) hinderedFor(since time.Duration) time.Duration {
	first, last := w.now, since
	for _, h := range w.hindrances {
		if h.until >= since {
			first, last = min(first, max(h.from, since)), max(last, min(h.until, w.now))
		}
	}
	return last - first
}

// demandCauseOfLapse is for a leader that has just lost its lease, in a store that is its own. The lease is renewed when a third of it
// has gone, and a look is repeated within a sixth. So looks must have been hindered for a third of its length, or the replica must have stood still.
func (h *host) demandCauseOfLapse() {
	c := h.shard.Catalog()
	length := c.Reader().StoreLeaseLength() / time.Duration(h.plan.choreSpeed)
	since := h.now - length
	if max(h.electedAt, h.group.lastOutageAt, h.stoodStillAt, h.wrongStoreAt) >= since || h.group.outageSince != 0 || h.net.storms > 0 {
		return
	}
	if h.reach("checked: causes of a store lease's end"); h.hinderedFor(since) < length/3 {
		h.fail("Store lease: that of %v has ended, though looks were hindered for only %v of its %v: %v", h, h.hinderedFor(since), length, h.shard.Status().GetChain())
	}
}

// inspectStoreLease records the time in which a shard's leader has no store lease as an outage.
func (h *host) inspectStoreLease() {
	g := h.group
	if h.now-h.inspectedAt > longestStep {
		h.stoodStillAt = h.now
	}
	had := h.leased
	if h.inspectedAt, h.leased = h.now, false; h != h.leaderOf(g) {
		return
	}
	chain := h.shard.Catalog().Reader().Chain()
	if h.store.loss != nil || chain.AwaitsPredecessor() || chain.SuspectsStore() || chain.Phase() != chainstate.Open {
		h.looksHinderedAt, h.wrongStoreAt = max(h.looksHinderedAt, h.now), h.now
	}
	// Twins and rollbacks may leave a history in a store that is not its own, for good.
	ownsStore := h.plan.disasters == nil || len(h.worlds) == 1 && len(h.stores) == 1 && !h.store.anyRolledBack()
	switch h.leased = !h.shard.LacksStoreLease(); {
	case !h.leased:
		if had && ownsStore && h.shard.Catalog().Reader().Chain().GetSettledName() != "" {
			h.demandCauseOfLapse()
		}
		g.unleasedSince = cmp.Or(g.unleasedSince, h.now)
		if since := max(g.unleasedSince, h.looksHinderedAt, h.electedAt, h.stoodStillAt, g.lastOutageAt); h.now-since > leaseBackWithin && ownsStore && h.net.storms == 0 && g.outageSince == 0 {
			h.fail("%v has had no store lease since %v, though it can look at its store: %v", h, g.unleasedSince, h.shard.Status().GetChain())
		}
	case g.unleasedSince != 0:
		h.reach("a store lease ends, and is renewed")
		h.recordFault(&check.Fault{Kind: "no store lease", Effect: check.Effect_EFFECT_OUTAGE, Shard: &g.id}, g.unleasedSince, aftermath)
		g.unleasedSince = 0
	}
}

// noteClearedStore tells the checker that a shard has just ended the uploads which may have gone to a wrong store.
func (h *host) noteClearedStore(before chainstate.State) {
	if g := h.group; before.SuspectsStore() && !h.chain.SuspectsStore() && g.clearedMark != h.chain.RollbacksMark() {
		g.clearedMark = h.chain.RollbacksMark()
		h.reach("uploads end after a wrong store")
		h.recordFault(&check.Fault{Kind: "wrong store", Effect: check.Effect_EFFECT_WRONG_STORE, Shard: &g.id}, h.now, 0)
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
		c.Reader().Recovery().GetTakenEpoch() != h.chain.GetEpoch().GetNumber() || c.Reader().Level() < wire.Level5 || chainstate.LeaseMs(c.Reader().Settings()) == 0 {
		return
	}
	l := h.links[h.chainFolder(h.group.id)+h.chain.GetSettledName()]
	if l != nil && !slices.ContainsFunc(h.successions, func(s *succession) bool { return s.link == l }) {
		h.successions = append(h.successions, &succession{in: h.storeAt(c.Reader().ChainStore()), link: l})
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
		case s.link.shard != h.group.id || h.isClone() || s.in != h.storeAt(c.Reader().ChainStore()):
		case c.Reader().Chain().Owns(s.link.name):
			s.answeredAt = cmp.Or(s.answeredAt, h.now)
			h.reach("checked: answers of a successor")
		case s.answeredAt != 0 && s.in.rolledBackAt < s.link.putAt && len(h.stores) == 1 && h.reached["an object of a chain rots"] == 0:
			h.fail("Store lease: %v %s, though its successor, which wrote %v, has answered since %v", h, what, s.link, s.answeredAt)
		}
	}
}
