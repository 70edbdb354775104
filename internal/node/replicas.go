package node

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/placement"
	"github.com/quarrystone/tamp/internal/core/replica"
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

// seated returns the replicas that take part in their groups, or are recovering in order to.
func (m *member) seated() []*shardHost {
	return slices.DeleteFunc(slices.Clone(m.hosted()), func(h *shardHost) bool { return !isSeated(h.view.Load().status) })
}

// mayBeOnOldCopy reports whether any replica has found its disk to be old, is in the middle of a move that has ended, or has yet to look.
func (m *member) mayBeOnOldCopy() bool {
	return slices.ContainsFunc(m.hosted(), func(h *shardHost) bool {
		select {
		case <-h.loaded:
			seat := m.placement().SeatOf(h.id, m.id)
			return h.old.Load() || h.unseated.Load() && seat != nil && !seat.IsMoving()
		default:
			return true
		}
	})
}

func isSeated(s *tampv1.ShardStatus) bool {
	return s.State != tampv1.ReplicaState_REPLICA_STATE_ARRIVING && s.State != tampv1.ReplicaState_REPLICA_STATE_DEPARTED
}

// setReplica adds a replica, or with nil removes one. Only followPlacement calls it.
func (m *member) setReplica(shard uint32, h *shardHost) {
	byShard := slices.Clone(m.replicas.Load().byShard)
	byShard[shard] = h
	m.replicas.Store(newReplicaSet(byShard))
}

// followPlacement starts and drops replicas as the placement changes, until the node stops.
func (n *Node) followPlacement(m *member) {
	for {
		changed := n.PlacementChanged()
		p := m.placement()
		for id := range m.genesis.Shards {
			if err := n.followSeat(m, p, id); err != nil {
				n.fail(n.diskFault("delete a replica that has moved", err))
				return
			}
		}
		if placement.HasLeft(p, m.id) {
			m.door.mailbox.post(func(time.Duration) { m.door.door.Leave() })
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *Node) followSeat(m *member, p *tampv1.Placement, shard uint32) error {
	h, seat := m.shard(shard), p.SeatOf(shard, m.id)
	if h != nil && h.seat == seat.GetId() {
		h.placement.Store(p)
		return nil
	}
	if h != nil {
		if err := h.checkHandedOver(); err != nil {
			return err
		}
		if err := h.drop(); err != nil {
			return err
		}
		h.logger.Info("deleted the replica, whose seat has moved")
	}
	if seat != nil {
		h = newShardHost(n, m, shard, p)
		h.logger.Info("taking a seat", "from", m.name(seat.Claimants()[0]))
		m.setReplica(shard, h)
		h.start(replica.Boot{})
	}
	return nil
}

// checkHandedOver is for a replica whose seat has moved. A lone one's moves only once it has stopped, so one that has not is from
// an old copy of the folder. So then are the others that had no marker to vouch for them.
func (h *shardHost) checkHandedOver() error {
	if h.member.genesis.Replicas > 1 {
		return nil
	}
	if err := h.awaitStart(); err != nil {
		return err
	}
	holds := false
	if err := h.call(h.ctx, func(time.Duration) { holds = h.shard.Replica().HoldsSeat() }); err != nil || !holds {
		return err
	}
	h.logger.Error("this replica has not handed over its seat, which has moved, so the data folder is an old copy; its other shards wait for an override")
	for _, other := range h.member.hosted() {
		if err := other.awaitStart(); err != nil {
			return err
		}
		if other.unvouched.Swap(false) {
			other.mailbox.post(func(time.Duration) { other.shard.Replica().Distrust() })
		}
	}
	return nil
}

func (h *shardHost) awaitStart() error {
	select {
	case <-h.loaded:
		return nil
	case <-h.node.ctx.Done():
		return ErrClosed
	}
}

// drop stops a replica and deletes what the disk holds of it. If the node stops first, its next boot does the rest.
func (h *shardHost) drop() error {
	m, stopped := h.member, h.node.ctx.Done()
	if err := h.awaitStart(); err != nil {
		return err
	}
	m.setReplica(h.id, nil)
	if err := h.call(h.ctx, func(time.Duration) { h.dropped = true }); err != nil {
		return err
	}
	h.cancel()
	h.background.Wait()
	h.segments.Close()
	select {
	case m.log.forgets <- h.id:
	case <-stopped:
		return ErrClosed
	}
	select {
	case <-m.log.forgotten:
		return h.snapshots.DeleteAll()
	case <-stopped:
		return ErrClosed
	}
}

// forgetOtherSeats runs at boot. It deletes what the disk holds of seats that the member no longer has.
func (h *logHost) forgetOtherSeats(boots []replica.Boot) error {
	m := h.member
	for shard := range m.genesis.Shards {
		host, state := m.shard(shard), boots[shard].State
		if host != nil && (state == nil || replica.SeatOnDisk(state, m.id) == host.seat) {
			continue
		}
		if state != nil {
			if err := h.log.Forget(shard); err != nil {
				return err
			}
		}
		boots[shard] = replica.Boot{}
		if err := h.node.folder.Snapshots(shard).DeleteAll(); err != nil {
			return err
		}
	}
	return nil
}
