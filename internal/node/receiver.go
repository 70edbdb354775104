package node

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/quarrystone/tamp/internal/node/logstore"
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
	for _, sm := range parcel.ShardMessages {
		if h := m.shard(sm.Shard); h != nil && sm.Message != nil {
			h.offer(func(now time.Duration) { h.shard.Replica().Receive(now, from, sm.Message) })
		}
	}
	for _, f := range parcel.Forwards {
		m.deliverForward(from, f)
	}
	for _, report := range parcel.Reports {
		m.deliverReport(from, report)
	}
}

func (m *member) deliverForward(from uint64, f *wire.Forward) {
	if h := m.shard(f.Shard); h != nil && len(f.Ids) == len(f.Commands) {
		h.offer(func(now time.Duration) { h.shard.Forward(now, from, f) })
	}
}

func (m *member) deliverReport(from uint64, r *wire.Report) {
	if r.Shard < m.genesis.Shards {
		m.door.mailbox.offer(func(now time.Duration) { m.door.door.Report(now, from, r) })
	}
}

func (r receiver) Lend(ctx context.Context, request *wire.CopySnapshotRequest) (snapshot *wire.Snapshot, _ func(io.Writer) error, _ error) {
	h, err := r.hosting(request.Shard)
	if err != nil {
		return nil, nil, err
	}
	var state io.WriterTo
	err = h.await(ctx, func(now time.Duration, c *call) {
		replica, ticket := h.shard.Replica(), request.Ticket
		if request.WithTail {
			ticket = replica.Ticket()
		}
		replica.Lend(now, ticket, func(at *wire.Snapshot, frozen io.WriterTo) {
			if !c.claim() {
				return
			}
			snapshot, state = at, frozen
			if request.WithTail && frozen != nil {
				state = stateWithTail{&wire.Tail{Entries: replica.Unapplied()}, frozen}
			}
			c.done <- nil
		})
	})
	if err == nil && state == nil {
		err = errors.New("it has restarted or entered a new term since it offered")
	}
	return snapshot, func(w io.Writer) error { return logstore.SendSnapshot(w, state) }, err
}

// Founded relies on a shard starting only after all its members have answered, which they do only after init.
func (r receiver) Founded(id uint64) bool {
	m := r.member.Load()
	shards := shardsOf(m.genesis, id)
	for _, shard := range shards {
		if h := m.shard(shard); h != nil && h.founded.Load() {
			return true
		}
	}
	return len(shards) == 0
}
