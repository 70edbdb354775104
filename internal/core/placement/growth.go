package placement

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// FixedReplicas is what an operator is told who asks for any other change in the number of replicas.
const FixedReplicas = "Three replicas can become five. Otherwise the number of replicas is fixed at init; for another, restore a backup into a new cluster"

// Grow returns the placement in which every shard is to have so many replicas, or nil if that is already so.
func Grow(p *tampv1.Placement, replicas uint32) (*tampv1.Placement, error) {
	switch has, members := p.ReplicasWanted(), len(active(p)); {
	case replicas == 0 || int(replicas) == has:
		return nil, nil
	case has != 3 || replicas != 5:
		return nil, fmt.Errorf("the cluster's number of replicas is %d. %s", has, FixedReplicas)
	case members < int(replicas):
		return nil, fmt.Errorf("%d replicas need as many members, and there would be %d", replicas, members)
	}
	next := proto.CloneOf(p)
	next.Replicas = replicas
	return replanned(p, next), nil
}

// followGrowth announces a shard's next step once its leader says that all five replicas have finished this one.
// Unlike the rest of this package, the safety of the data rests on that.
func (r *round) followGrowth(shard uint32) {
	step, seats := r.Shards[shard].Growth(), r.Shards[shard].Seats
	finished := func(seat *tampv1.Seat) bool { return r.replica(seat.Holder, shard, seat).GetFinishedGrowth() == step }
	if r.Shards[shard].IsGrowing() && slices.ContainsFunc(seats, finished) && !slices.ContainsFunc(seats, (*tampv1.Seat).IsMoving) {
		for _, seat := range seats[len(seats)-len(tampv1.AddedSeats()):] {
			seat.Growth++
		}
	}
}

// startGrowth adds a shard's seats, if all that it has are running and its newcomers have room.
func (r *round) startGrowth(shard uint32, busy map[uint64]int) {
	s := r.Shards[shard]
	isUnready := func(member uint64) bool {
		return !r.isUp(member) || ShortOf(r.statuses[member]) != "" || busy[member] >= liveMovesAtOnce || r.SeatOf(shard, member) != nil
	}
	isUnsettled := func(seat *tampv1.Seat) bool { return seat.IsMoving() || !r.isRunning(shard, seat) }
	if len(s.Newcomers) == 0 || slices.ContainsFunc(s.Newcomers, isUnready) || slices.ContainsFunc(s.Seats, isUnsettled) {
		return
	}
	for i, id := range tampv1.AddedSeats() {
		s.Seats = append(s.Seats, &tampv1.Seat{Id: id, Holder: s.Newcomers[i], Epoch: 1, Growth: tampv1.Growth_GROWTH_LEARNING})
		busy[s.Newcomers[i]]++
	}
	s.Newcomers = nil
}
