package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/wire"
)

// All in ticks.
const (
	// A pre-vote disturbs nobody, so one that fails is soon repeated.
	minRetryTicks, maxRetryTicks = 3, 6
	// A member can take over if it has replied, and had what was committed, this recently.
	keepingUpTicks = 6
	// A leader whose own disk is this far behind the commits hands over.
	handOverTicks = 40
)

// election is this member's place in the group, and the timer that changes it.
type election struct {
	state  raft.StateType
	leader uint64
	// timer counts down to a campaign. candidacies counts those since there was last a leader.
	timer, candidacies uint64
	// resignedIn is the term in which this member last gave up the lead, and began to wait for a follower to take it.
	resignedIn uint64
	// stoodAt is the tick at which the last candidacy began. A leader expects no reply before tick repliesDue.
	stoodAt, repliesDue uint64
	// Only on a leader: the ticks that Raft has had in this term, the term's first entry, and how its own disk keeps up.
	raftTicks uint64
	first     position
	ofStep    uint64 // The index of an entry that it has proposed in this step of growth, or 0.
	pace      pace
}

// pace measures how far a member's disk is behind the group: at tick since, it still lacked the
// commit index of that time, goal. It is prompt if it reached the goal before that one in good time.
type pace struct {
	goal, since uint64
	prompt      bool
}

func (r *Replica) leads() bool { return r.election.state == raft.StateLeader }

// restartElectionTimer has a leader's followers campaign in turn. With no leader there is no order that all agree on,
// so the time is random. Both allow more time where votes take long to sync or to travel.
func (r *Replica) restartElectionTimer() {
	if leader := r.peer(r.election.leader); leader != nil {
		r.election.timer = timing.MinElectionTicks + r.slackFor(leader) + r.placeInLine(leader)*(timing.SuccessorTicks+r.syncAllowance()+r.distance)
	} else {
		r.election.timer = r.distance + r.between(timing.MinElectionTicks, timing.MaxElectionTicks+r.syncAllowance())
	}
}

// placeInLine returns how many followers campaign before this one when a leader fails. They take turns so that they
// do not split the vote. Groups that had the same leader start with different members, so that its shards are shared out.
func (r *Replica) placeInLine(leader *peer) uint64 {
	place := r.self
	if leader.place < r.self {
		place--
	}
	return (uint64(place) + r.cfg.Spread) % uint64(len(r.log.voters())-1)
}

// syncAllowance is capped, because the last write may have been a stall that is over.
func (r *Replica) syncAllowance() uint64 { return 2 * min(r.disk.tookTicks, timing.MaxElectionTicks) }

func (r *Replica) changeState(s *raft.SoftState) {
	e := &r.election
	was := e.state
	e.state, e.leader = s.RaftState, s.Lead
	if s.Lead != raft.None {
		e.candidacies = 0
		r.reads.askAgain()
	}
	switch {
	case s.RaftState == was:
	case s.RaftState == raft.StateLeader:
		e.raftTicks, e.ofStep, e.first, e.pace = 0, 0, r.log.last(), pace{since: r.ticks}
		// The first replies take about as long as the votes did.
		e.repliesDue = r.ticks + r.roundTrip() + keepingUpTicks
		for _, p := range r.peers {
			p.heardAt, p.pace, p.toldCommit, p.notice = r.ticks, e.pace, 0, nil
		}
	case s.RaftState == raft.StateCandidate:
		e.candidacies++
		e.timer, e.stoodAt = r.between(r.votePatience(), 2*r.votePatience()), r.ticks
	case was == raft.StateLeader && e.first.Term == r.log.term:
		r.announceResignation()
	}
}

// votePatience is a candidate's shortest wait. A split vote is retried quickly at first, then slowly enough for any network or disk.
func (r *Replica) votePatience() uint64 {
	return r.distance + (maxRetryTicks+r.syncAllowance())<<min(r.election.candidacies-1, 4)
}

