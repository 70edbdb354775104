package placement

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A fleet stands in for the members. A seat's holder runs as soon as it is up, unless the fleet is slow, or a handover waits for a third member.
type fleet struct {
	*testing.T
	*tampv1.Placement
	mover        Mover
	now          time.Duration
	down         map[uint64]bool
	zones        map[uint64]string
	slow, paused bool
	resources    []*tampv1.Resource
	moves        int
	// amend, if it is set, may change each member's status.
	amend func(*tampv1.NodeStatus)
	// sitting is the member that last ran each seat.
	sitting map[[2]uint64]uint64
}

func newFleet(t *testing.T, members int, shards, replicas uint32) *fleet {
	genesis := &tampv1.Genesis{Shards: shards, Replicas: replicas}
	for id := range uint64(members) {
		genesis.Members = append(genesis.Members, &tampv1.Member{Id: id + 1, Name: fmt.Sprint("n", id+1)})
	}
	return &fleet{T: t, Placement: Initial(genesis), down: map[uint64]bool{}, zones: map[uint64]string{}, sitting: map[[2]uint64]uint64{}}
}

func (f *fleet) take(next *tampv1.Placement, err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
	if next == nil {
		return
	}
	for shard, after := range next.Shards {
		hosts, moving := []uint64{}, 0
		for i, seat := range after.Seats {
			hosts = append(hosts, seat.Claimants()...)
			if before := slices.Concat(f.Shards[shard].Seats, after.Seats[len(f.Shards[shard].Seats):])[i]; seat.Holder != before.Holder {
				f.moves++
				if seat.Epoch <= before.Epoch || !slices.Contains(seat.Former, before.Holder) {
					f.Fatalf("%v became %v", before, seat)
				}
			}
			if seat.IsMoving() {
				moving++
			}
		}
		if moving > 1 || len(slices.Compact(slices.Sorted(slices.Values(hosts)))) != len(hosts) ||
			slices.ContainsFunc(hosts, func(id uint64) bool { return next.Member(id).IsRemoved() }) {
			f.Fatalf("shard %d has the seats %v", shard, after.Seats)
		}
	}
	f.Placement = next
}

func (f *fleet) add(zones ...string) {
	var members []*tampv1.Member
	for i, zone := range zones {
		members, f.zones[uint64(len(f.Members)+i+1)] = append(members, &tampv1.Member{Zone: zone}), zone
	}
	f.take(Add(f.Placement, members))
}

func (f *fleet) remove(names ...string) { f.take(Remove(f.Placement, names)) }

// runs returns the member that runs a seat now.
func (f *fleet) runs(shard uint32, seat *tampv1.Seat) uint64 {
	key := [2]uint64{uint64(shard), seat.Id}
	short := slices.ContainsFunc(f.Shards[shard].Seats, func(s *tampv1.Seat) bool { return f.down[s.Holder] })
	if seat.IsMoving() && f.down[seat.Former[0]] { // It is recovered from a majority.
		up := slices.DeleteFunc(slices.Clone(f.Shards[shard].Seats), func(s *tampv1.Seat) bool { return s == seat || f.down[s.Holder] })
		short = f.down[seat.Holder] || 2*len(up) < len(f.Shards[shard].Seats)
	}
	if !seat.IsMoving() || !f.slow && !short {
		f.sitting[key] = seat.Holder
	}
	return f.sitting[key]
}

func (f *fleet) finished(shard uint32) tampv1.Growth {
	if f.slow || slices.ContainsFunc(f.Shards[shard].Seats, func(s *tampv1.Seat) bool { return f.down[s.Holder] }) {
		return tampv1.Growth_GROWTH_NONE
	}
	return f.Shards[shard].Growth()
}

