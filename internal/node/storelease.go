package node

import "cmp"

// FirstLeader returns the member that leads the lowest shard of which this node has a replica, or 0 if it knows of none.
func (n *Node) FirstLeader() uint64 {
	for shard := range n.Genesis().GetShards() {
		if h, err := n.hosting(shard); err == nil {
			return h.view.Load().status.Leader
		}
	}
	return 0
}

// WhyCommitsWait says why this node's replica of a shard had no store lease at its last status, or took no writes for want of a link.
// It is "" if neither was so, or if there is no replica.
func (n *Node) WhyCommitsWait(shard uint32) string {
	h, err := n.hosting(shard)
	if err != nil {
		return ""
	}
	chain := h.view.Load().status.GetChain()
	return cmp.Or(chain.GetNoStoreLease(), chain.GetWritesWait())
}

// LeaderOfShard0 returns the member that lately led shard 0, or 0. Unlike FirstLeader, it needs no replica of that shard.
func (n *Node) LeaderOfShard0() uint64 {
	if m := n.member.Load(); m != nil {
		return m.balancer.decider.Load()
	}
	return 0
}

// StoresDiffer reports whether some member has lately said that it has another store than the rest.
func (n *Node) StoresDiffer() bool {
	m := n.member.Load()
	return m != nil && m.balancer.storesDiffer.Load()
}
