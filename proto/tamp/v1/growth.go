package tampv1

import "slices"

// AddedSeats returns the ids of the seats that a shard of three replicas can gain. They are above any member's.
func AddedSeats() []uint64 { return []uint64{1_000_004, 1_000_005} }

// GrowthOf returns the step that a shard with these seats is in.
func GrowthOf(seats []*Seat) Growth { return seats[len(seats)-1].GetGrowth() }

// Growth returns the step that the shard is in.
func (s *ShardPlacement) Growth() Growth { return GrowthOf(s.GetSeats()) }

// IsGrowing reports whether the shard has gained seats that are not yet like the others.
func (s *ShardPlacement) IsGrowing() bool {
	return s.Growth() == Growth_GROWTH_LEARNING || s.Growth() == Growth_GROWTH_JOINT
}

// Voters returns the shard's seats, without those that only learn.
func (s *ShardPlacement) Voters() []*Seat {
	return slices.DeleteFunc(slices.Clone(s.GetSeats()), func(seat *Seat) bool { return seat.Growth == Growth_GROWTH_LEARNING })
}

// ReplicasWanted returns how many replicas each shard has, once the placement is Settled.
func (p *Placement) ReplicasWanted() int { return max(int(p.GetReplicas()), len(p.Shards[0].Seats)) }
