package replica_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (w *world) grows() bool { return (&tampv1.ShardPlacement{Seats: w.seats()}).IsGrowing() }

func (w *world) hasGrown() bool { return tampv1.GrowthOf(w.seats()) == tampv1.Growth_GROWTH_DONE }

// grow records the next step, if it may begin. Nobody has heard of it yet.
func (w *world) grow() {
	finished := func(n *node) bool { return n.up() && n.replica.Status().FinishedGrowth == tampv1.GrowthOf(w.seats()) }
	unsettled := func(seat *tampv1.Seat) bool {
		return seat.IsMoving() || len(w.seats()) == 3 && w.nodes[seat.Holder-1].lost
	}
	if !w.hasGrown() && slices.ContainsFunc(w.nodes, finished) && !slices.ContainsFunc(w.seats(), unsettled) {
		w.announceStep()
	}
}

func (w *world) announceStep() {
	seats := proto.CloneOf(&tampv1.ShardPlacement{Seats: w.seats()}).Seats
	for _, n := range w.nodes {
		if len(seats) < 5 && seatOf(seats, n.id) == 0 {
			seats = append(seats, &tampv1.Seat{Id: tampv1.AddedSeats()[len(seats)-3], Holder: n.id, Epoch: 1})
		}
	}
	for _, seat := range seats[3:] {
		seat.Growth++
	}
	if w.placements = append(w.placements, seats); w.hasGrown() && w.now < stormTime {
		w.tally.growths++
	}
}

func (w *world) growTo(t *testing.T, step tampv1.Growth) {
	t.Helper()
	w.addSpares(2)
	for tampv1.GrowthOf(w.seats()) < step {
		w.grow()
		w.tellAll()
		w.require(t, w.longestGap(300*ms) < 100*ms && w.now < time.Minute, "growing pauses the group, or does not end")
	}
}

func TestAGroupGrowsWithoutAnElectionAndThenSurvivesAnyTwoDeaths(t *testing.T) {
	for seed := range uint64(25) {
		w := running(t, seed, 3)
		terms := len(w.leaders)
		w.growTo(t, tampv1.Growth_GROWTH_DONE)
		w.require(t, len(w.leaders) == terms, "there was an election")
		w.nodes[seed%5].crash()
		w.nodes[seed/5].crash()
		w.require(t, w.progresses(2*time.Second), "three of five do not go on")
	}
}

func TestLearnersNeitherHoldUpNorMakeAQuorum(t *testing.T) {
	w := running(t, 1, 3)
	w.growTo(t, tampv1.Growth_GROWTH_LEARNING)
	w.powerCut()
	for _, n := range w.nodes[:3] {
		n.start()
	}
	w.require(t, w.progresses(2*time.Second), "the first three wait for the learners")
	w.startAll()
	w.require(t, w.progresses(2*time.Second), "the learners do not recover")
	w.nodes[0].crash()
	w.nodes[1].crash()
	w.require(t, !w.progresses(5*time.Second), "the learners count")
}

func newGrowingStorm(seed uint64) *storm {
	s := newStorm(8 * seed)
	s.moving, s.growing, s.stopping, s.overriding = true, true, seed%2 == 0, seed%8 == 7
	return s
}

func TestNothingAppliedIsLostWhileAGroupGrows(t *testing.T) { runStorms(t, newGrowingStorm) }

// newPartedGrowthStorm aims at quorums that do not overlap: two of the first three keep being parted from the rest.
// Once the group has grown, those two are also rolled back to before it did.
func newPartedGrowthStorm(seed uint64) *storm {
	s := &storm{world: newWorld(seed, 3), moving: true, growing: true, calm: true}
	var early [3]fakeDisk
	s.after(time.Second, func() {
		for i := range early {
			early[i] = s.nodes[i].disk.clone()
		}
	})
	part := func(some ...*node) {
		s.heal()
		for _, a := range s.nodes {
			for _, b := range s.nodes {
				s.cut[a.id][b.id] = slices.Contains(some, a) != slices.Contains(some, b)
			}
		}
	}
	var round func()
	round = func() {
		if s.heal(); s.now > stormTime-3*time.Second {
			return
		}
		s.after(s.about(3*time.Second), round)
		order := s.random.Perm(3)
		one, two, third := s.nodes[order[0]], s.nodes[order[1]], s.nodes[order[2]]
		part(one, two)
		s.after(time.Second, func() {
			if s.heal(); s.hasGrown() && s.mayLose(third) {
				part(one, two, third)
				third.loseDisk(early[order[2]])
				third.reboot()
				third.start()
				s.after(time.Second, s.heal)
			}
		})
	}
	s.after(s.about(2*time.Second), round)
	return s
}

func TestNoTwoQuorumsOfAGrowingGroupAreApart(t *testing.T) { runStorms(t, newPartedGrowthStorm) }

func TestFaultsExposeStepsOfGrowthThatWaitForNobody(t *testing.T) {
	exposes(t, newPartedGrowthStorm, func(n *node) {
		if w := n.world; w.grows() && w.cut[1][2] != w.cut[1][3] && !w.nodes[3].lost && !w.nodes[4].lost {
			w.announceStep()
		}
	})
}

func TestFaultsExposeACensusThatKnowsOnlyItsOwnDisksGrowth(t *testing.T) {
	exposes(t, newPartedGrowthStorm, func(n *node) { n.replica.IgnoreOthersGrowth() })
}
