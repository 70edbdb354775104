package replica_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
)

func (n *node) override() (err error) {
	n.deliver(func() { err = n.replica.Override(n.world.now, 0) })
	return err
}

// waits reports whether a node stays in recovery, and gives the operator this advice.
func (n *node) waits(advice string) bool {
	n.world.run(5 * time.Second)
	return n.recovering() && strings.Contains(n.replica.Status().Recovery, advice)
}

func TestTwoOfThreeResumeAfterProcessCrashes(t *testing.T) {
	for seed := range uint64(20) {
		w := running(t, seed, 3)
		w.runUntil(time.Second, func() bool { return w.nodes[1].writing != nil })
		for _, n := range w.nodes {
			n.crash()
		}
		w.nodes[1].start()
		w.nodes[2].start()
		w.require(t, w.progresses(time.Second), "the two did not resume")
	}
}

func TestAfterAPowerCutTheGroupWaitsForEveryMemberAndNamesIt(t *testing.T) {
	w := running(t, 1, 3)
	w.powerCut()
	w.nodes[0].start()
	w.nodes[2].start()
	w.require(t, w.nodes[0].waits("no reply from n2."), "the member did not wait")
	w.require(t, slices.Equal(w.nodes[2].replica.Status().WaitingFor, []uint64{2}), "the missing member is not named")
	w.nodes[1].start()
	w.require(t, w.progresses(time.Second) && len(w.history) == 1, "the group did not resume")
}

func TestOneOfFiveRecoversWhileAnotherIsDead(t *testing.T) {
	w := running(t, 1, 5)
	w.nodes[4].crash()
	w.nodes[3].loseDisk(fakeDisk{})
	w.nodes[3].start()
	w.require(t, w.progresses(time.Second), "the member did not recover")
}

// forgetCommits commits entries on members 1 and 2 alone, stops 1, and rolls 2 back to before them.
func forgetCommits(w *world) {
	w.isolate(w.nodes[2], true, true)
	old := w.nodes[1].disk.clone()
	w.run(5 * time.Second)
	w.nodes[0].crash()
	w.nodes[1].loseDisk(old)
	w.heal()
	w.nodes[1].start()
}

func TestARolledBackMemberWaitsForTheOnlyCopy(t *testing.T) {
	w := running(t, 1, 3)
	forgetCommits(w)
	w.require(t, w.nodes[1].waits("no reply from n1.") && w.leader() == nil, "the two went on without the entries")
	w.nodes[0].start()
	w.require(t, w.progresses(2*time.Second), "the group did not resume")
}

func TestAMemberThatReturnsAfterAnOverrideDropsWhatWasLost(t *testing.T) {
	for name, away := range map[string]time.Duration{"before a snapshot": 0, "after one": 15 * time.Second} {
		for _, rebooted := range []bool{false, true} {
			w := running(t, 1, 3)
			forgetCommits(w)
			w.run(time.Second)
			w.require(t, w.nodes[1].override() == nil && w.progresses(time.Second), "the override did not end the wait")
			w.run(away)
			if rebooted {
				w.nodes[0].reboot()
			}
			w.nodes[0].start()
			w.require(t, w.progresses(2*time.Second), "the member did not rejoin "+name)
			w.require(t, len(w.history) == 2 && w.nodes[0].machine.state.incarnation != 0, "there is not exactly one new incarnation")
		}
	}
}

func TestOneOverrideCoversEveryWaitingMemberAndComesBeforeAnyNewEntry(t *testing.T) {
	w := running(t, 1, 5)
	w.powerCut()
	for _, n := range w.nodes[2:] {
		n.start()
	}
	w.run(time.Second)
	cutAt := w.now
	w.require(t, w.nodes[3].override() == nil, "the override was refused")
	// The first leader dies before its override entry can commit.
	w.runUntil(time.Second, func() bool { return w.nodes[2].replica.Status().Leader != 0 })
	first := w.nodes[w.nodes[2].replica.Status().Leader-1]
	first.crash()
	first.start()
	w.runUntil(3*time.Second, func() bool {
		for _, n := range w.nodes[2:] {
			w.require(t, n.machine.state.incarnation != 0 || n.machine.state.proposedAt < cutAt, "an entry came before the override's")
		}
		return false
	})
	w.require(t, w.progresses(time.Second) && len(w.history) == 2, "the three did not resume in one new incarnation")
}

