package replica_test

import (
	"slices"
	"testing"
	"time"
)

// stop ends the process cleanly, as a node does, and then calls done. It gives up on a replica that takes long.
func (n *node) stop(done func()) {
	w, giveUp := n.world, n.world.now+4*time.Second
	var poll func()
	poll = func() {
		if n.replica.Stop(); !n.replica.Stopped() && w.now < giveUp {
			n.later(2*ms, poll)
			return
		}
		w.after(0, func() {
			n.crash()
			done()
		})
	}
	n.deliver(poll)
}

func (n *node) stopNow() {
	n.stop(func() {})
	n.world.runUntil(5*time.Second, func() bool { return !n.up() })
}

func (n *node) recreate() {
	n.stopNow()
	n.reboot()
	n.start()
}

// stopAndReturn keeps a copy of the disk as the stop left it, for a later rollback.
func (s *storm) stopAndReturn(n *node, restart func(*node)) {
	n.stop(func() {
		s.copies[n.id] = append(s.copies[n.id], n.disk.clone())
		if s.chance(0.6) {
			n.reboot()
		}
		restart(n)
	})
}

func TestAMajorityGoesOnWhileItsMembersAreRecreatedInTurn(t *testing.T) {
	for seed := range uint64(20) {
		w := running(t, seed, 3+2*int(seed%2))
		dead := len(w.nodes) / 2
		lives := w.leader().replica.Generations()
		for _, n := range w.nodes[:dead] {
			n.crash()
		}
		for _, n := range slices.Repeat(w.nodes[dead:], 2) {
			n.recreate()
			w.require(t, w.progresses(2*time.Second), "the majority waits")
		}
		w.require(t, slices.Equal(w.leader().replica.Generations(), lives), "a generation changed, as in a cold start")
	}
}

func TestAVoucherOutlastsItsKeepersCrashButNotItsReboot(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		w := running(t, 1, 3)
		keeper, n, dead := w.nodes[0], w.nodes[1], w.nodes[2]
		dead.crash()
		n.stopNow()
		n.reboot()
		if keeper.crash(); reboots {
			keeper.reboot()
		}
		n.start()
		w.require(t, n.waits("no reply from n1, which alone can vouch") && n.override() != nil, "it does not wait for its keeper")
		keeper.start()
		w.require(t, w.progresses(5*time.Second) != reboots, "the voucher's fate is wrong")
		dead.start()
		w.require(t, w.progresses(2*time.Second), "the group did not resume")
	}
}

func TestTheDiskOfACleanStopIsVouchedForOnce(t *testing.T) {
	for _, firstHasMarker := range []bool{false, true} {
		w := running(t, 1, 3)
		n := w.nodes[1]
		w.nodes[2].crash()
		n.stopNow()
		copied, marker := n.disk.clone(), n.marker
		if firstHasMarker {
			marker = nil
		} else {
			n.reboot()
		}
		n.start()
		w.require(t, w.progresses(2*time.Second), "the majority waits")
		n.loseDisk(copied)
		n.marker = marker
		n.start()
		w.require(t, n.waits("no reply from n3"), "an old disk was vouched for")
	}
}

func TestWhatAnOldDiskStoresWhileItClaimsEarnsItNoMarker(t *testing.T) {
	w := running(t, 1, 3)
	keeper, n, third := w.nodes[0], w.nodes[1], w.nodes[2]
	third.reboot()
	n.stopNow()
	copied := n.disk.clone()
	n.start()
	third.start()
	w.require(t, w.progresses(2*time.Second), "the group did not resume")
	keeper.crash()
	n.loseDisk(copied)
	n.reboot()
	n.start()
	w.require(t, w.runUntil(time.Second, func() bool { return n.disk.state != copied.state }), "it did not store the third's generation")
	third.crash()
	n.crash()
	n.start()
	keeper.start()
	w.require(t, n.waits("no reply from n3"), "an old disk was vouched for")
}

func TestACleanStopOfAWholeGroupsMemberBindsItToNoPeer(t *testing.T) {
	for _, dead := range []int{0, 2} {
		w := running(t, 1, 3)
		w.nodes[1].stopNow()
		w.nodes[dead].crash()
		w.nodes[1].start()
		w.require(t, w.progresses(2*time.Second), "two members with markers wait")
	}
}

func TestAMemberThatCameWithoutAMarkerAlwaysLeavesAVoucher(t *testing.T) {
	w := running(t, 1, 3)
	n := w.nodes[1]
	n.recreate()
	w.require(t, w.progresses(2*time.Second), "the member did not recover")
	n.stopNow()
	n.reboot()
	w.nodes[2].crash()
	n.start()
	w.require(t, w.progresses(2*time.Second), "the majority waits")
}

func TestAMemberWhoseKeeperIsGoneFallsBackOnACensus(t *testing.T) {
	for _, size := range []int{3, 5} {
		w := running(t, 1, size)
		keeper, n, late := w.nodes[0], w.nodes[1], w.nodes[2]
		late.crash()
		n.stopNow()
		keeper.crash()
		late.start()
		n.start()
		if size == 3 {
			w.require(t, n.waits("no reply from n1.") && n.override() == nil, "it cannot be overridden")
		}
		w.require(t, w.progresses(5*time.Second), "the group did not resume")
	}
}

func TestNothingAppliedIsLostWhileMembersStopCleanly(t *testing.T) {
	runStorms(t, func(seed uint64) *storm {
		s := newStorm(seed)
		s.stopping, s.moving = true, seed%3 == 0
		return s
	})
}

// newVoucherStorm aims at vouchers: a member runs on from a clean stop without one peer, and is then rolled back to that stop, beside only that peer.
func newVoucherStorm(seed uint64) *storm {
	s := &storm{world: newWorld(seed, 3), calm: true}
	var round func()
	round = func() {
		s.heal()
		order := s.random.Perm(3)
		n, keeper, third := s.nodes[order[0]], s.nodes[order[1]], s.nodes[order[2]]
		if s.now > stormTime-5*time.Second || !s.mayLose(n) {
			return
		}
		alone := func(other *node) {
			s.heal()
			s.isolate(other, true, true)
		}
		alone(third)
		n.stop(func() {
			copied := n.disk.clone()
			if s.chance(0.5) {
				n.reboot()
			}
			n.start()
			s.after(pick(s.world, 0, 50*ms), func() { alone(keeper) })
			s.after(1500*ms, func() {
				n.loseDisk(copied)
				n.reboot()
				alone(third)
				n.start()
				s.after(1500*ms, s.heal)
				s.after(2500*ms, round)
			})
		})
	}
	s.after(time.Second, round)
	return s
}

func TestARollbackToACleanStopLosesNothing(t *testing.T) { runStorms(t, newVoucherStorm) }

func TestFaultsExposeAMarkerThatLeavesAVoucherUnspent(t *testing.T) {
	exposes(t, newVoucherStorm, func(n *node) { n.replica.TrustMarkerOverVoucher() })
}

func TestFaultsExposeAKeeperThatGrantsTwice(t *testing.T) {
	exposes(t, newVoucherStorm, func(n *node) { n.replica.ForgetClaims() })
}
