package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const epochSlack = 5 * time.Second

// inspectEpoch follows a replica's first entry in an epoch. A cold start excuses the orphans from before it, so it must
// have had its cause: the machine of each seat has lost its power or its disk since the last, or has only since
// joined the shard.
func (h *host) inspectEpoch(number uint64) {
	g := h.group
	if number <= g.epoch || h.status.Applied < g.adoptedThrough {
		return
	}
	g.epoch = number
	since := g.epochAt
	// An entry that this history never proposed came with its image, and is older than its start.
	g.epochAt = cmp.Or(g.proposedAt[g.applied+1], since)
	h.takeLoan()
	if h.takenOver {
		return
	}
	h.reach("cold start")
	lackedMarker := func(id uint64) bool {
		n := h.world.node(id)
		lastAt := n.forgotAt
		if d := n.disks[g.id]; d != nil {
			lastAt = max(lastAt, d.joinedLateAt)
		}
		// A loss just before the last epoch's entry was proposed may have come too late for it.
		return lastAt > max(0, since-epochSlack)
	}
	isCold := func(seat *tampv1.Seat) bool { return slices.ContainsFunc(seat.Claimants(), lackedMarker) }
	// Trusted disks start without the members that do not answer, and cannot know about those.
	excused := h.days.trustsDisks && isQuorum(h.placement.Shards[g.id], isCold)
	for _, seat := range h.placement.Shards[g.id].Voters() {
		if !isCold(seat) && !excused {
			h.fail("%v begins epoch %d, although node %d has kept its marker since %v", h, number, seat.Holder, since)
		}
	}
	h.recordFault(&check.Fault{Kind: "cold start", Effect: check.Effect_EFFECT_COLD_START, Shard: &g.id}, h.now, 0)
}

// mustKnowToken reports whether an upload is of an epoch that this history has been in, or that its chain has passed through.
func (w *world) mustKnowToken(name rules.ObjectName) bool {
	const mostTokens = 1 << 24 // No simulated epoch issues so many, and two epochs are further apart.
	shard, known := rules.ShardOfTableID(name.Table), len(w.worlds) == 1
	for first := range w.groups[shard].firstTokens {
		known = known || name.Counter-first < mostTokens
	}
	for l := w.store.heads[shard]; l != nil; l = l.parent {
		known = known || l.state != nil && name.Counter-l.state.Reader().Chain().GetEpoch().GetFirstCounter() < mostTokens
	}
	return known && w.worlds[0].plan.genesis.GetLevel() >= wire.Level4
}

// noteProposed precedes a write.
func (g *group) noteProposed(write *storedWrite, now time.Duration) {
	for _, e := range write.entries {
		if e.index > g.applied && g.proposedAt[e.index] == 0 {
			g.proposedAt[e.index] = now
		}
	}
}
