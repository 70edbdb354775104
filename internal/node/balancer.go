package node

import (
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/core/balance"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// balancerHost runs the member's balancer, and is its Env.
type balancerHost struct {
	node     *Node
	member   *member
	mailbox  *mailbox
	balancer *balance.Balancer
	// status is nil for the first second.
	status atomic.Pointer[tampv1.BalancerStatus]
	store  atomic.Pointer[balance.StoreHealth]
	// These are the balancer's, as of its last report.
	decider      atomic.Uint64
	storesDiffer atomic.Bool
}

func newBalancerHost(n *Node, m *member) *balancerHost {
	h := &balancerHost{node: n, member: m}
	h.store.Store(&balance.StoreHealth{})
	h.mailbox = m.scheduler.mailbox(h)
	h.balancer = balance.New(n.now(), m.id, m.genesis.Shards, h)
	return h
}

func (h *balancerHost) tick(now time.Duration) {
	if h.balancer.Tick(now) {
		h.status.Store(h.balancer.Status(now))
		h.decider.Store(h.balancer.Decider())
		h.storesDiffer.Store(h.balancer.StoresDiffer())
	}
}

func (*balancerHost) advance(time.Duration) bool { return false }

func (h *balancerHost) deliver(b batch, from uint64, load *wire.Load) {
	b.offer(h.mailbox, func(now time.Duration) { h.balancer.Receive(now, from, load) })
}

// SetStoreHealth says how the store serves this member. It does nothing until the member has started.
func (n *Node) SetStoreHealth(health balance.StoreHealth) {
	if m := n.member.Load(); m != nil {
		m.balancer.store.Store(&health)
	}
}

// Self implements balance.Env.
func (h *balancerHost) Self() balance.Self {
	removed := h.member.placement().Member(h.member.id).GetState() != tampv1.MemberState_MEMBER_STATE_ACTIVE
	self := balance.Self{DiskWait: h.member.log.wait(), Leaving: removed || h.node.leaving.Load(), Store: *h.store.Load()}
	self.Trips = h.member.transport.TakeTrips()
	if h.node.ReadsSlowly() || h.node.diskIsFull() {
		self.DiskWait = max(self.DiskWait, unfitAfter)
	}
	for i, replica := range h.member.seated() {
		v := replica.view.Load()
		self.Replicas = append(self.Replicas, v.status)
		if i == 0 {
			self.Paused = v.settings.GetBalancerPaused()
		}
	}
	return self
}

// Broadcast implements balance.Env.
func (h *balancerHost) Broadcast(load *wire.Load) { h.member.transport.Broadcast(load) }

// HandOver implements balance.Env.
func (h *balancerHost) HandOver(shard uint32, to uint64) {
	if replica := h.member.loadedShard(shard); replica != nil {
		replica.logger.Info("the balancer moves the lead", "to", h.member.name(to))
		replica.mailbox.offer(func(time.Duration) { replica.shard.HandOver(to) })
	}
}

// ShedClients implements balance.Env.
func (h *balancerHost) ShedClients(shed bool) {
	door := h.member.door
	door.mailbox.offer(func(time.Duration) { door.door.Shed(shed) })
}

// MemberName implements balance.Env.
func (h *balancerHost) MemberName(id uint64) string { return h.member.name(id) }
