package replica

import (
	"io"
	"log"

	"github.com/quarrystone/tamp/internal/core/timing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	maxMessageBytes     = 1 << 20
	maxInflightMessages = 1024
	maxUncommittedBytes = 64 << 20
	// All the shards share this for each follower, because they share the link to it. It is half of what a link queues.
	// A link that overflows loses entries, Raft sends all the later ones again, and the link stays full.
	maxInflightBytes = 32 << 20
)

// startRaft makes a follower from the log and hard state in memory.
func (r *Replica) startRaft() {
	inflightBytes := r.share(maxInflightBytes)
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        r.seat,
		ElectionTick:              timing.LeaseTicks,
		HeartbeatTick:             timing.HeartbeatTicks,
		Storage:                   &r.log,
		Applied:                   r.log.commit,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             min(maxMessageBytes, inflightBytes/4),
		MaxCommittedSizePerReady:  maxBacklogBytes,
		MaxUncommittedEntriesSize: r.shareOfMemory(maxUncommittedBytes),
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          inflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		// Silent, but its panics still carry their message.
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		panic(err)
	}
	r.raft, r.election = node, election{}
	r.restartElectionTimer()
}

// stopRaft discards Raft's volatile state, as a crash would.
func (r *Replica) stopRaft() {
	r.raft, r.election = nil, election{}
	r.disk.current.start, r.disk.next.start = false, false
}

func (r *Replica) receiveRaft(p *peer, m *wire.RaftMessage) {
	if r.raft == nil {
		return
	}
	p.predecessor, p.beforePredecessor = nil, nil // Its generation runs, so no census asks for those.
	kind := pb.MessageType(m.GetType())
	switch kind {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap, pb.MsgReadIndexResp, pb.MsgTimeoutNow:
		if m.GetTerm() >= r.log.term {
			r.restartElectionTimer()
			if !r.aligned(p, m.GetTerm()) {
				return
			}
		}
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		if m.GetTerm() == r.log.term {
			p.heardAt, p.repliedIn = r.ticks, r.log.term
		}
	case pb.MsgVoteResp:
		if !m.GetReject() {
			p.votedIn = max(p.votedIn, m.GetTerm())
		}
	case pb.MsgVote:
		r.yieldToRival(p, m)
	case pb.MsgPreVote:
		r.standAgainIfAhead(m)
	case pb.MsgPreVoteResp, pb.MsgReadIndex:
	default:
		return
	}
	if kind == pb.MsgPreVoteResp && m.GetReject() && r.election.state == raft.StatePreCandidate {
		// The refusal may bring a higher term, but that is no sign of a leader. So the next try stays as near as it was.
		defer func(timer uint64) { r.election.timer = timer }(r.election.timer)
	}
	switch {
	case kind == pb.MsgSnap:
		r.receiveOffer(p, m)
	case kind == pb.MsgReadIndex:
		r.receiveRead(p, m)
	case kind == pb.MsgApp && len(m.GetEntries()) > 0 && r.backlogged():
	default:
		r.step(&pb.Message{
			Type: &kind, From: &p.id, To: &r.seat,
			Term: &m.Term, LogTerm: &m.LogTerm, Index: &m.Index, Commit: &m.Commit,
			Entries: entriesFromWire(m.GetEntries()), Context: m.GetContext(),
			Reject: &m.Reject, RejectHint: &m.RejectHint,
		})
	}
}

// IsHeartbeat reports whether a message is a leader's heartbeat, or the reply to one.
func IsHeartbeat(m *wire.ReplicaMessage) bool {
	kind := pb.MessageType(m.GetRaft().GetType())
	return kind == pb.MsgHeartbeat || kind == pb.MsgHeartbeatResp
}

// IsAppend reports whether a message brings a follower entries.
func IsAppend(m *wire.ReplicaMessage) bool {
	return pb.MessageType(m.GetRaft().GetType()) == pb.MsgApp && len(m.GetRaft().GetEntries()) > 0
}

