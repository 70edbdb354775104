package tampv1

import (
	"cmp"
	"fmt"
	"slices"
)

// Current returns the members that have not been removed, by id.
func (p *Placement) Current() []*Member {
	return slices.DeleteFunc(slices.Clone(p.GetMembers()), (*Member).IsRemoved)
}

// Member returns the member with an id, even a removed one, or nil.
func (p *Placement) Member(id uint64) *Member {
	if id == 0 || id > uint64(len(p.GetMembers())) {
		return nil
	}
	return p.Members[id-1]
}

// Named returns the latest member to have had a name, or nil.
func (p *Placement) Named(name string) *Member {
	for _, m := range slices.Backward(p.GetMembers()) {
		if m.Name == name {
			return m
		}
	}
	return nil
}

// Name returns a member's name, or a stand-in if this placement is too old to know it.
func (p *Placement) Name(id uint64) string {
	if m := p.Member(id); m != nil {
		return m.Name
	}
	return fmt.Sprint("member ", id)
}

// Holders returns the member that holds each of a shard's voting seats. A seat that is moving counts as its earlier holder's.
func (p *Placement) Holders(shard uint32) []uint64 {
	var holders []uint64
	for _, seat := range p.Shards[shard].Voters() {
		holders = append(holders, seat.Claimants()[0])
	}
	return holders
}

// Hosts returns every member that may have a voting replica of a shard.
func (p *Placement) Hosts(shard uint32) []uint64 {
	var hosts []uint64
	for _, seat := range p.Shards[shard].Voters() {
		hosts = append(hosts, seat.Claimants()...)
	}
	return hosts
}

// SeatOf returns the seat for which a member keeps a replica of a shard, or nil if it keeps none.
func (p *Placement) SeatOf(shard uint32, member uint64) *Seat {
	for _, seat := range p.Shards[shard].Seats {
		if slices.Contains(seat.Claimants(), member) {
			return seat
		}
	}
	return nil
}

// Moves counts the seats that are moving or being added, and those that wait their turn.
func (p *Placement) Moves() (moving, waiting int) {
	for _, shard := range p.GetShards() {
		if waiting += len(shard.Newcomers); shard.IsGrowing() {
			moving += len(AddedSeats())
		}
		for _, seat := range shard.Seats {
			if seat.IsMoving() {
				moving++
			}
			if seat.Target != 0 {
				waiting++
			}
		}
	}
	return moving, waiting
}

// Settled reports whether every change of members has been carried out.
func (p *Placement) Settled() bool {
	moving, waiting := p.Moves()
	return moving+waiting == 0 && !slices.ContainsFunc(p.GetMembers(), (*Member).IsLeaving)
}

// Supersedes reports whether p is newer than another placement of the same cluster.
func (p *Placement) Supersedes(other *Placement) bool {
	return cmp.Or(cmp.Compare(p.GetVersion(), other.GetVersion()), cmp.Compare(p.GetNonce(), other.GetNonce())) > 0
}

// IsLeaving reports whether the member's removal has begun and not ended.
func (m *Member) IsLeaving() bool { return m.GetState() == MemberState_MEMBER_STATE_LEAVING }

// IsRemoved reports whether the member is out of the cluster.
func (m *Member) IsRemoved() bool { return m.GetState() == MemberState_MEMBER_STATE_REMOVED }

// IsMoving reports whether a move has begun and is not yet known to have ended.
func (s *Seat) IsMoving() bool { return len(s.GetFormer()) > 0 }

// Claimants returns the members that may have the seat's replica. The last is the one that should.
func (s *Seat) Claimants() []uint64 { return append(slices.Clip(s.Former), s.Holder) }

// AdviceForEmptyMember says what to do about a member that has lost its disk, given the address of another.
func (g *Genesis) AdviceForEmptyMember(other string) string {
	if g.GetReplicas() == 1 {
		return "its shards have no other replica, so restart it with its disk, or restore a backup into empty data folders"
	}
	return "start it with --name and --join " + other + " so that it recovers"
}
