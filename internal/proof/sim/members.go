package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/placement"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// In a moving run an operator adds and removes members beside the faults, and the shipped mover moves their seats.
// No move is recorded as a fault, so every time bound must hold across them.

const (
	maxNodes = 9
	// A member that is killed for its removal stays down for this long, so that it is taken for dead.
	deathTime = 9 * time.Second
)

func (w *world) startChangingMembers() {
	if !w.plan.moving {
		return
	}
	var next func()
	next = func() {
		if w.weather.healed {
			return
		}
		w.after(w.between(0, 3*time.Second), next)
		if s := pick(w, w.nodes...).server; s != nil {
			s.run(s.changeMembers)
		}
	}
	w.after(w.between(0, time.Second), next)
}

// changeMembers adds a member, removes one or takes a removal back. A change that is refused, or that loses to another, is given up.
func (s *server) changeMembers() {
	p := s.node.placement
	member := pick(s.world, p.Current()...)
	next, _ := placement.Remove(p, []string{member.Name})
	grown, _ := placement.Grow(p, 5)
	switch {
	case grown != nil:
		next = grown
	case member.IsLeaving():
		next, _ = placement.Add(p, []*tampv1.Member{member})
	case (next == nil || s.oneIn(3)) && len(p.Members) < maxNodes:
		next, _ = placement.Add(p, []*tampv1.Member{{}})
	case next != nil && s.oneIn(3) && len(s.plan.faults) > 0:
		s.killForRemoval(s.world.node(member.Id))
	}
	s.propose(next)
}

func (w *world) killForRemoval(n *node) {
	start, restart := w.now, w.takeDown(n, true)
	w.weather.deathsEndAt = w.now + deathTime
	w.after(deathTime, func() {
		restart()
		w.after(aftermath, w.reviewOutage) // No other fault may follow, and an outage is recorded only at its end.
		w.recordFault(&check.Fault{Kind: "death", Target: fmt.Sprint("n", n.id), Effect: check.Effect_EFFECT_FAILOVER}, start, aftermath)
	})
}

func (s *server) propose(next *tampv1.Placement) {
	if next == nil || s.dead {
		return
	}
	next.Nonce = s.Uint64()
	commandTo(s.process, s, new(uint32(catalog.ClusterShard)), &wire.Command{Op: &wire.Command_Place{Place: next}}, func(o *wire.Outcome) {
		s.learn(o.GetPlacement())
	})
}

func (w *world) seatsMove() bool { return w.plan.moving || w.days.mendAfter > 0 }

// startMover also has the server gossip its placement.
func (s *server) startMover() {
	if !s.seatsMove() {
		return
	}
	var mover placement.Mover
	var look, gossip func()
	look = func() {
		s.after(s.between(100*ms, 200*ms), look)
		h := s.hosts[catalog.ClusterShard]
		if h == nil || !h.leads() {
			mover = placement.Mover{}
			return
		}
		s.learn(h.shard.Catalog().Reader().Placement())
		mover.MendAfter = s.days.mendAfter
		if !s.dead {
			s.propose(mover.Next(s.now, s.node.placement, s.statuses(), false))
		}
	}
	gossip = func() {
		s.after(s.between(200*ms, 800*ms), gossip)
		s.gossip()
	}
	s.after(0, look)
	s.after(0, gossip)
}