func TestAnOverrideNeedsAMajorityOfDisksWithData(t *testing.T) {
	w := running(t, 1, 3)
	w.require(t, w.leader().override() == nil && w.progresses(time.Second) && len(w.history) == 1, "an override changed a healthy group")
	w.nodes[0].crash()
	w.nodes[1].loseDisk(fakeDisk{})
	w.nodes[1].start()
	w.require(t, w.nodes[1].waits("Start it, with an empty disk") && w.nodes[1].override() != nil, "one disk of three was trusted")
}

func TestAMajorityOfLostDisksNeedsAnOverrideEvenAfterAnotherInit(t *testing.T) {
	w := running(t, 1, 3)
	for _, n := range w.nodes[:2] {
		n.loseDisk(fakeDisk{})
		n.disk.apply(replica.Birth())
	}
	w.startAll()
	w.require(t, w.nodes[0].waits("2 of 3 disks"), "the two made a new group")
	w.require(t, w.nodes[0].override() == nil && w.progresses(2*time.Second) && len(w.history) == 2, "the override did not end the wait")
}

func TestARestoredGroupIsBornOnceFromItsBackup(t *testing.T) {
	backup := toyState{count: 1000, hash: 7}
	restore := func(n *node) {
		n.disk = fakeDisk{}
		n.disk.addFile(1, backup)
		n.disk.apply(replica.BirthFrom(1, 100))
	}
	for seed := range uint64(20) {
		// Most disks are lost before the birth, so the backup must come from the one that has it.
		w := newWorld(seed, 3)
		for _, n := range w.nodes {
			n.loseDisk(fakeDisk{})
		}
		restore(w.nodes[seed%3])
		w.startAll()
		w.require(t, w.progresses(3*time.Second), "the group was not born")
		for _, n := range w.nodes {
			w.require(t, n.machine.state.count > backup.count, "a member started without the backup")
		}

		for _, n := range w.nodes[:2] {
			n.loseDisk(fakeDisk{})
			n.reboot()
			restore(n)
		}
		w.startAll()
		w.require(t, w.nodes[0].waits("2 of 3 disks"), "a repeated restore made a new group")
	}
}

func TestEmptyDisksNeverStartAGroup(t *testing.T) {
	for _, size := range []int{1, 3} {
		w := running(t, 1, size)
		for _, n := range w.nodes {
			n.loseDisk(fakeDisk{})
		}
		w.startAll()
		w.require(t, w.nodes[0].waits("every member's disk is empty") && w.nodes[0].override() != nil, "the group started from nothing")
	}
}

func TestASingleMemberNoticesAnOldCopyOfItsDisk(t *testing.T) {
	w := running(t, 1, 1)
	n := w.nodes[0]
	old := n.disk.clone()
	w.run(time.Second)
	n.loseDisk(old)
	for range 2 {
		n.start()
		w.require(t, n.waits("old copies"), "the member trusted the copy")
		n.reboot()
	}
	n.start()
	w.require(t, n.override() == nil && w.progresses(time.Second) && len(w.history) == 2, "the override did not end the wait")
}

func TestAReplacedMachineThatReturnsMustRecover(t *testing.T) {
	w := running(t, 1, 3)
	n := w.nodes[1]
	n.crash()
	disk, marker := n.disk.clone(), n.marker
	n.loseDisk(fakeDisk{})
	n.reboot()
	n.start()
	w.require(t, w.progresses(time.Second), "the replacement did not recover")
	w.isolate(w.nodes[2], true, true)
	w.run(time.Second)
	w.nodes[0].crash()
	w.nodes[2].crash()
	n.loseDisk(disk)
	n.marker = marker
	w.heal()
	n.start()
	w.nodes[2].start()
	w.require(t, n.waits("no reply from n1."), "the old machine took part without the replacement's entries")
}

