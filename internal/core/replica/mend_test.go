package replica_test

import (
	"testing"
	"time"
)

func (n *node) damaged() bool { return n.up() && n.replica.Status().Damaged }

func TestADamagedLeaderHandsOverAndCopiesAState(t *testing.T) {
	w := running(t, 1, 3)
	w.run(10 * time.Second)
	n := w.leader()
	generations := n.replica.Generations()
	n.damage()
	w.require(t, w.runUntil(2*time.Second, func() bool { return !n.damaged() }), "the state was not replaced")
	w.require(t, w.tally.fetches == 1 && w.leader() != n && w.progresses(time.Second), "it did not go on from one copy")
	w.require(t, n.replica.Generations()[n.id-1] == generations[n.id-1], "it recovered as if it had lost its log")
}

func TestTwoDamagedReplicasMendFromTheThird(t *testing.T) {
	w := running(t, 1, 3)
	first, second := w.leader(), w.follower()
	first.damage()
	second.damage()
	w.require(t, w.runUntil(3*time.Second, func() bool { return !first.damaged() && !second.damaged() }), "a state was not replaced")
	w.require(t, w.progresses(time.Second), "the group did not go on")
}

func TestADamagedReplicaMendsWhileAnotherIsDown(t *testing.T) {
	w := running(t, 1, 3)
	n := w.follower()
	w.leader().crash()
	n.damage()
	w.require(t, w.progresses(5*time.Second) && !n.damaged(), "the group did not go on")
}

func TestAGroupWhoseReplicasAreAllDamagedGoesOnAsFarAsItCan(t *testing.T) {
	w := running(t, 1, 3)
	for _, n := range w.nodes {
		n.damage()
	}
	w.leader().crash()
	w.require(t, w.progresses(5*time.Second) && w.tally.fetches == 0, "the group stopped, or copied a damaged state")
}

func TestNothingAppliedIsLostWhileStatesAreMended(t *testing.T) {
	runStorms(t, func(seed uint64) *storm {
		s := newStorm(seed)
		s.overriding, s.moving = seed%3 == 1, seed%3 == 2 && len(s.nodes) > 1
		for at := time.Second; at < stormTime; at += s.about(400 * ms) {
			s.after(at, func() {
				n := pick(s.world, s.nodes...)
				n.deliver(func() { n.replica.SetDamaged(true) })
			})
		}
		return s
	})
}

func (n *node) damage() { n.deliver(func() { n.replica.SetDamaged(true) }) }