// statuses returns as much as the mover needs of each member that would answer.
func (s *server) statuses() (statuses []*tampv1.NodeStatus) {
	for _, n := range s.nodes {
		if n.server == nil || n.server.pauses > 0 || !s.connected(s.node.id, n.id) {
			continue
		}
		status := &tampv1.NodeStatus{Id: n.id, Zone: n.placement.Member(n.id).GetZone(), Placement: n.placement, Sessions: uint64(n.server.door.Sessions())}
		for _, h := range n.server.hosts {
			if h != nil {
				r := h.status
				status.Shards = append(status.Shards, &tampv1.ShardStatus{Shard: h.group.id, State: r.State, Leader: r.Leader, Seat: r.Seat, SeatEpoch: r.Epoch, FinishedGrowth: r.FinishedGrowth})
			}
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func (s *server) gossip() {
	p := s.node.placement
	for _, n := range s.nodes {
		if n != s.node && p.Supersedes(n.placement) {
			s.send(s.node.id, n.id, func(peer *server) { peer.learn(p) })
		}
	}
}

// learn stores a newer placement, and acts on it.
func (s *server) learn(p *tampv1.Placement) {
	if s.dead || !p.Supersedes(s.node.placement) {
		return
	}
	s.node.placement = p
	s.noteDecided(p)
	s.gossip()
	if p.Member(s.node.id).IsRemoved() {
		s.reach("member removed")
		s.crash(s.node, false)
		return
	}
	s.followPlacement()
}

// noteDecided starts the members that a placement adds.
func (w *world) noteDecided(p *tampv1.Placement) {
	if !p.Supersedes(w.placement) {
		return
	}
	w.logf("placement: %v", p)
	if slices.ContainsFunc(p.Members, (*tampv1.Member).GetAbsent) {
		w.reach("member absent")
	}
	for shard, after := range p.Shards {
		if after.Growth() != w.placement.Shards[shard].Growth() {
			w.reach(after.Growth().String())
			defer w.reviewOutage()
		}
		for i, before := range w.placement.Shards[shard].Seats {
			if i < len(after.Seats) && slices.Contains(before.Former, after.Seats[i].Holder) {
				w.reach("move cancelled")
			}
		}
	}
	w.placement = p
	for _, m := range p.Members[min(len(w.nodes), len(p.Members)):] {
		n := &node{id: m.Id, placement: p, disks: make([]*disk, len(w.groups)), skew: w.between(0, time.Hour)}
		w.nodes = append(w.nodes, n)
		w.boot(n)
	}
}

// followPlacement starts and drops replicas, at a boot and at each change.
func (s *server) followPlacement() {
	n, p := s.node, s.node.placement
	for _, g := range s.groups {
		seat, h, d := p.SeatOf(g.id, n.id), s.hosts[g.id], n.disks[g.id]
		if h != nil && h.seat == seat.GetId() {
			h.shard.SetPlacement(p)
			s.wake(&h.loop)
			continue
		}
		if h != nil || d != nil && d.state != nil && replica.SeatOnDisk(decode[wire.DiskState](s.world, d.state), n.id) != seat.GetId() {
			s.dropReplica(g)
		}
		if seat == nil {
			continue
		}
		if n.disks[g.id] == nil || n.disks[g.id].state == nil {
			n.forgotAt = s.now
		}
		if n.disks[g.id] == nil {
			n.disks[g.id] = newDisk()
		}
		g.everHosted[n.id] = true
		s.hosts[g.id] = s.startHost(g, n.disks[g.id])
	}
	if placement.HasLeft(p, n.id) {
		s.door.Leave()
		s.wake(&s.doorLoop)
	}
}

func (s *server) dropReplica(g *group) {
	if h := s.hosts[g.id]; h != nil {
		h.dropped, h.status.State = true, tampv1.ReplicaState_REPLICA_STATE_DEPARTED
	}
	// A disk that was rolled back may be owed a seat that it has yet to hear of.
	empty := newDisk()
	empty.forgetful = s.node.disks[g.id].forgetful && s.placement.SeatOf(g.id, s.node.id) != nil
	s.hosts[g.id], s.node.disks[g.id] = nil, empty
	s.reviewOutage()
}

func (h *host) isSeated() bool {
	return h.status.State != tampv1.ReplicaState_REPLICA_STATE_ARRIVING && h.status.State != tampv1.ReplicaState_REPLICA_STATE_DEPARTED
}

// inspectMove notes the steps of a move, and lets a fault fall on each.
func (h *host) inspectMove(before replica.Status) {
	const arriving, departed = tampv1.ReplicaState_REPLICA_STATE_ARRIVING, tampv1.ReplicaState_REPLICA_STATE_DEPARTED
	if h.isSeated() && h.status.Epoch > h.group.epochs[h.seat] {
		h.group.epochs[h.seat] = h.status.Epoch
		h.reviewOutage()
	}
	switch state := h.status.State; {
	case state == before.State:
	case state == arriving:
		h.trip("arrival")
	case state == departed:
		h.reviewOutage()
		h.trip("departure")
	case before.State == arriving && len(h.status.WaitingFor) > 0:
		h.reach("seat recovered without a handover")
	case before.State == arriving:
		h.reach("seat handed over")
		h.trip("handover")
	}
}

// isQuorum reports whether some of a shard's seats make one.
func isQuorum(s *tampv1.ShardPlacement, counts func(*tampv1.Seat) bool) bool {
	isMajority := func(seats []*tampv1.Seat) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(seats), counts)) < len(seats)
	}
	return isMajority(s.Voters()) && (!s.IsGrowing() || isMajority(s.Seats[:3]))
}

// mayHaveForgotten reports whether a seat counts among those that have lost state, if a node now forgets
// and goes back to a placement. One that is moving counts, since it may have to be recovered without its holder.
func (w *world) mayHaveForgotten(g *group, seat *tampv1.Seat, victim *node, earlier *tampv1.Placement) bool {
	if d := w.node(seat.Holder).disks[g.id]; seat.IsMoving() || seat.Holder == victim.id || d.forgetful || len(d.rotten) > 0 || !d.joined {
		return true
	}
	return earlier.SeatOf(g.id, victim.id).GetId() == seat.Id || slices.ContainsFunc(w.nodes, func(n *node) bool {
		return n.id != seat.Holder && n.placement.SeatOf(g.id, n.id).GetId() == seat.Id && n.disks[g.id] != nil && n.disks[g.id].forgetful
	})
}

// unmoved names something that a change of members still has to do, or returns "".
func (w *world) unmoved() string {
	if !w.placement.Settled() {
		return fmt.Sprintf("seats are still to move: %v", w.placement)
	}
	for _, n := range w.nodes {
		if m := w.placement.Member(n.id); m.GetAbsent() && !m.IsRemoved() {
			return fmt.Sprintf("node %d is still absent", n.id)
		}
		if w.placement.Supersedes(n.placement) && !n.placement.Member(n.id).IsRemoved() {
			return fmt.Sprintf("node %d has an old placement", n.id)
		}
	}
	return ""
}
