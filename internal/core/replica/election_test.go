package replica_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
)

// running returns a group that has a leader and is applying entries. Times in these tests are simulated.
func running(t *testing.T, seed uint64, size int) *world {
	t.Helper()
	w := newWorld(seed, size)
	w.floor = 20_000
	w.startAll()
	w.require(t, w.progresses(2*time.Second), "the group did not start")
	w.run(w.about(200 * ms))
	return w
}

func (w *world) require(t *testing.T, ok bool, what string) {
	t.Helper()
	if !ok {
		t.Fatalf("at %v, %s%s", w.now, what, w.describe())
	}
}

// longestGap runs for a time and returns the longest wait between two commits.
func (w *world) longestGap(d time.Duration) time.Duration {
	var longest time.Duration
	last, count := w.now, w.lineage(0).count
	w.runUntil(d, func() bool {
		longest = max(longest, w.now-last)
		if w.lineage(0).count > count {
			last, count = w.now, w.lineage(0).count
		}
		return false
	})
	return longest
}

func TestTheFirstMemberLeadsANewGroup(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		w := running(t, 1, size)
		w.require(t, w.leader().id == 1, "another member leads")
	}
}

// Members that share a host, or whose collectors run together, are all late now and then.
func TestOneShortPauseOfAllHardlyPutsOffTheNextFailover(t *testing.T) {
	for _, pause := range []time.Duration{150 * ms, 300 * ms} {
		var took []time.Duration
		for seed := range uint64(40) {
			w := running(t, seed, 3)
			for _, n := range w.nodes {
				n.pausedUntil = w.now + pause
			}
			w.run(pause + time.Second)
			old, began := w.leader(), w.now
			old.pausedUntil = w.now + time.Minute
			w.require(t, w.runUntil(2*time.Second, func() bool { return w.leader() != nil && w.leader() != old }), "the leader was not replaced")
			took = append(took, w.now-began)
		}
		if slices.Sort(took); took[36] > 600*ms+pause {
			t.Errorf("after a pause of %v, a tenth of the elections took %v or more", pause, took[36])
		}
	}
}

func TestAFailedLeaderIsSoonReplaced(t *testing.T) {
	for name, fail := range map[string]func(*world, *node){
		"dead":        func(_ *world, n *node) { n.crash() },
		"paused":      func(w *world, n *node) { n.pausedUntil = w.now + time.Minute },
		"cannot send": func(w *world, n *node) { w.isolate(n, true, false) },
		"cannot hear": func(w *world, n *node) { w.isolate(n, false, true) },
	} {
		for _, size := range []int{3, 5} {
			var took []time.Duration
			for seed := range uint64(100) {
				w := running(t, seed, size)
				old, began := w.leader(), w.now
				fail(w, old)
				replaced := w.runUntil(time.Second, func() bool { return w.leader() != nil && w.leader() != old })
				w.require(t, replaced, "a leader that is "+name+" was not replaced")
				took = append(took, w.now-began)
			}
			slices.Sort(took)
			t.Logf("%s, %d members: min %v, median %v, p90 %v, max %v", name, size, took[0], took[50], took[90], took[99])
			if took[90] > 600*ms {
				t.Errorf("%s, %d members: a tenth of the elections took %v or more", name, size, took[90])
			}
		}
	}
}

func TestAHalfConnectedFollowerDisturbsNobody(t *testing.T) {
	for name, cut := range map[string]func(w *world, follower *node){
		"cannot hear":          func(w *world, n *node) { w.isolate(n, false, true) },
		"cannot send":          func(w *world, n *node) { w.isolate(n, true, false) },
		"cut from the leader":  func(w *world, n *node) { w.cut[1][n.id], w.cut[n.id][1] = true, true },
		"behind a frozen disk": func(w *world, n *node) { n.stalledUntil = w.now + 5*time.Second },
	} {
		w := running(t, 1, 3)
		cut(w, w.follower())
		gap := w.longestGap(5 * time.Second)
		w.heal()
		gap = max(gap, w.longestGap(2*time.Second))
		w.require(t, len(w.leaders) == 1 && gap < 100*ms && w.progresses(time.Second), "a follower that "+name+" disturbed the group")
	}
}

func TestLeadershipMovesOnRequest(t *testing.T) {
	w := running(t, 1, 3)
	transfer := func(from *node, to uint64) { from.deliver(func() { from.replica.TransferLeadership(to) }) }
	transfer(w.leader(), 3)
	w.require(t, w.longestGap(time.Second) < 100*ms && w.leader().id == 3, "member 3 did not take over")

	w.nodes[0].stalledUntil = w.now + time.Minute
	w.run(time.Second)
	transfer(w.leader(), 1)
	w.require(t, w.longestGap(time.Second) < 100*ms && w.leader().id == 3, "the leader waited for a member that is behind")
	transfer(w.leader(), 0)
	w.require(t, w.longestGap(time.Second) < 100*ms && w.leader().id == 2, "the member that keeps up did not take over")
}

