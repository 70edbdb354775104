package shard

import (
	"time"
)

// Long enough that a member which hands over in order to stop is gone by then.
const rebalanceEvery = 5 * time.Second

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
