package shipper

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
)

// The other shards give shard 0 this long beyond its watch, and then go by their own.
const firstsLead = time.Second

// leadOfFirst is less beside a distant store, where the first link takes as long as four readings of the head, and is due all the same.
func (s *Shipper) leadOfFirst() time.Duration {
	return firstsLead - min(2*firstsLead, 4*s.start.reading)
}

// watch returns how long a cold start waits for another copy's link. A copy can win in no shorter silence of its original's.
func (v view) watch(longest time.Duration) time.Duration {
	return min(longest, max(2*v.shipEvery(), leastWatch))
}

// heedHints favours an original over its copy. A copy has had a cold start, and waits for the original to write a link.
func (s *Shipper) heedHints(ctx context.Context, v view, head *chain.Head) error {
	if s.cfg.MayClaim != nil {
		if err := s.cfg.MayClaim(ctx); err != nil {
			return waiting{err.Error(), askEvery}
		}
	}
	if v.IsSettled(v.GetEpoch().GetLink()) || v.Phase() == chainstate.Arriving || head.Last == "" {
		return nil
	}
	waited := s.since(s.start.at)
	if s.id == catalog.ClusterShard {
		waited = s.since(s.unhinderedAt) // The head would show a link from before this replica led.
	}
	left := v.watch(s.cfg.Watch) - waited
	switch {
	case s.id == catalog.ClusterShard && left > 0:
		return waiting{"after a cold start, it first watches the store for another copy of the cluster", min(left, 4*askEvery)}
	case s.id != catalog.ClusterShard && waited < s.cfg.WaitForFirst && s.waitsForFirst(ctx, v, left+s.leadOfFirst() <= 0):
		return waiting{"after a cold start, it first waits for shard 0 to find the store its own", askEvery}
	}
	return nil
}

// waitsForFirst reports whether a shard should still leave the first claim to shard 0. That one may be down or stuck while
// this one acknowledges commits. So this one watches its chain too, and waits beyond that only on a sign of another copy.
func (s *Shipper) waitsForFirst(ctx context.Context, v view, watched bool) bool {
	if s.start.first == nil {
		s.start.first, watched = s.headOfFirst(ctx, v), false
	}
	brief, cancel := context.WithTimeout(ctx, askEvery)
	defer cancel()
	switch first, err := chores.AskChain(brief, s.shard, catalog.ClusterShard); {
	case err == nil && !first.MayClaim():
		return true
	case err == nil && first.IsSettled(first.GetEpoch().GetLink()):
		return false
	case !watched:
		return true
	}
	// This cluster's shard 0 would have begun a new turn.
	then, now := s.start.first.Link.Name, s.headOfFirst(ctx, v)
	return now == nil || now.Link.Name > then && now.Link.Name.Claim() == then.Claim()
}

// headOfFirst returns nil if the store does not say.
func (s *Shipper) headOfFirst(ctx context.Context, v view) *chain.Head {
	at, err := s.site(v)
	if err != nil {
		return nil
	}
	head, _ := at.OfShard(catalog.ClusterShard).Head(ctx)
	return head
}