func (f *fleet) run(rounds int) {
	for range rounds {
		var statuses []*tampv1.NodeStatus
		for _, m := range f.Current() {
			status := &tampv1.NodeStatus{Id: m.Id, Zone: f.zones[m.Id], Placement: f.Placement, Resources: f.resources}
			for _, shard := range ShardsOf(f.Placement, m.Id) {
				if seat := f.SeatOf(shard, m.Id); f.runs(shard, seat) == m.Id {
					status.Shards = append(status.Shards, &tampv1.ShardStatus{Shard: shard, Seat: seat.Id, SeatEpoch: seat.Epoch, Leader: 1, FinishedGrowth: f.finished(shard)})
				}
			}
			if f.amend != nil {
				f.amend(status)
			}
			if !f.down[m.Id] {
				statuses = append(statuses, status)
			}
		}
		f.now += time.Second
		f.take(f.mover.Next(f.now, f.Placement, statuses, f.paused), nil)
	}
}

func (f *fleet) settle() {
	f.Helper()
	for rounds := 0; rounds == 0 || !f.Settled(); rounds++ {
		if f.run(1); rounds > 500 {
			f.Fatalf("the moves do not end: %v", f.Placement)
		}
	}
}

// spread returns the difference between the members' numbers of seats, and the most companions that any has.
func (f *fleet) spread() (gap, companions int) {
	var counts []int
	for _, m := range f.Current() {
		var others []uint64
		for _, shard := range ShardsOf(f.Placement, m.Id) {
			others = append(others, f.Holders(shard)...)
		}
		counts = append(counts, len(ShardsOf(f.Placement, m.Id)))
		companions = max(companions, len(slices.Compact(slices.Sorted(slices.Values(others))))-1)
	}
	return slices.Max(counts) - slices.Min(counts), companions
}

// crowding returns the most seats of one shard that share a zone.
func (f *fleet) crowding() (most int) {
	for shard := range uint32(len(f.Shards)) {
		seats := map[string]int{}
		for _, holder := range f.Holders(shard) {
			seats[f.zones[holder]]++
			most = max(most, seats[f.zones[holder]])
		}
	}
	return most
}

func TestSeatsMoveToEvenCountsAndFewCompanions(t *testing.T) {
	for _, replicas := range []uint32{1, 3, 5} {
		f := newFleet(t, int(replicas), 24, replicas)
		for len(f.Members) < 24 {
			f.add("")
			f.settle()
			if gap, companions := f.spread(); gap > 1 || companions > 2*(int(replicas)-1) {
				t.Errorf("%d members, %d replicas: seat counts differ by %d, and one has %d companions", len(f.Members), replicas, gap, companions)
			}
		}
	}
}

func TestGrowingAndReplacingMoveNoMoreSeatsThanTheyMust(t *testing.T) {
	f := newFleet(t, 3, 24, 3)
	f.add("", "", "", "", "", "")
	f.settle()
	if _, companions := f.spread(); f.moves != 48 || companions != 2 {
		t.Errorf("growing to 9 moved %d seats, and left a member with %d companions", f.moves, companions)
	}
	f.moves = 0
	f.add("")
	f.remove("n2")
	if f.settle(); f.moves != 8 || !f.Member(2).IsRemoved() {
		t.Errorf("replacing one of 9 moved %d seats: %v", f.moves, f.Members)
	}
}

func TestAShardsSeatsAreKeptInSeparateZones(t *testing.T) {
	f := newFleet(t, 6, 24, 3)
	for i, zone := range strings.Split("aabbcc", "") {
		if f.settle(); f.moves > 0 {
			t.Fatalf("seats moved when only %d members had a zone", i)
		}
		f.zones[uint64(i+1)] = zone
	}
	if f.settle(); f.crowding() != 1 {
		t.Fatalf("%d seats of a shard share a zone", f.crowding())
	}
	f.add("a", "a", "a", "b")
	for f.remove("n5"); !f.Settled(); f.run(1) {
		if f.crowding() != 1 {
			t.Fatalf("on the way, %d seats of a shard share a zone", f.crowding())
		}
	}
}

