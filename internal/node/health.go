package node

import (
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/core/placement"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// Clients have left a node whose loop is stuck for this long, and a leader with such a disk has handed over.
	unfitAfter = 2 * time.Second
	// By now a restart is likelier to help than to hurt.
	stuckAfter = time.Minute
)

// Stuck says what has made no progress for a minute, or returns "". Waiting for other members, or for room on the disk, is not being stuck.
func (n *Node) Stuck() string { return n.stalled(stuckAfter) }

func (n *Node) stalled(limit time.Duration) string {
	m := n.member.Load()
	if m == nil {
		return ""
	}
	if age := n.now() - time.Duration(m.door.tickedAt.Load()); age > limit {
		return fmt.Sprintf("its door has not run for %v; check its CPU and memory", age.Round(time.Second))
	}
	if age := m.log.wait(); age > limit && !n.diskIsFull() {
		return fmt.Sprintf("a write to its disk has taken %v so far; check the disk", age.Round(time.Second))
	}
	for _, h := range m.hosted() {
		if age := h.viewAge(h.view.Load()); age > limit {
			return fmt.Sprintf("its replica of shard %d has not run for %v; check its CPU and memory", h.id, age.Round(time.Second))
		}
	}
	return ""
}

// Unfit says why this node should get no traffic, or returns "". It waits for none of the node's loops.
func (n *Node) Unfit() string {
	m, err := n.running()
	if err != nil {
		return err.Error()
	}
	if n.leaving.Load() {
		return "it is stopping"
	}
	if placement.HasLeft(m.placement(), m.id) {
		return "it is being removed"
	}
	if n.diskIsFull() {
		return "its disk is full"
	}
	if m.balancer.store.Load().Other {
		return `its address for the store leads to another store than the other members'; see "A member has another store" in the runbook`
	}
	if n.ReadsSlowly() {
		return fmt.Sprintf("a read of its disk has taken over %v so far; check the disk", unfitAfter)
	}
	if why := n.stalled(unfitAfter); why != "" {
		return why
	}
	for _, h := range m.hosted() {
		if h.view.Load().status.State == tampv1.ReplicaState_REPLICA_STATE_RECOVERING {
			return fmt.Sprintf("it is recovering shard %d", h.id)
		}
	}
	if !n.Serving() {
		return "it reaches the leader of no shard, or of fewer than another node does"
	}
	return ""
}

// viewAge is 0 until the shard's loop has begun, since loading a large snapshot takes a while.
func (h *shardHost) viewAge(v *view) time.Duration {
	if v.at == 0 {
		return 0
	}
	return h.node.now() - v.at
}
