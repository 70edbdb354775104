package replica_test

import (
	"slices"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// grantAndLosePower has a lone holder stop for a new one, whose machine goes down before it hears of that.
func grantAndLosePower(t *testing.T, seed uint64) (w *world, old, next *node) {
	t.Helper()
	w = running(t, seed, 1)
	old, next = w.nodes[0], w.addSpares(2)
	w.assign(1, next.id)
	w.tellAll()
	if !w.runUntil(2*time.Second, func() bool { return old.replica.Status().State == tampv1.ReplicaState_REPLICA_STATE_DEPARTED }) {
		t.Fatalf("the holder has not stopped: %s", w.describe())
	}
	next.reboot()
	return w, old, next
}

func TestALoneSeatMovesOnThoughItsNewHolderLostPowerBeforeTakingIt(t *testing.T) {
	for seed := range uint64(32) {
		w, old, next := grantAndLosePower(t, seed)
		last := pick(w, old, w.nodes[2])
		w.assign(1, last.id)
		old.hear()
		last.hear()
		w.run(3 * time.Second)
		if w.chance(0.5) {
			pick(w, old.crash, old.reboot)()
			old.start()
		}
		next.start()
		w.after(pick(w, 0, 100*ms, time.Second), next.hear)
		if !w.runUntil(5*time.Second, func() bool { w.finishMoves(); return !w.seats()[0].IsMoving() }) {
			t.Fatalf("seed %d: no disk was lost, but the shard is stuck: %s", seed, w.describe())
		}
		if w.tellAll(); !w.progresses(time.Second) {
			t.Errorf("seed %d: it commits nothing: %s", seed, w.describe())
		}
	}
}

func TestALoneSeatDoesNotGoBackFromAHolderThatLostItsDisk(t *testing.T) {
	w, old, next := grantAndLosePower(t, 1)
	next.loseDisk(fakeDisk{version: next.disk.version})
	next.start()
	w.assign(1, old.id)
	w.tellAll()
	w.run(5 * time.Second)
	if w.leader() != nil || !old.recovering() {
		t.Fatalf("it should wait for an override: %s", w.describe())
	}
	old.deliver(func() {
		if err := old.replica.Override(w.now, 0); err != nil {
			t.Error(err)
		}
	})
	if !w.runUntil(time.Second, func() bool { return w.leader() == old }) {
		t.Errorf("the override has not started it: %s", w.describe())
	}
}

// Moves of a lone seat are taken back and redirected at any moment, under every fault but the loss of a disk.
func TestNothingIsLostOrStuckWhileALoneSeatIsRedirected(t *testing.T) {
	runStorms(t, func(seed uint64) *storm {
		s := newMovingStorm(8*seed + 7)
		var redirect func()
		redirect = func() {
			if seat, to := s.seats()[0], pick(s.world, s.nodes...); s.now < stormTime {
				if seat.IsMoving() && to.id != seat.Holder && !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.disk.version < len(s.placements)-1 }) {
					s.assign(seat.Id, to.id)
				}
				s.after(s.about(400*ms), redirect)
			}
		}
		s.after(time.Second, redirect)
		return s
	})
}