// A member that has lost its disk since it replied no longer refuses the seat's old holder. With it and one
// that never heard, that holder would have a majority of five, beside the new one's.
func TestACensusCountsNoReplyFromADiskThatWasLostSince(t *testing.T) {
	w := running(t, 1, 5)
	leader := w.leader()
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == leader })
	recovering, forgetful, witness := others[0], others[1], others[2]
	reachOnly := func(peers ...*node) {
		w.isolate(recovering, true, true)
		for _, p := range peers {
			w.cut[recovering.id][p.id], w.cut[p.id][recovering.id] = false, false
		}
	}
	reachOnly(forgetful)
	recovering.loseDisk(fakeDisk{})
	recovering.start()
	w.run(time.Second)
	reachOnly()
	w.run(time.Second)
	forgetful.loseDisk(fakeDisk{})
	forgetful.start()
	w.require(t, w.runUntil(5*time.Second, func() bool { return !forgetful.recovering() }), "the second member did not recover")
	reachOnly(leader, witness)
	w.run(2 * time.Second)
	w.require(t, recovering.recovering(), "it started while only two of the four others refuse its earlier generation")
	w.heal()
	w.require(t, w.runUntil(5*time.Second, func() bool { return !recovering.recovering() }), "it did not recover")
}

func TestFourOfFiveResumeAfterAPowerCutThoughOneThatRepliedIsDead(t *testing.T) {
	w := running(t, 1, 5)
	w.powerCut()
	for _, n := range w.nodes[:4] {
		n.start()
	}
	w.run(time.Second)
	w.nodes[3].crash()
	w.nodes[4].start()
	w.require(t, w.runUntil(10*time.Second, func() bool { return w.leader() != nil }), "every member has replied, and no leader is elected")
	w.nodes[3].start()
	w.require(t, w.progresses(5*time.Second), "the group did not resume with every member up")
}

func TestMessagesFromBeforeARecoveryAreRefused(t *testing.T) {
	w := running(t, 1, 3)
	n, leader := w.nodes[1], w.leader()
	generations := n.disk.state.GetLives()
	late := &wire.ReplicaMessage{From: generations[1], To: generations[0], Body: &wire.ReplicaMessage_Raft{
		Raft: &wire.RaftMessage{Type: int32(pb.MsgHeartbeat), Term: 100},
	}}
	n.loseDisk(fakeDisk{})
	n.start()
	w.require(t, w.progresses(time.Second), "the member did not recover")
	leader.crash()
	leader.start()
	w.require(t, w.progresses(time.Second), "the leader did not restart")
	w.send(n.id, leader.id, late)
	w.run(time.Second)
	w.require(t, leader.replica.Status().Term < 100, "a message from an earlier generation was heard")
}

func TestABootMovesTheMarkerBeforeItReliesOnTheDisk(t *testing.T) {
	w := running(t, 1, 3)
	n := w.nodes[1]
	w.runUntil(time.Second, func() bool { return n.writing != nil })
	w.writing = 0
	before, landed := n.disk.clone(), n.writing
	n.writing = nil
	n.crash()
	n.disk.apply(landed)
	n.start()
	w.run(time.Second)
	w.require(t, !n.recovering() && n.disk.state.GetLives()[1] == before.state.GetLives()[1], "a disk one write ahead was not trusted")
	w.require(t, !recovery.Intact(before.state, n.marker), "the marker still vouches for a disk that lacks an acknowledged entry")
}

func TestAnOverrideTurnsToAnotherDonorWithTheSameLog(t *testing.T) {
	w := running(t, 1, 5)
	w.run(time.Second)
	for _, n := range w.nodes[:3] {
		n.loseDisk(fakeDisk{})
	}
	w.startAll()
	w.require(t, w.nodes[0].waits("3 of 5 disks"), "it did not wait for an override")
	first, _ := w.nodes[0].replica.OverrideDonor()
	w.nodes[0].replica.PassOverDonor()
	if second, err := w.nodes[0].replica.OverrideDonor(); err != nil || first+second != 4+5 {
		t.Errorf("the donors were %d and %d: %v", first, second, err)
	}
}
