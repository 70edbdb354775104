package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
)

func TestOnlyABusyLoopHasItsHeartbeatsRepeatedAndNotForEver(t *testing.T) {
	raft := func(kind pb.MessageType) *wire.ReplicaMessage {
		return &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Raft{Raft: &wire.RaftMessage{Type: int32(kind)}}}
	}
	resign := &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Resign{Resign: &wire.Resign{}}}
	for name, c := range map[string]struct {
		sent        []*wire.ReplicaMessage
		ticks, want int
	}{
		"a leader":              {[]*wire.ReplicaMessage{raft(pb.MsgHeartbeat), raft(pb.MsgApp)}, 2, maxStandIns},
		"a follower":            {[]*wire.ReplicaMessage{raft(pb.MsgHeartbeatResp)}, 2, maxStandIns},
		"a candidate":           {[]*wire.ReplicaMessage{raft(pb.MsgVote)}, 2, 0},
		"one that resigned":     {[]*wire.ReplicaMessage{raft(pb.MsgHeartbeat), resign}, 1, 0},
		"one that hears nobody": {[]*wire.ReplicaMessage{raft(pb.MsgHeartbeatResp)}, 40, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var repeats atomic.Int64
			s := newStandIn(func(uint64, *wire.ReplicaMessage) { repeats.Add(1) })
			defer s.stop()
			for _, m := range c.sent {
				s.note(2, m)
			}
			for range c.ticks {
				s.tick()
				time.Sleep(replica.TickInterval)
			}
			early := repeats.Load()
			time.Sleep(time.Minute)
			if early != 0 || repeats.Load() != int64(c.want) {
				t.Errorf("%s: %d repeats while it ticked and %d in all, want 0 and %d", name, early, repeats.Load(), c.want)
			}
		})
	}
}
