package placement

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A member counts as dead once it has not answered for this long, which outlasts a restart.
	deadAfter = 5 * time.Second
	// A member that has no seat left is removed once its clients have gone, or after this long.
	drainPatience = 5 * time.Second
	// A copy costs both members a core, so each takes part in one at a time. A dead member's shards are a replica short, and hurry.
	liveMovesAtOnce, deadMovesAtOnce = 1, 4
)

// A Mover carries out a placement's targets. It runs where shard 0 leads. It remembers only how long it has waited,
// so another can take over at any moment. The zero value is ready.
type Mover struct {
	// MendAfter is how long a member must be dead before it counts as absent. 0 means never.
	MendAfter time.Duration
	// By member: when it was first seen to be silent, to be so for most members, and to have no seat left.
	silentSince, lostSince, emptySince map[uint64]time.Duration
}

// A round is one look at the cluster, and the changes that follow from it.
type round struct {
	*tampv1.Placement
	statuses map[uint64]*tampv1.NodeStatus
	dead     map[uint64]bool
}

// Next returns the placement that should follow, or nil if there is nothing to change yet. It is given the status of each
// member that answers. While it is paused, moves end or are cancelled as usual, but none starts.
func (m *Mover) Next(now time.Duration, p *tampv1.Placement, statuses []*tampv1.NodeStatus, paused bool) *tampv1.Placement {
	r := &round{Placement: proto.CloneOf(p), statuses: map[uint64]*tampv1.NodeStatus{}, dead: map[uint64]bool{}}
	for _, status := range statuses {
		r.statuses[status.GetId()] = status
	}
	if m.silentSince == nil {
		m.silentSince, m.lostSince, m.emptySince = map[uint64]time.Duration{}, map[uint64]time.Duration{}, map[uint64]time.Duration{}
	}
	var longDead []*tampv1.Member
	for _, member := range r.Current() {
		silence := lasted(m.silentSince, member.Id, !r.isUp(member.Id), now)
		ofMost, lost := r.silenceForMost(member.Id)
		ofMost = max(ofMost, lasted(m.lostSince, member.Id, lost, now))
		if r.dead[member.Id] = max(silence, ofMost) >= deadAfter; m.MendAfter > 0 && ofMost >= max(m.MendAfter, deadAfter) && !paused {
			longDead = append(longDead, member)
		}
		// It must have heard that it has no seat before it can have sent its clients away.
		status := r.statuses[member.Id]
		drained := status == nil || status.GetSessions() == 0 && HasLeft(status.GetPlacement(), member.Id)
		if empty := HasLeft(p, member.Id); lasted(m.emptySince, member.Id, empty, now) >= drainPatience || empty && drained {
			member.State = tampv1.MemberState_MEMBER_STATE_REMOVED
		}
	}
	r.noteZones()
	r.noteReturns()
	r.noteAbsences(slices.DeleteFunc(longDead, (*tampv1.Member).IsRemoved))
	for shard := range uint32(len(r.Shards)) {
		for _, seat := range r.Shards[shard].Seats {
			r.follow(shard, seat)
		}
		r.followGrowth(shard)
	}
	if !paused {
		r.passOverFullTargets()
		r.startMoves()
	}
	if proto.Equal(r.Placement, p) {
		return nil
	}
	r.Version++
	return r.Placement
}

// lasted returns for how long something has been true of a member, or 0.
func lasted(since map[uint64]time.Duration, member uint64, holds bool, now time.Duration) time.Duration {
	if !holds {
		delete(since, member)
		return 0
	}
	if _, ok := since[member]; !ok {
		since[member] = now
	}
	return now - since[member]
}

func (r *round) isUp(member uint64) bool { return r.statuses[member] != nil }

func (r *round) shouldHoldSeats(member uint64) bool {
	return !r.Member(member).IsLeaving() && !r.Member(member).Absent
}

// replica returns a member's view of a shard, if it is from the given seat.
func (r *round) replica(member uint64, shard uint32, seat *tampv1.Seat) *tampv1.ShardStatus {
	status := r.statuses[member]
	for _, s := range slices.Concat(status.GetShards(), status.GetMoving()) {
		if s.Shard == shard && s.Seat == seat.Id {
			return s
		}
	}
	return nil
}

// isRunning reports whether a seat's holder takes part in its group, in the seat's present epoch.
func (r *round) isRunning(shard uint32, seat *tampv1.Seat) bool {
	s := r.replica(seat.Holder, shard, seat)
	return s.GetLeader() != 0 && s.GetSeatEpoch() == seat.Epoch
}

// noteZones records the zones that members were started with. Members get theirs one restart at a time, so it plans only once all have one.
func (r *round) noteZones() {
	changed := false
	for _, member := range r.Current() {
		if status := r.statuses[member.Id]; status != nil && status.Zone != member.Zone {
			member.Zone, changed = status.Zone, true
		}
	}
	if changed && !slices.ContainsFunc(active(r.Placement), func(m *tampv1.Member) bool { return m.Zone == "" }) {
		plan(r.Placement)
	}
}

