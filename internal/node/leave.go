package node

import (
	"context"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/timing"
)

const (
	// Close waits this long for another member to take over a shard.
	handOverPatience = time.Second
	// A voucher takes two round trips and two syncs.
	voucherPatience = 4 * time.Second
	leavePoll       = 2 * time.Millisecond
)

// leave makes the node dispensable while it still serves, so that nobody has to find out that it has gone.
func (m *member) leave(ctx context.Context) {
	if len(m.placement().Current()) == 1 {
		return
	}
	m.onEveryReplica((*shardHost).handOver)
	m.door.mailbox.post(func(time.Duration) { m.door.door.Leave() })
	for deadline := time.Now().Add(timing.Drain); m.door.sessions.Load() > 0 && ctx.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(leavePoll)
	}
	// Meanwhile a shard may have come back to this member, by an election or a move that was already decided.
	m.onEveryReplica((*shardHost).handOver)
	if len(m.transport.Unconnected()) < len(m.placement().Current())-1 {
		m.onEveryReplica((*shardHost).stopCleanly)
	}
}

// onEveryReplica is for those that have loaded, and have peers.
func (m *member) onEveryReplica(do func(*shardHost)) {
	var shards sync.WaitGroup
	for _, h := range m.hosted() {
		if m.genesis.Replicas > 1 && h.isLoaded() {
			shards.Go(func() { do(h) })
		}
	}
	shards.Wait()
}

// stopCleanly returns once the replica has left any voucher that its next boot may need, or cannot in time.
func (h *shardHost) stopCleanly() {
	ctx, cancel := context.WithTimeout(h.ctx, voucherPatience)
	defer cancel()
	for stopped := false; ; time.Sleep(leavePoll) {
		err := h.call(ctx, func(time.Duration) {
			h.shard.Replica().Stop()
			stopped = h.shard.Replica().Stopped()
		})
		if err != nil || stopped {
			return
		}
	}
}

// handOver returns once another member leads the shard, or none can in time.
func (h *shardHost) handOver() {
	ctx, cancel := context.WithTimeout(h.node.ctx, handOverPatience)
	defer cancel()
	for led := false; ; led = true {
		var status replica.Status
		err := h.call(ctx, func(time.Duration) {
			status = h.shard.Replica().Status()
			h.shard.Replica().TransferLeadership(0)
		})
		// A leader that has stepped down stays until its successor has won: that may need its vote.
		if err != nil || status.Leader != h.member.id && (status.Leader != 0 || !led) {
			return
		}
		time.Sleep(leavePoll)
	}
}
