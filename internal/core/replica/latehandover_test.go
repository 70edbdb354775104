package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// followers returns the members that hold a seat and do not lead.
func (w *world) followers() (nodes []*node) {
	for _, seat := range w.seats() {
		if n := w.nodes[seat.Holder-1]; n != w.leader() {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// beginCensus moves the seat of a silent member to a spare, and runs until that has given up on a handover.
func (w *world) beginCensus(t *testing.T, old *node) (to *node) {
	t.Helper()
	to = w.addSpares(1)
	w.assign(old.id, to.id)
	w.tellAll()
	if !w.runUntil(3*time.Second, to.recovering) {
		t.Fatalf("the new holder has begun no census: %s", w.describe())
	}
	return to
}

func TestAMajorityCommitsAfterAPausedHolderAndThenADeadMember(t *testing.T) {
	for seed := range uint64(24) {
		size, restarts, leaderDies := 3+2*int(seed%2), seed/2%2 == 1, seed/4%2 == 1
		w := running(t, seed, size)
		others := w.followers()
		old, dying := others[0], others[1:1+size/2]
		if leaderDies {
			dying[0] = w.leader()
		}
		if restarts {
			old.crash()
			w.after(4*time.Second, old.start)
		} else {
			old.pausedUntil = w.now + 4*time.Second
		}
		w.beginCensus(t, old)
		for _, n := range dying {
			n.crash()
		}
		w.run(time.Second)
		before := w.lineage(0).count
		if !w.runUntil(3*time.Second, func() bool { return w.lineage(0).count > before }) {
			t.Fatalf("seed %d: a minority is down and no disk is lost, but nothing commits: %s", seed, w.describe())
		}
		w.finishMoves()
		w.tellAll()
		w.startAll()
		if !w.movesAreOver() || !w.progresses(5*time.Second) {
			t.Errorf("seed %d: the group is not whole again: %s", seed, w.describe())
		}
	}
}

func TestAMajorityCommitsThoughTheHoldersRestartDuringALateHandover(t *testing.T) {
	for seed := range uint64(100) {
		w := running(t, seed, 3)
		old, third := w.followers()[0], w.followers()[1]
		wakes := w.now + 4*time.Second
		old.pausedUntil = wakes
		to := w.beginCensus(t, old)
		third.crash()
		for _, after := range []time.Duration{500 * ms, wakes - w.now - 500*ms + w.about(60*ms), w.about(60 * ms), w.about(10 * ms)} {
			w.run(after)
			n := to
			if w.now > wakes {
				n = pick(w, to, old)
			}
			n.crash()
			n.start()
		}
		before := w.lineage(0).count
		if !w.runUntil(5*time.Second, func() bool { return w.lineage(0).count > before }) {
			t.Fatalf("seed %d: a minority is down and no disk is lost, but nothing commits: %s", seed, w.describe())
		}
	}
}

// Every seat's first generation is the same, so only the seat tells whose state is asked for.
func TestASeatIsNotGrantedLateToARequestForAnother(t *testing.T) {
	w := running(t, 1, 3)
	old, other := w.followers()[0], w.followers()[1]
	first := old.replica.GenerationsOnTheWire()[old.id-1]
	old.pausedUntil = w.now + 4*time.Second
	to := w.beginCensus(t, old)
	w.cut[to.id][old.id] = true
	w.run(4 * time.Second)
	for _, seat := range []uint64{other.id, old.id} {
		request := &wire.SeatRequest{Epoch: 1, Handover: seat, Predecessor: first, Successor: &wire.Generation{Generation: 1, Seat: seat, Holder: to.id, Epoch: 1}}
		old.replica.Receive(w.now, to.id, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_SeatRequest{SeatRequest: request}})
	}
	if w.run(time.Second); old.disk.state.GetHandover() != old.id {
		t.Errorf("the holder of seat %d has granted the request for seat %d", old.id, old.disk.state.GetHandover())
	}
}

// The new holder recovers the seat, commits with one other member, and loses its disk, or goes back to the one of its census. The old holder lacks those entries.
// The third member has answered its census, or has missed it, so that the old holder has handed over once already.
func TestAHolderThatMissedAGenerationCannotHandOver(t *testing.T) {
	for seed := range uint64(48) {
		w := running(t, seed, 3)
		leader, old, third := w.leader(), w.followers()[0], w.followers()[1]
		old.pausedUntil = w.now + 4*time.Second
		to := w.beginCensus(t, old)
		w.runUntil(time.Second, func() bool { return len(to.disk.state.GetNeverRan()) > 0 })
		inCensus := to.disk.clone()
		if seed%2 == 0 && !w.runUntil(time.Second, func() bool { return to.replica.Status().Leader != 0 }) {
			t.Fatalf("the census has not ended: %s", w.describe())
		}
		w.isolate(third, true, true)
		w.run(time.Second)
		before := w.lineage(0).count
		if !w.runUntil(4*time.Second, func() bool { return w.lineage(0).count > before+5 }) {
			t.Fatalf("the new holder commits nothing: %s", w.describe())
		}
		leader.crash()
		to.loseDisk([]fakeDisk{{version: to.disk.version}, inCensus, inCensus}[seed/16])
		if seed/16 == 2 {
			to.reboot()
		}
		to.start()
		w.heal()
		w.run(10 * time.Second)
		if w.leader() != nil {
			t.Fatalf("seed %d: a member leads without the committed entries: %s", seed, w.describe())
		}
		leader.start()
		w.runUntil(5*time.Second, func() bool { w.finishMoves(); return !w.seats()[old.id-1].IsMoving() })
		if w.tellAll(); !w.progresses(5 * time.Second) {
			t.Errorf("seed %d: the group is stuck: %s", seed, w.describe())
		}
	}
}

// newLateHandoverStorm aims at censuses that stand in for a handover: holders fall silent, others are cut off as the census
// begins, and a new holder that has committed loses its disk while the end of its move is not yet recorded.
func newLateHandoverStorm(seed uint64) *storm {
	s := newStorm(seed)
	if len(s.nodes) == 1 {
		s = newStorm(seed + 1)
	}
	s.moving, s.calm = true, s.chance(0.5)
	states, epochs := map[*node]tampv1.ReplicaState{}, map[uint64]uint64{}
	var aim func()
	aim = func() {
		if s.now >= stormTime {
			s.unrecorded = false
			return
		}
		s.after(2*ms, aim)
		for _, seat := range s.seats() {
			n := s.nodes[seat.Holder-1]
			if !seat.IsMoving() || !n.up() {
				continue
			}
			if epochs[seat.Id] != seat.Epoch {
				epochs[seat.Id], s.unrecorded = seat.Epoch, s.chance(0.7)
				s.nodes[seat.Former[0]-1].pausedUntil = s.now + 2200*ms + s.about(500*ms)
			}
			state := n.replica.Status().State
			if was := states[n]; state != was && state == tampv1.ReplicaState_REPLICA_STATE_RECOVERING {
				s.after(s.about(pick(s.world, ms, 20*ms)), func() { s.cutOffMinority(n) })
				s.after(s.about(10*ms), func() { s.copies[n.id] = append(s.copies[n.id], n.disk.clone()) })
			} else if state != was && state == tampv1.ReplicaState_REPLICA_STATE_FOLLOWER && s.chance(0.5) {
				s.after(s.about(700*ms), func() { s.loseNewHolder(n) })
			}
			states[n] = state
		}
	}
	aim()
	return s
}

func (s *storm) cutOffMinority(but *node) {
	s.heal()
	others := slices.DeleteFunc(slices.Clone(s.seats()), func(seat *tampv1.Seat) bool { return seat.Holder == but.id })
	for range len(s.seats()) / 2 {
		if s.now < stormTime {
			s.isolate(s.nodes[pick(s.world, others...).Holder-1], true, true)
		}
	}
}

func (s *storm) loseNewHolder(n *node) {
	if s.now < stormTime && s.mayLose(n) {
		s.cutOffMinority(n)
		s.loseState(n)
		n.start()
	}
}

func TestNothingAppliedIsLostInLateHandovers(t *testing.T) { runStorms(t, newLateHandoverStorm) }

func TestALateHandoverSurvivesARestartOfTheMemberThatVouchesForIt(t *testing.T) {
	for seed := range uint64(16) {
		w := running(t, seed, 3)
		witness, old, third := w.leader(), w.followers()[0], w.followers()[1]
		old.crash()
		to := w.beginCensus(t, old)
		third.crash()
		for _, n := range [][]*node{{witness, to}, {to, witness, to}}[seed%2] {
			w.run(time.Second)
			n.crash()
			n.start()
		}
		w.run(time.Second)
		old.start()
		before := w.lineage(0).count
		if !w.runUntil(5*time.Second, func() bool { return w.lineage(0).count > before }) {
			t.Fatalf("seed %d: a minority is down and no disk is lost, but nothing commits: %s", seed, w.describe())
		}
	}
}
