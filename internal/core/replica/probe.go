package replica

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const maxProbeBytes = 4 << 10

// lightenProbe takes large entries out of a message that seeks the end of a follower's log. Raft repeats that at each
// reply to a heartbeat, which would bury a slow link in copies. It sends the entries once the follower has agreed.
func (r *Replica) lightenProbe(p *peer, m *pb.Message) {
	bytes := 0
	for _, e := range m.GetEntries() {
		bytes += len(e.GetData())
	}
	if bytes <= maxProbeBytes {
		return
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == p.id && progress.State == tracker.StateProbe {
			m.Entries = nil
		}
	})
}
