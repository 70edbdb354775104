package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (w *world) seats() []*tampv1.Seat { return w.placements[len(w.placements)-1] }

// addSpares adds empty members that hold no seat.
func (w *world) addSpares(count int) (first *node) {
	for range count {
		w.nodes = append(w.nodes, &node{world: w, id: uint64(len(w.nodes) + 1), syncTime: 2 * ms})
	}
	return w.nodes[len(w.nodes)-count]
}

// place records a change to one seat. Nobody has heard of it yet.
func (w *world) place(changed *tampv1.Seat) {
	seats := slices.Clone(w.seats())
	place := w.placeOf(changed.Id)
	changed.Growth = max(changed.Growth, seats[place].Growth)
	seats[place] = changed
	w.placements = append(w.placements, seats)
}

func (w *world) placeOf(seat uint64) int {
	return slices.IndexFunc(w.seats(), func(s *tampv1.Seat) bool { return s.Id == seat })
}

func (w *world) assign(seat, to uint64) {
	old := w.seats()[w.placeOf(seat)]
	former := slices.DeleteFunc(old.Claimants(), func(id uint64) bool { return id == to })
	w.place(&tampv1.Seat{Id: seat, Holder: to, Epoch: old.Epoch + 1, Former: former})
}

// finishMoves records the end of each move whose new holder runs.
func (w *world) finishMoves() {
	for _, seat := range w.seats() {
		if n := w.nodes[seat.Holder-1]; seat.IsMoving() && n.up() {
			if s := n.replica.Status(); s.Leader != 0 && s.Seat == seat.Id && s.Epoch == seat.Epoch {
				w.place(&tampv1.Seat{Id: seat.Id, Holder: seat.Holder, Epoch: seat.Epoch})
				w.tally.moves++
			}
		}
	}
}

func seatOf(seats []*tampv1.Seat, member uint64) uint64 {
	return (&tampv1.Placement{Shards: []*tampv1.ShardPlacement{{Seats: seats}}}).SeatOf(0, member).GetId()
}

// keepsReplica reports whether the node's own placement gives it a seat. It deletes what it holds of any other.
func (n *node) keepsReplica() bool {
	seat := seatOf(n.world.placements[n.disk.version], n.id)
	if n.disk.state != nil && replica.SeatOnDisk(n.disk.state, n.id) != seat {
		n.crash()
		n.disk, n.marker = fakeDisk{version: n.disk.version}, nil
	}
	return seat != 0
}

// hear gives the node the latest placement.
func (n *node) hear() {
	w := n.world
	before := seatOf(w.placements[n.disk.version], n.id)
	n.disk.version = len(w.placements) - 1
	if seatOf(w.seats(), n.id) == before {
		n.deliver(func() { n.replica.SetSeats(w.placements[n.disk.version]) })
		return
	}
	n.crash()
	n.disk, n.marker, n.lost = fakeDisk{version: n.disk.version}, nil, seatOf(w.seats(), n.id) != 0
	n.start()
}

func (w *world) tellAll() {
	for _, n := range w.nodes {
		n.hear()
	}
}

func (w *world) movesAreOver() bool {
	return !slices.ContainsFunc(w.seats(), (*tampv1.Seat).IsMoving) && !w.grows() &&
		!slices.ContainsFunc(w.nodes, func(n *node) bool { return n.disk.version < len(w.placements)-1 })
}

// startMoves is far more reckless than the real mover: it cancels and redirects moves at any moment, and members hear of it late.
func (s *storm) startMoves() {
	spread := pick(s.world, 0.05, 0.5, 1)
	var step func()
	step = func() {
		s.after(s.about(30*ms), step)
		if !s.unrecorded {
			s.finishMoves()
		}
		for _, n := range s.nodes {
			if n.disk.version < len(s.placements)-1 && s.chance(spread) {
				n.hear()
			}
		}
		seat, to := pick(s.world, s.seats()...), pick(s.world, s.nodes...)
		free := seatOf(s.seats(), to.id) == 0 || slices.Contains(seat.Former, to.id)
		// A group of one has no census to fall back on, so its moves are left to finish.
		allowed := !seat.IsMoving() || len(s.seats()) > 1 && s.chance(0.2)
		if s.growing && s.now > stormTime/8 && (s.now < stormTime || s.grows()) && s.chance(spread) {
			s.grow()
		}
		if s.now < stormTime && (!s.growing || !s.calm && s.chance(0.01)) && free && allowed && (len(s.seats()) == 1 || s.mayLoseSeats(s.nodes[seat.Holder-1])) {
			s.assign(seat.Id, to.id)
		}
	}
	if s.addSpares(2); s.growing {
		s.addSpares(1)
	}
	step()
}

