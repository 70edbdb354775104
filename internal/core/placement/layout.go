package placement

import (
	"math/bits"
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A group is the members that hold one shard, as a bit for each place in the list of active members.
type group uint64

func (g group) has(place int) bool { return g>>place&1 != 0 }

func (g group) shares(other group) int { return bits.OnesCount64(uint64(g & other)) }

// plan sets the seats' targets for the active members. The layout comes first, and moving few seats second.
func plan(p *tampv1.Placement) {
	members := active(p)
	current := make([]group, len(p.Shards))
	for i, shard := range p.Shards {
		for _, seat := range shard.Seats {
			if place := slices.Index(members, p.Member(seat.Holder)); place >= 0 {
				current[i] |= 1 << place
			}
		}
	}
	wanted := nearest(current, layOut(members, len(p.Shards), p.ReplicasWanted()), members)
	for i, shard := range p.Shards {
		var entering []*tampv1.Member
		for place, m := range members {
			if wanted[i].has(place) && !current[i].has(place) {
				entering = append(entering, m)
			}
		}
		var vacated []*tampv1.Seat
		for _, seat := range shard.Seats {
			seat.Target = 0
			if place := slices.Index(members, p.Member(seat.Holder)); place < 0 || !wanted[i].has(place) {
				vacated = append(vacated, seat)
			}
		}
		shard.Newcomers = nil
		for _, m := range setTargets(p, vacated, entering) {
			shard.Newcomers = append(shard.Newcomers, m.Id)
		}
	}
}

// setTargets keeps a seat within its zone where it can, so that the zones stay apart between one move and the next.
// It returns the members that are left without one.
func setTargets(p *tampv1.Placement, seats []*tampv1.Seat, entering []*tampv1.Member) []*tampv1.Member {
	for _, anyZone := range []bool{false, true} {
		for _, seat := range seats {
			i := slices.IndexFunc(entering, func(m *tampv1.Member) bool { return anyZone || sameZone(m, p.Member(seat.Holder)) })
			if seat.Target == 0 && i >= 0 {
				seat.Target = entering[i].Id
				entering = slices.Delete(entering, i, i+1)
			}
		}
	}
	return entering
}

func sameZone(a, b *tampv1.Member) bool { return a.Zone != "" && a.Zone == b.Zone }

// layOut makes a group for each shard. Each seat goes to the zone that has the fewest in its group, and there to the member
// that has the fewest seats. Ties go to the first member, so the same groups recur, and each member has few companions.
func layOut(members []*tampv1.Member, shards, replicas int) []group {
	groups, seats := make([]group, shards), make([]int, len(members))
	for i := range groups {
		crowding := make([]int, len(members))
		for range replicas {
			best := -1
			for place := range members {
				better := best < 0 || crowding[place] < crowding[best] || crowding[place] == crowding[best] && seats[place] < seats[best]
				if !groups[i].has(place) && better {
					best = place
				}
			}
			groups[i] |= 1 << best
			seats[best]++
			for place, m := range members {
				if sameZone(m, members[best]) {
					crowding[place]++
				}
			}
		}
	}
	return groups
}

// nearest gives each shard one of the groups. It lets members trade places in the layout for as long as that saves a move.
func nearest(current, groups []group, members []*tampv1.Member) []group {
	best, kept := match(current, groups)
	for improved := true; improved; {
		improved = false
		for a := range members {
			for b := range a {
				if !interchangeable(members, a, b) {
					continue
				}
				if other, otherKept := match(current, swap(best, a, b)); otherKept > kept {
					best, kept, improved = other, otherKept, true
				}
			}
		}
	}
	return best
}

// interchangeable reports whether two members can trade places without bringing two seats of a shard into one zone.
func interchangeable(members []*tampv1.Member, a, b int) bool {
	alone := func(place int) bool {
		return !slices.ContainsFunc(members, func(m *tampv1.Member) bool { return m != members[place] && sameZone(m, members[place]) })
	}
	return sameZone(members[a], members[b]) || alone(a) && alone(b)
}

func swap(groups []group, a, b int) []group {
	swapped := slices.Clone(groups)
	for i, g := range swapped {
		if g.has(a) != g.has(b) {
			swapped[i] ^= 1<<a | 1<<b
		}
	}
	return swapped
}

// match pairs shards with groups, the most alike first. It returns the groups by shard, and how many seats stay where they are.
func match(current, groups []group) (matched []group, kept int) {
	matched, free := make([]group, len(current)), slices.Clone(groups)
	for shared := groups[0].shares(groups[0]); shared >= 0; shared-- {
		for shard, now := range current {
			if matched[shard] != 0 {
				continue
			}
			if i := slices.IndexFunc(free, func(g group) bool { return g.shares(now) == shared }); i >= 0 {
				matched[shard], kept = free[i], kept+shared
				free = slices.Delete(free, i, i+1)
			}
		}
	}
	return matched, kept
}