func TestLeadershipWaitsForAMemberToApplyWhatItHolds(t *testing.T) {
	w := running(t, 1, 3)
	leader, slow := w.leader(), w.follower()
	slow.applyStalled = true
	w.entryBytes = 64 << 10
	w.run(3 * time.Second)
	w.entryBytes = 8
	transfer := func() { leader.deliver(func() { leader.replica.TransferLeadership(slow.id) }) }
	transfer()
	w.require(t, w.longestGap(time.Second) < 100*ms && w.leader() == leader, "a member that could not serve took over")
	slow.applyStalled = false
	w.run(time.Second)
	transfer()
	w.require(t, w.longestGap(time.Second) < 100*ms && w.leader() == slow, "the member did not take over once it had caught up")
}

func TestAfterAPowerCutOneReplayIsEnoughToServe(t *testing.T) {
	for quick := range 3 {
		w := newWorld(1, 3)
		w.floor = 1 << 30
		w.startAll()
		w.entryBytes = 1 << 20
		w.run(10 * time.Second)
		w.writing, w.entryBytes = 0, 8
		w.run(time.Second)
		w.require(t, w.nodes[0].replica.Status().LogBytes > 300<<20, "the log is within what a member may have unapplied")
		w.powerCut()
		for i, n := range w.nodes {
			n.applyStalled = i != quick
		}
		w.writing = 1
		w.startAll()
		applied := w.lineage(0).count
		w.require(t, w.runUntil(2*time.Second, func() bool { return w.lineage(0).count > applied }), "the group waits for a slower replay")
	}
}

func TestALeaderWithAStalledDiskGoesOnCommittingAndHandsOver(t *testing.T) {
	w := running(t, 1, 3)
	old := w.leader()
	old.stalledUntil = w.now + 5*time.Second
	gap := w.longestGap(4 * time.Second)
	t.Logf("longest gap between commits: %v", gap)
	w.require(t, gap < 100*ms, "the stall held up commits")
	w.require(t, w.leader() != old, "the stalled member still leads")
	w.run(2 * time.Second)
	w.require(t, w.progresses(time.Second), "it did not come back")
}

func TestALeaderAppliesWhatItsFollowersHaveSynced(t *testing.T) {
	w := running(t, 1, 3)
	leader := w.leader()
	leader.syncTime = 400 * ms
	var lag time.Duration
	w.runUntil(5*time.Second, func() bool {
		lag = max(lag, w.now-leader.machine.state.proposedAt)
		return false
	})
	t.Logf("the leader's state was at most %v old", lag)
	w.require(t, lag < 50*ms, "the leader waited for its own disk")
}

// Two other votes could elect it, and after a crash it could lead the same term again.
func TestACandidateAsksForNoVoteBeforeItsTermIsSynced(t *testing.T) {
	w := running(t, 1, 3)
	w.writing = 0
	w.run(100 * ms)
	asked := 0
	w.watch = func(from *node, m *wire.RaftMessage) time.Duration {
		if pb.MessageType(m.GetType()) == pb.MsgVote {
			asked++
			w.require(t, from.disk.state.GetTerm() >= m.GetTerm(), "the request left first")
		}
		return 0
	}
	leader := w.leader()
	leader.deliver(func() { leader.replica.TransferLeadership(0) })
	w.run(time.Second)
	w.require(t, asked > 0, "nobody campaigned")
}

func TestAGroupWithOnlySlowDisksElectsALeader(t *testing.T) {
	for seed := range uint64(20) {
		w := running(t, seed, 3)
		for _, n := range w.nodes {
			n.syncTime = 700 * ms
		}
		w.run(5 * time.Second)
		w.require(t, len(w.leaders) == 1, "slow disks alone changed the leader")
		w.leader().crash()
		w.require(t, w.progresses(30*time.Second), "no leader was elected")
	}
}

func TestNothingCommitsBeforeAMajorityHasSynced(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		w := running(t, 1, size)
		w.writing = 0
		w.run(100 * ms)
		for _, n := range w.nodes[:size/2+1] {
			n.stalledUntil = w.now + 500*ms
		}
		before, leader := w.lineage(0).count, w.leader()
		leader.deliver(leader.propose)
		w.run(400 * ms)
		w.require(t, w.lineage(0).count == before && leader.replica.Uncommitted() == 1, "the entry did not wait")
		w.run(300 * ms)
		w.require(t, w.lineage(0).count == before+1 && leader.replica.Uncommitted() == 0, "the entry did not commit")
	}
}

func TestAnEntryCostsEachMemberOneSyncAndAReadNone(t *testing.T) {
	w := running(t, 1, 3)
	w.writing = 0
	w.run(100 * ms)
	var before []uint64
	for _, n := range w.nodes {
		before = append(before, n.replica.Status().Syncs)
	}
	for range 10 {
		w.leader().deliver(w.leader().propose)
		w.run(200 * ms)
	}
	for i, n := range w.nodes {
		w.require(t, n.replica.Status().Syncs == before[i]+10, "a member synced more or less than once an entry")
	}
}