// mayLoseSeats is mayLose where seats move. A seat counts as lost while it moves, since it may fall back on a census,
// and while a member that has no right to it, or has lost its disk, may yet act in it.
func (s *storm) mayLoseSeats(n *node) bool {
	lost := map[uint64]bool{}
	for _, seat := range s.seats() {
		lost[seat.Id] = seat.IsMoving()
	}
	for _, other := range s.nodes {
		believed, actual := seatOf(s.placements[other.disk.version], other.id), seatOf(s.seats(), other.id)
		if other == n || other.lost || believed != actual {
			lost[believed], lost[actual] = true, true
		}
	}
	count := 0
	for _, seat := range s.seats() {
		if lost[seat.Id] {
			count++
		}
	}
	if s.grows() && len(slices.DeleteFunc(slices.Clone(s.seats()[:3]), func(seat *tampv1.Seat) bool { return !lost[seat.Id] })) > 1 {
		return false
	}
	return count <= len(s.seats())/2 && len(s.seats()) > 1
}

func newMovingStorm(seed uint64) *storm {
	s := newStorm(seed)
	s.moving = true
	return s
}

// newHandoverStorm aims at handovers: a member that has just taken a seat commits without one of the others, and then loses its disk.
func newHandoverStorm(seed uint64) *storm {
	s := &storm{world: newWorld(seed, 3), moving: true, calm: true}
	aimedAt := map[uint64]bool{}
	var aim func()
	aim = func() {
		s.after(5*ms, aim)
		for _, seat := range s.seats() {
			n := s.nodes[seat.Holder-1]
			if !seat.IsMoving() || !n.up() || n.replica.Request() == 0 || s.now >= stormTime {
				continue
			}
			arriving, leader := n.disk.clone(), s.leader()
			s.after(5*ms, func() {
				if n.up() && n.replica.Request() == 0 && leader != nil && !aimedAt[arriving.state.GetHandover()] {
					aimedAt[arriving.state.GetHandover()] = true
					s.commitAndLose(n, leader, pick(s.world, arriving, fakeDisk{version: arriving.version}))
				}
			})
		}
	}
	aim()
	return s
}

func (s *storm) commitAndLose(n, leader *node, replacement fakeDisk) {
	s.unrecorded = true
	var third *node
	for _, seat := range s.seats() {
		if seat.Holder != n.id && seat.Holder != leader.id {
			third = s.nodes[seat.Holder-1]
		}
	}
	s.isolate(third, true, true)
	s.after(s.about(150*ms), func() {
		s.unrecorded = false
		s.heal()
		if s.mayLose(n) {
			leader.crash()
			n.loseDisk(replacement)
			n.start()
			s.after(s.about(2*time.Second), leader.start)
		}
	})
}

func TestNothingAppliedIsLostWhileSeatsMove(t *testing.T) { runStorms(t, newMovingStorm) }

func TestARepeatedHandoverLosesNothing(t *testing.T) { runStorms(t, newHandoverStorm) }

func TestMembersAgreeAfterOverridesWhileSeatsMove(t *testing.T) {
	runStorms(t, func(seed uint64) *storm {
		s := newMovingStorm(seed)
		s.overriding = true
		return s
	})
}

func TestFaultsExposeAHandoverThatIsGrantedTwice(t *testing.T) {
	exposes(t, newHandoverStorm, func(n *node) {
		for _, other := range n.world.nodes {
			if other.up() {
				n.replica.RepeatHandovers(other.replica.Request())
			}
		}
	})
}

func TestFaultsExposeARequestThatOutlivesARollback(t *testing.T) {
	exposes(t, newHandoverStorm, func(n *node) { n.replica.KeepRequest(n.disk.state.GetHandover()) })
}

// moveTo records a move, and runs until its end is recorded too.
func (w *world) moveTo(t *testing.T, seat uint64, to *node, limit time.Duration) {
	t.Helper()
	w.assign(seat, to.id)
	w.tellAll()
	if !w.runUntil(limit, func() bool { w.finishMoves(); return !w.seats()[seat-1].IsMoving() }) {
		t.Fatalf("seat %d has not moved: %s", seat, w.describe())
	}
	w.tellAll()
}

func TestEverySeatIsHandedOverWithoutACensusOrAStall(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		w := running(t, 1, size)
		w.floor = 600
		to, before := w.addSpares(1), w.leader().replica.Generations()
		for seat := range uint64(size) {
			applied, appliedAt := uint64(0), w.now
			w.weaken = func(*node) {
				if count := w.lineage(0).count; count > applied {
					applied, appliedAt = count, w.now
				} else if w.now-appliedAt > 100*ms {
					t.Fatalf("%d seats: nothing has committed for %v", size, w.now-appliedAt)
				}
			}
			w.moveTo(t, seat+1, to, time.Second)
			to = w.nodes[seat]
		}
		if !w.progresses(time.Second) || !slices.Equal(w.leader().replica.Generations(), before) {
			t.Errorf("%d seats: a seat began a new generation, or the group is stuck: %s", size, w.describe())
		}
	}
}