func TestMovesWaitForAResumeForRoomAndForEveryReplica(t *testing.T) {
	f := newFleet(t, 3, 6, 3)
	f.add("")
	f.paused = true
	f.run(10)
	f.paused, f.resources = false, []*tampv1.Resource{{Name: "memory", UsedBytes: 9, LimitBytes: 8}}
	f.run(10)
	f.resources, f.down[1] = nil, true
	if f.run(10); f.moves > 0 {
		t.Fatalf("%d seats moved while paused, while memory was short, or while a replica was down", f.moves)
	}
	f.remove("n1")
	if f.settle(); f.moves != 6 || len(f.Current()) != 3 {
		t.Errorf("removing a dead member moved %d seats, and left %v", f.moves, f.Current())
	}
}

func TestAMoveToAMemberThatDiesIsCancelledAndLaterRepeated(t *testing.T) {
	f := newFleet(t, 3, 1, 3)
	f.add("")
	f.remove("n1")
	f.slow = true
	f.run(1)
	f.slow, f.down[4] = false, true
	f.run(10)
	if seat := f.Shards[0].Seats[0]; seat.Holder != 1 || seat.Epoch != 2 || seat.IsMoving() || seat.Target != 4 {
		t.Fatalf("the seat is %v", seat)
	}
	f.down[4] = false
	if f.settle(); !f.Member(1).IsRemoved() {
		t.Error(f.Placement)
	}
}

// A handover waits for all of its shard's replicas, and a dead member's seat waits for the shard's handover.
func TestAMemberThatDiesInTheMiddleOfAnothersMoveCanBeRemoved(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		replicas := []uint32{3, 5}[seed%2]
		f := newFleet(t, int(replicas)+random.IntN(3), 12, replicas)
		f.add(make([]string, 1+random.IntN(3))...)
		f.run(1 + random.IntN(6))
		dead := f.Members[random.IntN(len(f.Members))]
		f.down[dead.Id] = true
		f.run(random.IntN(10))
		f.remove(dead.Name)
		f.settle()
	}
}

func TestAHolderThatALostMoveDeposedGetsALaterEpoch(t *testing.T) {
	f := newFleet(t, 3, 1, 3)
	departed := &tampv1.ShardStatus{State: tampv1.ReplicaState_REPLICA_STATE_DEPARTED, Seat: 1, SeatEpoch: 1}
	next := f.mover.Next(0, f.Placement, []*tampv1.NodeStatus{{Id: 1, Moving: []*tampv1.ShardStatus{departed}}}, false)
	if seat := next.Shards[0].Seats[0]; seat.Holder != 1 || seat.Epoch != 2 {
		t.Errorf("the seat is %v", seat)
	}
}

func TestAnyOrderOfChangesAndDeathsSettles(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		replicas := []uint32{1, 3, 3, 5}[seed%4]
		f := newFleet(t, int(replicas), 6, replicas)
		for range 100 {
			m := f.Current()[random.IntN(len(f.Current()))]
			switch random.IntN(12) {
			case 0:
				f.add("")
			case 1, 2:
				next, _ := Remove(f.Placement, []string{m.Name}) // It refuses to leave too few.
				f.take(next, nil)
			case 3:
				next, _ := Add(f.Placement, []*tampv1.Member{m}) // It refuses one that has left.
				f.take(next, nil)
			case 4:
				f.down = map[uint64]bool{m.Id: true}
			}
			f.slow = random.IntN(2) == 0
			f.run(1)
		}
		f.slow, f.down = false, nil
		f.settle()
	}
}

func TestAChangeThatCannotBeMadeSaysWhy(t *testing.T) {
	f := newFleet(t, 3, 3, 3)
	if _, err := Remove(f.Placement, []string{"n1"}); err == nil || !strings.Contains(err.Error(), FixedReplicas) {
		t.Errorf("removing one of three: %v", err)
	}
	if _, err := Remove(f.Placement, []string{"n9"}); !errors.Is(err, ErrNoMember) {
		t.Errorf("removing a stranger: %v", err)
	}
	if _, err := Add(f.Placement, []*tampv1.Member{{Name: "n2"}}); err == nil {
		t.Error("two members have one name")
	}
	if _, err := Add(f.Placement, slices.Repeat([]*tampv1.Member{{}}, MaxMembers-2)); err == nil {
		t.Error("there are more members than the limit")
	}
}
