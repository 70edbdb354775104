package replica_test

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (w *world) sever(on bool, n *node, others ...*node) {
	for _, other := range others {
		w.cut[n.id][other.id], w.cut[other.id][n.id] = on, on
	}
}

// One follower stores an entry, loses its disk, and hears from another that lacks the entry. That one then stores it too.
// The two acknowledgements must not make a majority, for the leader's own copy is about to go: of three it was never synced,
// and of five its disk is lost.
func (w *world) commitWithALostDisk(t *testing.T, leaderHears bool) {
	t.Helper()
	size := len(w.nodes)
	w.writing, w.reading = 0, 0
	w.run(time.Second)
	leader, followers := w.leader(), w.followers()
	wiped, rest, late := followers[0], followers[1:], followers[size-2]
	if size == 3 {
		leader.stalledUntil = w.now + time.Minute
	}
	w.sever(true, leader, rest...)
	w.writing = 1
	w.run(75 * ms)
	w.writing = 0

	w.cut[leader.id][wiped.id], w.cut[wiped.id][leader.id] = true, !leaderHears
	wiped.loseDisk(fakeDisk{})
	wiped.start()
	w.require(t, w.runUntil(time.Second, func() bool { return slices.Equal(wiped.replica.Status().WaitingFor, []uint64{leader.id}) }), "the others have not replied")
	w.sever(true, wiped, late)
	w.sever(false, leader, late)
	w.run(150 * ms)

	w.isolate(leader, true, true)
	w.run(10 * ms)
	leader.crash()
	if size == 5 {
		leader.loseDisk(fakeDisk{})
	}
	leader.stalledUntil, w.writing, w.reading = 0, 1, 0.2
	w.part(late)
	leader.start()
	w.run(3 * time.Second)
	w.heal()
	w.require(t, w.progresses(5*time.Second), "the group is not whole again")
}

func TestAnAcknowledgementFromALostDiskStopsCounting(t *testing.T) {
	for seed := range uint64(32) {
		running(t, seed, 3+2*int(seed%2)).commitWithALostDisk(t, seed/2%2 == 1)
	}
}

func TestAVoteFromALostDiskStopsCounting(t *testing.T) {
	w := running(t, 1, 5)
	followers := w.followers()
	candidate, wiped, other := followers[0], followers[1], followers[2]
	w.isolate(candidate, true, true)
	knows := slices.Clone(candidate.replica.GenerationsOnTheWire())
	later := slices.Clone(knows)
	later[wiped.id-1] = &wire.Generation{Generation: knows[wiped.id-1].Generation + 1, Seat: wiped.id, Holder: wiped.id}
	term := candidate.replica.Status().Term + 1
	grant := func(from *node, kind pb.MessageType, generations []*wire.Generation) {
		candidate.deliver(func() {
			candidate.replica.Receive(w.now, from.id, &wire.ReplicaMessage{
				From: knows[from.id-1], To: knows[candidate.id-1], Generations: generations,
				Body: &wire.ReplicaMessage_Raft{Raft: &wire.RaftMessage{Type: int32(kind), Term: term}},
			})
		})
		w.run(10 * ms)
	}
	w.run(time.Second)
	grant(wiped, pb.MsgPreVoteResp, knows)
	grant(other, pb.MsgPreVoteResp, knows)
	w.require(t, candidate.replica.Status().Term == term, "the member has not asked for votes")
	grant(wiped, pb.MsgVoteResp, knows)
	grant(other, pb.MsgVoteResp, later)
	w.require(t, candidate.replica.Status().State != tampv1.ReplicaState_REPLICA_STATE_LEADER, "a forgotten vote has counted")
}

// The leader may have won with the lost disk's vote, so that term's is spent.
func TestARecoveredMemberDoesNotVoteInTheTermThatItFound(t *testing.T) {
	for _, size := range []int{3, 5} {
		w := running(t, 1, size)
		wiped, rival := w.followers()[0], w.followers()[1]
		wiped.loseDisk(fakeDisk{})
		wiped.start()
		w.require(t, w.progresses(time.Second), "the member did not recover")
		w.isolate(wiped, false, true)
		w.run(time.Second) // Until it no longer counts on the leader.
		var answer *wire.RaftMessage
		w.watch = func(from *node, m *wire.RaftMessage) time.Duration {
			if from == wiped && pb.MessageType(m.GetType()) == pb.MsgVoteResp {
				answer = m
			}
			return 0
		}
		knows, s := wiped.replica.GenerationsOnTheWire(), rival.replica.Status()
		request := &wire.RaftMessage{Type: int32(pb.MsgVote), Term: s.Term, LogTerm: s.Term, Index: s.Last}
		wiped.deliver(func() {
			wiped.replica.Receive(w.now, rival.id, &wire.ReplicaMessage{From: knows[rival.id-1], To: knows[wiped.id-1], Body: &wire.ReplicaMessage_Raft{Raft: request}})
		})
		w.run(100 * ms)
		w.require(t, answer.GetReject(), "it did not refuse a second vote")
	}
}

// newQuorumStorm aims at majorities that never exist at one time: entries and votes travel slowly, a member that has just
// acknowledged or voted is likely to lose its disk, and leaders stall and then fail.
func newQuorumStorm(seed uint64) *storm {
	s := &storm{world: newWorld(seed, 3+2*int(seed%2)), calm: true}
	s.writing, s.reading = 0.3, 0.05
	lose := func(n *node) {
		if s.mayLose(n) {
			n.loseDisk(fakeDisk{})
		}
		n.crash()
		n.stalledUntil = 0
		n.start()
	}
	var round func()
	round = func() {
		s.heal()
		if s.now >= stormTime-3*time.Second {
			return
		}
		s.after(s.about(1500*ms), round)
		first, leader := pick(s.world, s.nodes...), s.leader()
		if leader == nil || leader == first {
			return
		}
		if s.chance(0.5) {
			leader.stalledUntil = s.now + time.Second
		}
		s.part(leader, first)
		s.after(s.about(60*ms), func() {
			s.part(leader)
			lose(first)
		})
		for _, at := range []time.Duration{130 * ms, 200 * ms, 400 * ms} {
			s.after(s.about(at), func() {
				s.part(pick(s.world, s.nodes...), pick(s.world, first, leader, pick(s.world, s.nodes...)))
			})
		}
		s.after(s.about(300*ms), func() { lose(leader) })
	}
	s.after(time.Second, round)
	return s
}

func TestNothingAppliedIsLostToAMajorityThatNeverExisted(t *testing.T) { runStorms(t, newQuorumStorm) }