// follow records the end of a seat's move, or turns it away from a holder that has died.
func (r *round) follow(shard uint32, seat *tampv1.Seat) {
	own := r.replica(seat.Holder, shard, seat)
	switch {
	case own.GetState() == tampv1.ReplicaState_REPLICA_STATE_DEPARTED && own.GetSeatEpoch() >= seat.Epoch:
		// An override lost the record of a move that had happened. The holder needs a later epoch than that move's.
		seat.Epoch = own.GetSeatEpoch() + 1
	case !seat.IsMoving():
	case r.isRunning(shard, seat):
		seat.Former = nil
	case !r.dead[seat.Holder]:
		r.yieldToDead(shard, seat)
	case len(r.Shards[shard].Seats) == 1 && !r.Member(seat.Holder).IsLeaving():
		// It may have the only copy of what it has acknowledged, so only an operator gives it up.
	case r.mayTake(shard, seat):
		assign(seat, seat.Target)
	case slices.ContainsFunc(seat.Former, r.isUp):
		intended := seat.Holder
		assign(seat, seat.Former[slices.IndexFunc(seat.Former, r.isUp)])
		if seat.Target == 0 && r.shouldHoldSeats(intended) {
			seat.Target = intended
		}
	}
}

// yieldToDead cancels a handover that waits for a dead member of its shard, because that member's seat would wait for the handover.
func (r *round) yieldToDead(shard uint32, seat *tampv1.Seat) {
	running := slices.IndexFunc(seat.Former, func(member uint64) bool { return r.replica(member, shard, seat).GetLeader() != 0 })
	if running >= 0 && slices.ContainsFunc(r.Shards[shard].Seats, func(other *tampv1.Seat) bool { return r.dead[other.Holder] }) {
		assign(seat, seat.Former[running])
		// The dead member's seat may have been meant for the holder that now stays.
		plan(r.Placement)
	}
}

// mayTake reports whether a seat's target is up, has room, and has no other seat in the shard.
func (r *round) mayTake(shard uint32, seat *tampv1.Seat) bool {
	held := r.SeatOf(shard, seat.Target)
	return seat.Target != 0 && r.isUp(seat.Target) && ShortOf(r.statuses[seat.Target]) == "" && (held == nil || held == seat)
}

// ShortOf names a resource of which a member has too little to be given another replica, or returns "".
func ShortOf(member *tampv1.NodeStatus) string {
	for _, resource := range member.GetResources() {
		if resource.UsedBytes >= resource.LimitBytes {
			return resource.Name
		}
	}
	return ""
}

func assign(seat *tampv1.Seat, member uint64) {
	seat.Former = slices.DeleteFunc(seat.Claimants(), func(id uint64) bool { return id == member })
	seat.Holder = member
	seat.Epoch++
	if seat.Target == member {
		seat.Target = 0
	}
}

// startMoves starts at most one in each shard, and only as many as the members can bear.
func (r *round) startMoves() {
	busy := map[uint64]int{}
	for _, shard := range r.Shards {
		for _, seat := range shard.Seats {
			for _, member := range seat.Claimants() {
				if seat.IsMoving() || seat.Growth == tampv1.Growth_GROWTH_LEARNING {
					busy[member]++
				}
			}
		}
	}
	for shard := range uint32(len(r.Shards)) {
		for _, seat := range r.Shards[shard].Seats {
			hasRoom := busy[seat.Holder] < liveMovesAtOnce && busy[seat.Target] < liveMovesAtOnce
			if r.dead[seat.Holder] {
				hasRoom = busy[seat.Target] < deadMovesAtOnce
			}
			if hasRoom && r.mayTake(shard, seat) && r.mayMove(shard, seat) {
				busy[seat.Holder]++
				busy[seat.Target]++
				assign(seat, seat.Target)
			}
		}
		r.startGrowth(shard, busy)
	}
}

// mayMove lets a live seat move only while all of its shard's are running. A dead member's seat moves only if that member is
// absent or being removed, and the others make a majority, since it is recovered from them.
func (r *round) mayMove(shard uint32, seat *tampv1.Seat) bool {
	if slices.ContainsFunc(r.Shards[shard].Seats, (*tampv1.Seat).IsMoving) {
		return false
	}
	seats, running := r.Shards[shard].Voters(), 0
	for _, other := range seats {
		if r.isRunning(shard, other) {
			running++
		}
	}
	if r.dead[seat.Holder] {
		return !r.shouldHoldSeats(seat.Holder) && running > len(seats)/2
	}
	return running == len(seats) && !r.Shards[shard].IsGrowing()
}
