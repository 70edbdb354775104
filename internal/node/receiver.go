package node

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/node/transport"
	"github.com/quarrystone/tamp/internal/wire"
)

// receiver is the node as its peers see it. It implements transport.Receiver.
type receiver struct{ *Node }

func (r receiver) Transport() *transport.Transport {
	if m := r.member.Load(); m != nil {
		return m.transport
	}
	return nil
}

func (r receiver) Deliver(from uint64, parcel *wire.Parcel) {
	m := r.member.Load()
	defer m.flush()
	m.scheduler.exchange(func(b batch) {
		for _, sm := range parcel.ShardMessages {
			if h := m.loadedShard(sm.Shard); h != nil && sm.Message != nil {
				b.offer(h.mailbox, func(now time.Duration) { h.shard.Replica().Receive(now, from, sm.Message) })
			}
		}
		for _, f := range parcel.Forwards {
			m.deliverForward(b, from, f)
		}
		for _, report := range parcel.Reports {
			m.deliverReport(b, from, report)
		}
		for _, load := range parcel.Loads {
			m.balancer.deliver(b, from, load)
		}
	})
	if !m.door.patient.Load() {
		return
	}
	if slices.ContainsFunc(parcel.ShardMessages, hasEntries) {
		m.appends.hear(from, r.now())
	}
	if slices.ContainsFunc(parcel.Forwards, hasCommands) {
		m.forwards.hear(from, r.now())
		m.flusher.mailbox.wake()
	}
}

func hasEntries(m *wire.ShardMessage) bool { return replica.IsAppend(m.Message) }

func hasCommands(f *wire.Forward) bool { return len(f.Ids) > 0 }

func (n *Node) peerLost(peer uint64) {
	m := n.member.Load()
	if m == nil {
		return
	}
	m.scheduler.together(func(b batch) {
		for _, h := range m.hosted() {
			if h.isLoaded() {
				b.offer(h.mailbox, func(time.Duration) { h.shard.Replica().PeerLost(peer) })
			}
		}
	})
}

// loadedShard leaves out a shard that is still loading. Messages for it would be stale by the time it ran.
func (m *member) loadedShard(id uint32) *shardHost {
	if h := m.shard(id); h != nil && h.isLoaded() {
		return h
	}
	return nil
}

func (m *member) deliverForward(b batch, from uint64, f *wire.Forward) {
	if h := m.loadedShard(f.Shard); h != nil {
		b.offer(h.mailbox, func(now time.Duration) { h.shard.Forward(now, from, f) })
	}
}

func (m *member) deliverReport(b batch, from uint64, r *wire.Report) {
	if r.Shard < m.genesis.Shards {
		b.offer(m.door.mailbox, func(now time.Duration) { m.door.door.Report(now, from, r) })
	}
}

// Founded relies on a shard starting only after all the founders have answered, which they do only after init.
func (r receiver) Founded(id uint64) bool {
	m := r.member.Load()
	if id > uint64(len(m.genesis.Members)) {
		return true // It was added later, and waits for no init.
	}
	if isSpread(m.genesis) {
		return !slices.Contains(m.founding.Load().GetUnmet(), id)
	}
	return slices.ContainsFunc(m.hosted(), func(h *shardHost) bool { return h.founded.Load() }) || m.placement().GetVersion() > 0
}
