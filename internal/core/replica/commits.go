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
		if len(r.peers) == 2 && p == r.peers[r.self%2] && len(m.GetEntries()) > 0 {
			if h := p.lazy; h != nil && h.GetTerm() == m.GetTerm() && h.Entries[len(h.Entries)-1].GetIndex() == m.GetIndex() {
				h.Entries, h.Commit = append(h.Entries[:len(h.Entries):len(h.Entries)], m.Entries...), m.Commit
			} else {
				r.releaseLazy(p)
				p.lazy = m
			}
			if len(p.lazy.Entries) >= 8 {
				r.releaseLazy(p)
			}
			return
		}
		r.releaseLazy(p)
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

func (r *Replica) releaseLazy(p *peer) {
	if m := p.lazy; m != nil {
		p.lazy = nil
		r.send(p, r.toWire(m))
	}
}

func (r *Replica) releaseNotice(p *peer) {
	r.releaseLazy(p)
	if m := p.notice; m != nil {
		p.notice = nil
		r.send(p, r.toWire(m))
	}
}
