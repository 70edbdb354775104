package replica

import pb "go.etcd.io/raft/v3/raftpb"

// A job's start takes several turns of its leader, so one that has a turn only now and then must give up the lead, though it keeps
// its term. But a handover makes every door resend, and where all members are short of CPU that only adds to the load.
// So it goes only to a member that has long been on time. The one that gave it up has not, so this rule never gives it back.

func (r *Replica) handOverIfStarved() {
	if !r.lateness.Starved() {
		return
	}
	to := r.transferLeadership(func(p *peer) bool { return p.punctual && r.canServe(p) && r.keepsUp(p) })
	if to != nil {
		r.hurryHandover(to)
	}
}

// hurryHandover tells the successor to campaign now. Raft would wait for the last entry's acknowledgement, which costs another
// turn and round trip. On the link, this follows that entry.
func (r *Replica) hurryHandover(to *peer) {
	if progress := r.raft.Status().Progress[to.id]; progress.Match < r.log.last().Index && progress.Next > r.log.last().Index {
		r.sendRaft(to, &pb.Message{Type: pb.MsgTimeoutNow.Enum(), Term: new(r.log.term)})
	}
}

// slackFor returns how much longer than usual a peer may be silent. Where both miss their turns, an election would gain nothing.
// A member that is on time gives none, and so replaces a starved leader as soon as ever.
func (r *Replica) slackFor(p *peer) uint64 {
	if p.late {
		return r.lateness.SlackTicks()
	}
	return 0
}
