package node

import (
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A replicaSet is the replicas that a member runs. It never changes: a new set replaces it when a seat moves.
type replicaSet struct {
	byShard []*shardHost // Nil where the member has no replica.
	all     []*shardHost
}

func newReplicaSet(byShard []*shardHost) *replicaSet {
	return &replicaSet{byShard, slices.DeleteFunc(slices.Clone(byShard), func(h *shardHost) bool { return h == nil })}
}

// hosted returns the member's replicas as they are now. Two calls may give different lists.
func (m *member) hosted() []*shardHost { return m.replicas.Load().all }

// shard returns the member's replica of a shard, or nil.
func (m *member) shard(id uint32) *shardHost {
	if byShard := m.replicas.Load().byShard; uint64(id) < uint64(len(byShard)) {
		return byShard[id]
	}
	return nil
}

func (m *member) placement() *tampv1.Placement { return m.addresses.Placement() }

// Placement returns the newest placement that this node knows, or nil before init. It must not be changed.
func (n *Node) Placement() *tampv1.Placement {
	if m := n.member.Load(); m != nil {
		return m.placement()
	}
	return nil
}
