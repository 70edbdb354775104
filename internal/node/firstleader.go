package node

// FirstLeader returns the member that leads the lowest shard of which this node has a replica, or 0 if it knows of none.
func (n *Node) FirstLeader() uint64 {
	for shard := range n.Genesis().GetShards() {
		if h, err := n.hosting(shard); err == nil {
			return h.view.Load().status.Leader
		}
	}
	return 0
}