// IsLeadersHeartbeat is IsHeartbeat without the replies.
func IsLeadersHeartbeat(m *wire.ReplicaMessage) bool {
	return pb.MessageType(m.GetRaft().GetType()) == pb.MsgHeartbeat
}

// fromLeader returns an empty message, as the leader of a term might have sent it.
func (r *Replica) fromLeader(kind pb.MessageType, leader, term uint64) *pb.Message {
	return &pb.Message{Type: &kind, From: &leader, To: &r.seat, Term: &term}
}

func (r *Replica) step(m *pb.Message) {
	if r.raft != nil {
		_ = r.raft.Step(m) // Raft refuses only proposals and strangers.
		r.drain()
	}
}

// drain takes Raft's output. It follows every call into Raft, so the log in memory is always Raft's.
func (r *Replica) drain() {
	for r.raft.HasReady() {
		ready := r.raft.Ready()
		// Storage goes first, because a vote request waits for the term that it is about.
		for _, m := range ready.Messages {
			if raft.IsLocalMsgTarget(m.GetTo()) {
				r.store(m)
			}
		}
		if ready.SoftState != nil {
			r.changeState(ready.SoftState)
		}
		for _, m := range ready.Messages {
			switch {
			case raft.IsLocalMsgTarget(m.GetTo()):
			case m.GetType() == pb.MsgVote:
				// Raft would send it at once. Two other votes could then elect a member that a crash
				// returns to the term before, free to lead the same term again with other entries.
				r.sendSynced(r.peer(m.GetTo()), r.toWire(m))
			default:
				r.sendRaft(r.peer(m.GetTo()), m)
			}
		}
		for _, state := range ready.ReadStates {
			r.reads.confirm(state)
		}
	}
}

// store handles a message to Raft's append or apply thread. Raft hears at once that the work is
// done, since memory is its storage and Apply reads the log for itself. Only what counts towards
// a majority waits for the sync. So a committed entry is applied whatever this member's disk does.
func (r *Replica) store(m *pb.Message) {
	if m.GetType() == pb.MsgStorageAppend {
		if m.GetSnapshot() != nil {
			r.installFetched()
		}
		if len(m.GetEntries()) > 0 {
			r.log.add(m.GetEntries())
			r.disk.dirty = true
		}
		if m.Term != nil {
			if m.GetTerm() != r.log.term || m.GetVote() != r.log.vote {
				r.disk.dirty = true
				r.restartElectionTimer()
			}
			r.log.term, r.log.vote, r.log.commit = m.GetTerm(), m.GetVote(), m.GetCommit()
		}
	}
	for _, response := range m.GetResponses() {
		switch {
		case raft.IsLocalMsgTarget(response.GetFrom()):
			_ = r.raft.Step(response) // Raft refuses only proposals and strangers.
		case response.GetTo() == r.seat:
			r.stepSynced(response)
		default:
			r.sendSynced(r.peer(response.GetTo()), r.toWire(response))
		}
	}
}

func (r *Replica) toWire(m *pb.Message) *wire.ReplicaMessage {
	out := &wire.RaftMessage{
		Type: int32(m.GetType()), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(), Commit: m.GetCommit(),
		Entries: entriesToWire(m.GetEntries()), Context: m.GetContext(), Reject: m.GetReject(), RejectHint: m.GetRejectHint(),
	}
	if m.GetType() == pb.MsgReadIndex {
		out.Term = r.log.term // Raft leaves it out. See receiveRead.
	}
	if m.GetType() == pb.MsgSnap {
		out.Snapshot, out.Offer, out.Index = recovery.PositionOf(r.log.snapshot).Wire(), r.offer(), r.log.base.Index
		out.Offer.Unheard, r.peer(m.GetTo()).offeredAt = r.unheard(), r.ticks
	}
	return &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Raft{Raft: out}}
}
