package shard

import (
	"slices"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Long enough that a member which hands over in order to stop is gone by then.
const rebalanceEvery = 5 * time.Second

// Members returns the members that hold a shard. The first is its preferred leader.
// Groups are laid end to end around the members, so replicas and leaders both spread evenly.
func Members(genesis *tampv1.Genesis, shard uint32) []uint64 {
	all, replicas := genesis.GetMembers(), int(genesis.GetReplicas())
	group := make([]uint64, replicas)
	for i := range group {
		group[i] = all[(int(shard)*replicas+i)%len(all)].GetId()
	}
	distinctGroups := 1
	for distinctGroups*replicas%len(all) != 0 {
		distinctGroups++
	}
	first := int(shard) / distinctGroups % replicas
	return slices.Concat(group[first:], group[:first])
}

// rebalance hands leadership back to the preferred member. One shard has nothing to balance.
func (l *leader) rebalance() {
	if l.cfg.Genesis.GetShards() == 1 || l.now-l.rebalancedAt < rebalanceEvery {
		return
	}
	l.rebalancedAt = l.now
	if preferred := l.cfg.Replica.Members[0]; preferred != l.cfg.Replica.ID {
		l.replica.TransferLeadership(preferred)
	}
}