func TestReadsShareOneRoundOfMessages(t *testing.T) {
	w := running(t, 1, 3)
	w.writing, w.reading = 0, 0
	w.run(100 * ms)
	follower, answered, events := w.follower(), 0, w.serial
	for range 1000 {
		follower.read(func(err error) {
			if err == nil {
				answered++
			}
		})
	}
	follower.step()
	w.run(10 * ms)
	w.require(t, answered == 1000 && w.serial-events < 30, "the reads were not answered together")
}

func TestAWokenLeaderAnswersNoReadByItself(t *testing.T) {
	w := running(t, 1, 3)
	old := w.leader()
	w.isolate(old, true, true)
	old.pausedUntil = w.now + 2*time.Second
	w.run(2*time.Second - ms)
	w.require(t, old.machine.term != 0 && w.leader() != old, "the setup needs two members that think they lead")
	var result error
	old.read(func(err error) { result = err })
	old.step()
	w.run(3 * time.Second)
	w.require(t, errors.Is(result, replica.ErrNoLeader), "the read did not fail")
}

func TestALeaderWhoseConnectionsBreakIsReplacedWithoutATimeout(t *testing.T) {
	for _, size := range []int{3, 5} {
		var took []time.Duration
		for seed := range uint64(100) {
			w := running(t, seed, size)
			old, began := w.leader(), w.now
			old.crash()
			// The news follows the leader's last messages, as the end of a connection does.
			w.run(2 * w.latency)
			for _, n := range w.nodes {
				n.deliver(func() { n.replica.PeerLost(old.id) })
			}
			w.require(t, w.runUntil(time.Second, func() bool { return w.leader() != nil }), "the leader was not replaced")
			took = append(took, w.now-began)
		}
		slices.Sort(took)
		t.Logf("%d members: median %v, p90 %v, max %v", size, took[50], took[90], took[99])
		if took[90] > 100*ms {
			t.Errorf("%d members: a tenth of the elections took %v or more", size, took[90])
		}
	}
}

func TestOneBrokenConnectionCostsNoLeaderItsTerm(t *testing.T) {
	w := running(t, 1, 3)
	leader, term := w.leader(), w.leader().machine.term
	for range 20 {
		n := w.follower()
		n.deliver(func() { n.replica.PeerLost(leader.id) })
		w.run(w.about(100 * ms))
	}
	w.require(t, w.leader() == leader && leader.machine.term == term, "there was an election")
}

// The old leader gets a request for its commit index from a follower that is in a later term.
func TestADeposedLeaderConfirmsNoReadOfALaterTerm(t *testing.T) {
	w := running(t, 1, 3)
	old := w.leader()
	var answers int
	w.watch = func(from *node, m *wire.RaftMessage) time.Duration {
		if from == old && pb.MessageType(m.GetType()) == pb.MsgReadIndexResp {
			answers++
		}
		return 0
	}
	w.reading = 0
	w.run(100 * ms)
	asker, term := w.follower(), old.machine.term
	generations := old.replica.GenerationsOnTheWire()
	for _, c := range []struct {
		term    uint64
		answers int
	}{{term, 1}, {term + 1, 0}} {
		answers = 0
		request := &wire.RaftMessage{Type: int32(pb.MsgReadIndex), Term: c.term, Entries: []*wire.LogEntry{{Data: []byte("12345678")}}}
		old.replica.Receive(w.now, asker.id, &wire.ReplicaMessage{From: generations[asker.id-1], To: generations[old.id-1], Body: &wire.ReplicaMessage_Raft{Raft: request}})
		old.step()
		if answers != c.answers {
			t.Errorf("in term %d, a request of term %d got %d answers without a round of heartbeats", term, c.term, answers)
		}
	}
}

// The commit index is not synced, and Raft trusts it at once in a group of one.
func TestASingleMemberReadsItsLastEntryAfterACrash(t *testing.T) {
	w := running(t, 1, 1)
	n, answered := w.nodes[0], false
	w.writing = 0
	w.run(100 * ms)
	n.crash()
	n.start()
	n.read(func(err error) { answered = err == nil })
	w.run(100 * ms)
	w.require(t, answered, "the read was not answered")
}

// BenchmarkCommit is the cost of one entry on all three members, the fake network and disks included.
func BenchmarkCommit(b *testing.B) {
	w := newWorld(1, 3)
	w.writing, w.reading, w.entryBytes = 0, 0, 16<<10
	w.startAll()
	w.run(time.Second)
	leader := w.leader()
	b.ReportAllocs()
	for b.Loop() {
		leader.deliver(leader.propose)
		w.run(ms)
	}
}

func TestALeaderThatHasResignedDoesNotWaitForAFollowerThatIsBehind(t *testing.T) {
	for seed := range uint64(16) {
		w := running(t, seed, 3)
		behind, other := w.followers()[0], w.followers()[1]
		w.isolate(behind, true, true)
		w.run(time.Second)
		other.crash()
		w.run(500 * ms)
		w.heal()
		before := w.lineage(0).count
		w.require(t, w.runUntil(450*ms, func() bool { return w.lineage(0).count > before }), "the only member that can lead is slow to")
	}
}
