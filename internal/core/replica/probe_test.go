package replica_test

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/tamp/internal/wire"
)

func TestALargeEntryIsNotRepeatedAtEachHeartbeat(t *testing.T) {
	w := running(t, 1, 3)
	w.floor, w.entryBytes = 0, 10_000
	lagging := w.follower()
	w.isolate(lagging, true, true)
	w.run(100 * ms)
	w.writing = 0
	w.run(100 * ms)
	w.heal()
	sends := map[uint64]int{}
	w.watch = func(_ *node, m *wire.RaftMessage) time.Duration {
		if pb.MessageType(m.GetType()) == pb.MsgApp && len(m.GetEntries()) > 0 {
			sends[m.GetIndex()]++
		}
		if pb.MessageType(m.GetType()) == pb.MsgApp && len(sends) > 0 {
			return time.Second // A slow link, which keeps its order, and on which heartbeats pass.
		}
		return 0
	}
	w.run(900 * ms)
	w.require(t, len(sends) > 0, "the follower was sent no entries")
	for _, n := range sends {
		w.require(t, n == 1, "the follower was sent the same entries again")
	}
}