// yieldToRival lets the better of two candidates of one term try again first. Where a round trip is as long as their
// random waits, they would split the vote time after time.
func (r *Replica) yieldToRival(p *peer, request *wire.RaftMessage) {
	e, own, rivals := &r.election, r.log.last(), position{Term: request.GetLogTerm(), Index: request.GetIndex()}
	if e.state == raft.StateCandidate && request.GetTerm() == r.log.term && rivals.Covers(own) && (rivals != own || p.id < r.seat) {
		e.timer = 2*(r.votePatience()+r.roundTrip()) + timing.MinElectionTicks
	}
}

// roundTrip is how long a candidate has waited for what has just come.
func (r *Replica) roundTrip() uint64 { return min(r.ticks-r.election.stoodAt, maxRoundTripTicks) }

// tickFollower replaces Raft's own election timer, whose jitter cannot be seeded.
func (r *Replica) tickFollower() {
	r.raft.TickQuiesced() // Ages the leader's lease, and nothing else.
	e := &r.election
	if e.timer > 0 && r.disk.term == r.log.term {
		e.timer--
	}
	// A member whose disk has stalled would raise its term and never get to ask for votes.
	if e.timer == 0 && r.disk.idle() {
		r.campaign()
	}
}

// campaign waits for a replay to end, so that after a boot the first member that can serve leads.
func (r *Replica) campaign() {
	if r.replaying(r.log.commit) || r.defersToSoundPeers() {
		return
	}
	r.election.timer = r.between(minRetryTicks, maxRetryTicks)
	_ = r.raft.Campaign() // It never fails.
	r.drain()
}

// campaignIfFirst gives the preferred leader a head start after a boot.
func (r *Replica) campaignIfFirst() {
	if r.log.seats[0] == r.seat {
		r.campaign()
	}
}

// HearsMajority reports whether a majority is replying to this leader, as it does even while its disks stall.
func (r *Replica) HearsMajority() bool { return r.heardMajority(keepingUpTicks) }

func (r *Replica) heardMajority(ticks uint64) bool {
	return r.isQuorum(true, func(p *peer) bool { return r.ticks-p.heardAt < ticks+r.slackFor(p) })
}

// unheard returns the members that have not answered this leader lately, or at all.
func (r *Replica) unheard() (members []uint64) {
	for _, p := range r.peers {
		if max(p.votedIn, p.repliedIn) < r.log.term || r.ticks-p.heardAt >= timing.ResignTicks+r.slackFor(p) {
			members = append(members, p.member)
		}
	}
	return members
}

func (r *Replica) tickLeader(now time.Duration) {
	// CheckQuorum looks at fixed windows, so it can take two of them to notice.
	if !r.heardMajority(timing.ResignTicks) && r.ticks >= r.election.repliesDue {
		r.resign()
		return
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		current := &r.election.pace
		if p := r.peer(id); p != nil {
			current = &p.pace
		}
		if progress.Match >= current.goal {
			*current = pace{goal: r.log.commit, since: r.ticks, prompt: current.goal > 0 && r.ticks-current.since < handOverTicks}
		}
	})
	if behind := r.ticks - r.election.pace.since; behind > 0 && behind%handOverTicks == 0 {
		r.TransferLeadership(0)
	}
	r.handOverIfStarved()
	r.tickRaft()
	// All of a node's leaders send their heartbeats at the same ticks, so that an idle node wakes its peers half as often.
	for now/timing.Tick%timing.HeartbeatTicks == 0 && r.leads() && !r.Beats() {
		r.tickRaft()
	}
}

func (r *Replica) tickRaft() {
	r.election.raftTicks++
	r.awaitFirstReplies()
	r.raft.Tick()
	r.drain()
}

// awaitFirstReplies gets a new leader past CheckQuorum until replies can have come. With round trips longer than a lease,
// every leader would step down before its first. A starved one too is left to tickLeader's own rule.
// A reply with no context confirms no read, and acknowledges no entry.
func (r *Replica) awaitFirstReplies() {
	if e := &r.election; (r.ticks < e.repliesDue || r.lateness.Late()) && e.raftTicks%timing.LeaseTicks == 0 {
		for _, p := range r.peers {
			r.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: &p.id, To: &r.seat, Term: new(r.log.term)})
		}
	}
}