func TestAHandoverEndsThoughAThirdMemberDiesAsTheHolderStops(t *testing.T) {
	w := running(t, 1, 3)
	leader := w.leader()
	old, third, to := w.nodes[leader.id%3], w.nodes[(leader.id+1)%3], w.addSpares(1)
	w.weaken = func(*node) {
		if old.up() && old.replica.Status().State == tampv1.ReplicaState_REPLICA_STATE_DEPARTED {
			third.crash()
		}
	}
	w.moveTo(t, old.id, to, time.Second)
	if third.up() || !w.progresses(time.Second) {
		t.Errorf("the group is stuck: %s", w.describe())
	}
}

// A holder that crashed before its grant was on its disk would boot as the holder, beside the new one.
func TestAGrantIsNotHeardOfBeforeItIsSynced(t *testing.T) {
	w := running(t, 1, 3)
	old, to := w.follower(), w.addSpares(1)
	w.writing = 0
	w.run(time.Second)
	old.stalledUntil = w.now + time.Minute
	w.assign(old.id, to.id)
	w.tellAll()
	w.run(time.Second)
	if old.replica.Status().State != tampv1.ReplicaState_REPLICA_STATE_DEPARTED || to.replica.Request() == 0 {
		t.Fatalf("the holder should have stopped, and the new one should still wait: %s", w.describe())
	}
	old.crash()
	old.stalledUntil, w.writing = 0, 1
	old.start()
	if !w.runUntil(2*time.Second, func() bool { return to.replica.Status().Leader != 0 }) {
		t.Errorf("the seat has not moved: %s", w.describe())
	}
}

func TestALiveSeatStaysWhileAnotherIsDown(t *testing.T) {
	w := running(t, 1, 3)
	leader := w.leader()
	old, third, to := w.nodes[leader.id%3], w.nodes[(leader.id+1)%3], w.addSpares(1)
	third.crash()
	w.assign(old.id, to.id)
	w.tellAll()
	w.run(10 * time.Second)
	if old.disk.state.GetTenure() != wire.Tenure_TENURE_HOLDING || to.disk.state.GetTenure() != wire.Tenure_TENURE_ARRIVING {
		t.Errorf("the seat has moved: %s", w.describe())
	}
}

func TestADeadHoldersSeatIsRecovered(t *testing.T) {
	w := running(t, 1, 3)
	dead := w.leader()
	dead.crash()
	w.moveTo(t, dead.id, w.addSpares(1), 3*time.Second)
	if !w.progresses(time.Second) {
		t.Errorf("the group is stuck: %s", w.describe())
	}
}

// The former holder boots from a disk that predates the move, and so begins a recovery of the seat.
func TestAFormerHolderCannotUnseatTheRightfulOne(t *testing.T) {
	w := running(t, 1, 3)
	leader := w.leader()
	former, third, to := w.nodes[leader.id%3], w.nodes[(leader.id+1)%3], w.addSpares(1)
	old := former.disk.clone()
	w.moveTo(t, former.id, to, time.Second)
	third.crash()
	former.loseDisk(old)
	former.start()
	w.run(time.Second)
	if former.replica.Status().State != tampv1.ReplicaState_REPLICA_STATE_DEPARTED {
		t.Errorf("the former holder has not stopped: %s", w.describe())
	}
	former.crash()
	if !w.progresses(time.Second) {
		t.Errorf("two sound members commit nothing: %s", w.describe())
	}
}

// The new holder has a placement in which it was given another seat, at the same epoch. It must not run that one with this one's log.
func TestASeatIsNotGrantedToARequestForAnother(t *testing.T) {
	w := running(t, 1, 3)
	first, second, to := w.followers()[0], w.followers()[1], w.addSpares(1)
	w.assign(first.id, to.id)
	to.hear()
	w.assign(first.id, first.id)
	w.place(&tampv1.Seat{Id: first.id, Holder: first.id, Epoch: 2})
	w.assign(second.id, to.id)
	for _, n := range w.nodes[:3] {
		n.hear()
	}
	w.run(3 * time.Second)
	if !first.replica.HoldsSeat() || !second.replica.HoldsSeat() || to.replica.HoldsSeat() {
		t.Fatalf("a seat has changed hands: %s", w.describe())
	}
	to.hear()
	if !w.runUntil(time.Second, func() bool { w.finishMoves(); return !w.seats()[second.id-1].IsMoving() }) {
		t.Errorf("the right seat has not moved: %s", w.describe())
	}
}
