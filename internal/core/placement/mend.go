package placement

import (
	"cmp"
	"slices"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A member that has long been dead is marked absent, and the seats are laid out as if it were being removed. Unlike a
// removal, that ends by itself: the member gets seats again when it returns. See journal/second-failures.md.

const defaultMendAfter = 5 * time.Minute

// MendAfter returns how long a member must be dead before its replicas move to others. It is 0 if they never do.
func MendAfter(settings *tampv1.Settings) time.Duration {
	if settings == nil || settings.MendAfterMs == nil {
		return defaultMendAfter
	}
	return time.Duration(settings.GetMendAfterMs()) * time.Millisecond
}

// silenceForMost reports whether most of the members that answer cannot reach one that does not, and since when they say so.
// So one cut link takes nobody's replicas, and a new leader of shard 0 does not start the wait afresh.
// A member of an earlier release does not say, and counts as agreeing with the mover.
func (r *round) silenceForMost(member uint64) (length time.Duration, lost bool) {
	if r.isUp(member) {
		return 0, false
	}
	var silences []uint64
	for _, status := range r.statuses {
		if ms, says := status.GetUnreachedMs()[member]; ms > 0 || !says {
			silences = append(silences, ms)
		}
	}
	most := len(r.statuses)/2 + 1
	if len(silences) < most {
		return 0, false
	}
	slices.Sort(silences)
	return time.Duration(silences[len(silences)-most]) * time.Millisecond, true
}

// passOverFullTargets finds another member for a dead member's seat, if the planned one has no room. The shard is a replica
// short meanwhile, which matters more than an even layout.
func (r *round) passOverFullTargets() {
	for shard, s := range r.Shards {
		for _, seat := range s.Seats {
			if seat.IsMoving() || s.IsGrowing() || !r.dead[seat.Holder] || r.shouldHoldSeats(seat.Holder) || ShortOf(r.statuses[seat.Target]) == "" {
				continue
			}
			if to := r.standIn(uint32(shard), seat); to != nil {
				seat.Target = to.Id
				// The shard's other moves were planned around the first target, and could now crowd a zone.
				for _, other := range s.Seats {
					if r.shouldHoldSeats(other.Holder) {
						other.Target = 0
					}
				}
			}
		}
	}
}

// standIn returns the member with the fewest seats that can take one more, within the rule for zones, or nil.
func (r *round) standIn(shard uint32, seat *tampv1.Seat) (best *tampv1.Member) {
	members, load := active(r.Placement), map[uint64]int{}
	for _, s := range r.Shards {
		for _, each := range s.Seats {
			load[cmp.Or(each.Target, each.Holder)]++
		}
	}
	mostInAZone := max(r.ReplicasWanted()/2, crowding(members, r.ReplicasWanted()))
	for _, m := range members {
		inZone, fits := 1, r.isUp(m.Id) && ShortOf(r.statuses[m.Id]) == "" && r.SeatOf(shard, m.Id) == nil
		for _, other := range r.Shards[shard].Seats {
			next := other.Holder
			if !r.shouldHoldSeats(next) {
				next = cmp.Or(other.Target, next)
			}
			if fits = fits && next != m.Id; other != seat && sameZone(m, r.Member(next)) {
				inZone++
			}
		}
		if fits && inZone <= mostInAZone && (best == nil || load[m.Id] < load[best.Id]) {
			best = m
		}
	}
	return best
}

// noteReturns gives absent members seats again. Each must first have heard of its absence, and so dropped the replicas that it has lost.
func (r *round) noteReturns() {
	for _, m := range r.Current() {
		if m.Absent && r.statuses[m.Id].GetPlacement().Member(m.Id).GetAbsent() {
			m.Absent = false
			plan(r.Placement)
		}
	}
}

// noteAbsences marks the members that have been dead for long, if the others can take their place.
func (r *round) noteAbsences(longDead []*tampv1.Member) {
	longDead = slices.DeleteFunc(longDead, func(m *tampv1.Member) bool { return m.Absent || m.IsLeaving() })
	if len(longDead) == 0 || WhyNotMend(r.Placement, r.isUp) != "" {
		return
	}
	for _, m := range longDead {
		m.Absent = true
	}
	plan(r.Placement)
}

// WhyNotMend says why the members that are up cannot hold every replica, or returns "".
//
// They may not if that would give one zone a majority of some shard. Take three zones, of which one is lost. With its
// replicas in the other two, a commit could be acknowledged on the disks of one zone alone, and be lost with that zone.
func WhyNotMend(p *tampv1.Placement, isUp func(member uint64) bool) string {
	replicas := p.ReplicasWanted()
	up := slices.DeleteFunc(active(p), func(m *tampv1.Member) bool { return !isUp(m.Id) })
	switch {
	case replicas == 1:
		return "they have no other copy"
	case len(up) < replicas:
		return "there is no spare member"
	case crowding(up, replicas) > max(replicas/2, crowding(active(p), replicas)):
		return "one zone would then hold a majority of their shards' replicas"
	}
	return ""
}

// crowding returns the most seats of a group that one zone must hold. Every group of a layout has the same.
func crowding(members []*tampv1.Member, replicas int) (most int) {
	g := layOut(members, 1, replicas)[0]
	for place, m := range members {
		count := 0
		for otherPlace, other := range members {
			if g.has(otherPlace) && (otherPlace == place || sameZone(m, other)) {
				count++
			}
		}
		most = max(most, count)
	}
	return most
}
