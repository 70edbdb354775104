package takeover

import (
	"context"
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// refuseCutOff asks the members of the cluster that wrote shard 0's head. One that is cut off from the store looks stopped
// there, and would go on acknowledging commits after it has lost.
func (p *plan) refuseCutOff(ctx context.Context) error {
	if p.AskStrangers == nil {
		return nil
	}
	head, err := p.target.OfShard(catalog.ClusterShard).Head(ctx)
	if err != nil {
		return p.target.cannotRead(err)
	}
	where, leader := head.Link.Header.GetWhereabouts(), ""
	nodes := p.AskStrangers(ctx, where.GetAddresses())
	if i := slices.IndexFunc(nodes, func(node *tampv1.NodeStatus) bool { return p.hasLeftTarget(node, head.Link.Header) }); i >= 0 && !p.req.GetOldStoreGone() {
		return refusef("the cluster has moved from %s to another store, %s, which has its later changes, and its member at %q still runs. Use that cluster, "+
			"or stop it and add --moved-to with that store's address. If that store is lost, or this is a rehearsal in an older copy of the bucket, add --old-store-gone",
			p.target.location.GetEndpoint(), nodes[i].GetSettings().GetStore().GetEndpoint(), where.GetAddresses()[i])
	}
	for i, node := range nodes {
		switch {
		case node.GetGenesis().GetClusterId() != where.GetCluster():
		case p.goesOnElsewhere(node, head.Link.Header):
			return nil
		case slices.ContainsFunc(node.GetShards(), func(s *tampv1.ShardStatus) bool {
			return s.GetLeader() == node.GetId() && s.GetChain().GetPhase() == chainstate.Open
		}):
			leader = where.GetAddresses()[i]
		}
	}
	if leader == "" {
		return nil
	}
	return refusef(`another cluster is still running on this store: its member at %q takes writes, though it does not save them here. `+
		`Mend its way to the store, or stop all its members. For a rehearsal beside it, use "tamp clone"`, leader)
}

// hasLeftTarget reports whether a node's cluster has moved to another store since it wrote the target's head. A store that
// was down at that move has no seal, and may not have its note yet. It is known by its head, since it may have several addresses.
// A rehearsal that began in a copy of the target has never had the target, and so has not left it.
func (p *plan) hasLeftTarget(node *tampv1.NodeStatus, head *wire.LinkHeader) bool {
	genesis, store := node.GetGenesis(), node.GetSettings().GetStore()
	sameHistory := genesis.GetClusterId() == head.GetWhereabouts().GetCluster() || genesis.GetClonedFrom() == nil && genesis.Source() == p.target.ID
	return sameHistory && store != nil && !store.SameObjects(p.target.location) && slices.ContainsFunc(node.GetShards(), func(s *tampv1.ShardStatus) bool {
		return s.GetShard() == catalog.ClusterShard && s.GetChain().GetForkedAfter() < head.GetName() && head.GetName() <= s.GetChain().GetLeftStoreAfter()
	})
}

// goesOnElsewhere reports whether the target is only a copy of the store in which a node has saved later links.
func (p *plan) goesOnElsewhere(node *tampv1.NodeStatus, head *wire.LinkHeader) bool {
	return !node.GetSettings().GetStore().SameObjects(p.target.location) && slices.ContainsFunc(node.GetShards(), func(s *tampv1.ShardStatus) bool {
		return s.GetShard() == catalog.ClusterShard && s.GetChain().GetSettledLink() > head.GetName()
	})
}
