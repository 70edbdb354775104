package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft tells each follower of every rise of the commit index at once, and the follower replies. That would double the
// messages, and nobody waits for a follower to apply unless it serves a read. So a leader holds such a notice back.
// The next entry or heartbeat makes it needless, and a read asks for it. To Raft it is only delayed or lost.

// sendRaft sends a message that need not wait for the disk.
func (r *Replica) sendRaft(p *peer, m *pb.Message) {
	switch m.GetType() {
	case pb.MsgApp:
		isNotice := len(m.GetEntries()) == 0 && m.GetCommit() > p.toldCommit
		p.notice, p.toldCommit = nil, m.GetCommit()
		if isNotice {
			p.notice = m
			return
		}
		r.lightenProbe(p, m)
	case pb.MsgHeartbeat:
		// A heartbeat commits only as far as the follower has acknowledged.
		if m.GetCommit() >= p.notice.GetCommit() {
			p.notice = nil
		}
		r.releaseNotice(p)
	default:
	}
	r.send(p, r.toWire(m))
}

func (r *Replica) releaseNotice(p *peer) {
	if m := p.notice; m != nil {
		p.notice = nil
		r.send(p, r.toWire(m))
	}
}
