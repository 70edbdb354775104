package shard

import (
	"cmp"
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

// rebalance hands leadership back to the preferred member, unless that one has asked to be spared. One shard has nothing to balance.
func (l *leader) rebalance() {
	if l.cfg.Genesis.GetShards() == 1 || l.now-l.rebalancedAt < rebalanceEvery {
		return
	}
	l.rebalancedAt = l.now
	preferred := l.cfg.Replica.Members[0]
	spared := func(link *doorLink) bool { return link.member == preferred && link.relieved }
	if preferred != l.cfg.Replica.ID && !slices.ContainsFunc(l.doors, spared) {
		l.replica.TransferLeadership(preferred)
	}
}

// handOver passes leadership to the first of these members that holds the shard, if any does.
func (l *leader) handOver(successors []uint64) {
	holds := func(member uint64) bool { return slices.Contains(l.cfg.Replica.Members, member) }
	if i := slices.IndexFunc(successors, holds); i >= 0 {
		l.replica.TransferLeadership(successors[i])
	}
}

// timeCommit measures what doors compare members by.
func (l *leader) timeCommit(p *proposal) {
	took := min(l.now-p.cutAt, maxLag)
	l.commitTime = (3*cmp.Or(l.commitTime, took) + took) / 4
}

// recentCommitTime is 0 for an idle shard, whose last entries say nothing of its member now.
func (l *leader) recentCommitTime() time.Duration {
	if l.now-l.cutAt > maxLag {
		return 0
	}
	return l.commitTime
}
