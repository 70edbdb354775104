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
	leavePoll        = 2 * time.Millisecond
)

// leave makes the node dispensable while it still serves, so that nobody has to find out that it has gone.
func (m *member) leave(ctx context.Context) {
	if len(m.placement().Current()) == 1 {
		return
	}
	m.handOver()
	m.door.mailbox.post(func(time.Duration) { m.door.door.Leave() })
	for deadline := time.Now().Add(timing.Drain); m.door.sessions.Load() > 0 && ctx.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(leavePoll)
	}
	// Meanwhile a shard may have come back to this member, by an election or a move that was already decided.
	m.handOver()
}

func (m *member) handOver() {
	var shards sync.WaitGroup
	for _, h := range m.hosted() {
		shards.Go(h.handOver)
	}
	shards.Wait()
}

// handOver returns once another member leads the shard, or none can in time.
func (h *shardHost) handOver() {
	if h.member.genesis.Replicas == 1 || !h.isLoaded() {
		return
	}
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