// Beats reports whether this is a leader whose last Tick made heartbeats.
func (r *Replica) Beats() bool {
	return r.leads() && r.election.raftTicks%timing.HeartbeatTicks == 0
}

func (r *Replica) resign() {
	r.startRaft()
	r.announceResignation()
}

// announceResignation spares the followers their timeout, if they can still hear this member.
func (r *Replica) announceResignation() {
	r.election.timer, r.election.resignedIn = 2*timing.MaxElectionTicks, r.log.term
	for _, p := range r.peers {
		r.send(p, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Resign{Resign: &wire.Resign{Term: r.log.term}}})
	}
}

// standAgainIfAhead ends that wait once a follower asks for a vote that this member must refuse, since its log is shorter.
// The two may be all that is left of the group, and then only this member can lead.
func (r *Replica) standAgainIfAhead(request *wire.RaftMessage) {
	e, theirs := &r.election, position{Term: request.GetLogTerm(), Index: request.GetIndex()}
	if e.resignedIn == r.log.term && e.leader == raft.None && !theirs.Covers(r.log.last()) {
		e.timer = min(e.timer, 1)
	}
}

func (r *Replica) receiveResign(p *peer, m *wire.Resign) {
	if r.election.leader == p.id && m.GetTerm() == r.log.term {
		_ = r.raft.ForgetLeader() // It never fails.
		r.drain()
		r.election.timer = r.between(1, maxRetryTicks) + r.placeInLine(p)*r.distance
	}
}

// PeerLost says that the connection to a member has broken, as it does at once when a process dies. If that member
// leads, its followers need not wait out its silence.
// A false alarm does no harm: the others still hear the leader, and refuse the pre-vote.
func (r *Replica) PeerLost(member uint64) {
	leader := r.peer(r.election.leader)
	if leader == nil || leader.member != member {
		return
	}
	_ = r.raft.ForgetLeader() // It never fails.
	r.drain()
	r.election.timer = 1 + r.placeInLine(leader)*(timing.SuccessorTicks+r.distance)
}

// TransferLeadership asks a leader to hand over to a member, or to the most caught-up one if to is 0.
// It does nothing if that member is silent or far behind or, if it was named, has much to apply or a seat that is moving.
// Status shows the result.
func (r *Replica) TransferLeadership(to uint64) {
	successor := r.transferLeadership(func(p *peer) bool { return (to == 0 || to == p.member && r.canServe(p)) && r.keepsUp(p) })
	// Raft gives a handover up after a lease, which over long round trips may end before the acknowledgement comes.
	if successor != nil && r.distance >= timing.LeaseTicks/2 {
		r.hurryHandover(successor)
	}
}

func (r *Replica) canServe(p *peer) bool { return !p.replaying && !r.isMoving(p) }

func (r *Replica) keepsUp(p *peer) bool {
	return r.ticks-min(p.heardAt, p.pace.since) <= keepingUpTicks+r.distance
}

// transferLeadership hands over to the most caught-up of the peers that are fit, and returns it or nil.
func (r *Replica) transferLeadership(fit func(*peer) bool) *peer {
	if !r.leads() {
		return nil
	}
	var best, bestMatch uint64
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := r.peer(id); p != nil && !progress.IsLearner && fit(p) && progress.Match > bestMatch {
			best, bestMatch = id, progress.Match
		}
	})
	if best != 0 {
		r.raft.TransferLeader(best)
		r.drain()
	}
	return r.peer(best)
}

// KeepingUp returns the followers that have lately replied to this leader, and had what was committed.
// It allows them a slow sync or two, which a handover does not.
func (r *Replica) KeepingUp() (members []uint64) {
	for _, p := range r.peers {
		if r.leads() && !r.log.learns(p.id) && r.ticks-p.heardAt < timing.ResignTicks && r.ticks-p.pace.since < handOverTicks && p.pace.prompt {
			members = append(members, p.member)
		}
	}
	return members
}
