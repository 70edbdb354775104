package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/tamp/internal/wire"
)

// notices holds back a leader's appends that only tell a peer of a commit. With their replies they were half
// of all messages, and the next entry says the same. A peer needs one at once only for a read, and then
// the leader has the read's index to send it.
type notices struct {
	told uint64 // The commit index in the last append.
	held *envelope
}

func (r *Replica) send(p *peer, m *wire.ReplicaMessage) {
	e, raft, n := r.address(p, m), m.GetRaft(), &p.notices
	if pb.MessageType(raft.GetType()) != pb.MsgApp {
		r.releaseNotice(p)
		r.outbox = append(r.outbox, e)
		return
	}
	// An empty append with nothing new in it is a probe for lost entries.
	if len(raft.GetEntries()) == 0 && raft.GetCommit() > n.told {
		n.held = new(e)
	} else {
		n.held, r.outbox = nil, append(r.outbox, e)
	}
	n.told = raft.GetCommit()
}

// releaseNotice is called before any other message to the peer, and at each tick.
func (r *Replica) releaseNotice(p *peer) {
	if n := &p.notices; n.held != nil {
		n.held, r.outbox = nil, append(r.outbox, *n.held)
	}
}
