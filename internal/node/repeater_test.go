package node

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/timing"

	pb "go.etcd.io/raft/v3/raftpb"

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
		// latelyBusy says that it had a long turn before.
		latelyBusy bool
	}{
		"a busy leader":            {[]*wire.ReplicaMessage{raft(pb.MsgHeartbeat), raft(pb.MsgApp)}, 2, timing.MaxRepeatedTicks / timing.RepeatTicks, true},
		"a prompt leader":          {[]*wire.ReplicaMessage{raft(pb.MsgHeartbeat), raft(pb.MsgApp)}, 2, timing.SuddenRepeatedTicks / timing.RepeatTicks, false},
		"a busy one that resigned": {[]*wire.ReplicaMessage{raft(pb.MsgHeartbeat), resign}, 1, 0, true},
		"a follower":               {[]*wire.ReplicaMessage{raft(pb.MsgHeartbeatResp)}, 2, timing.MaxRepeatedTicks / timing.RepeatTicks, false},
		"a candidate":              {[]*wire.ReplicaMessage{raft(pb.MsgVote)}, 2, 0, false},
		"one that resigned":        {[]*wire.ReplicaMessage{raft(pb.MsgHeartbeat), resign}, 1, 0, false},
		"one that hears nobody":    {[]*wire.ReplicaMessage{raft(pb.MsgHeartbeatResp)}, 40, 0, false},
	} {
		repeats := 0
		r := newHeartbeatRepeater(func(uint64, *wire.ReplicaMessage) { repeats++ })
		if c.latelyBusy {
			for range timing.RepeatTicks {
				r.tick()
			}
			r.tickTaken()
		}
		for _, m := range c.sent {
			r.note(2, m)
		}
		for range c.ticks {
			r.tick()
			r.tickTaken()
		}
		early := repeats
		for range 1000 {
			r.tick()
		}
		if early != 0 || repeats != c.want {
			t.Errorf("%s: %d repeats while it ticked and %d in all, want 0 and %d", name, early, repeats, c.want)
		}
	}
}
