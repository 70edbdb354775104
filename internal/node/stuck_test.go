package node

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
)

// No job of its shard can start until then.
func TestALeaderWhoseLoopIsStuckIsReplacedWithinASecond(t *testing.T) {
	var now, lastBeat time.Duration
	r := newHeartbeatRepeater(func(uint64, *wire.ReplicaMessage) { lastBeat = now })
	r.note(2, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Raft{Raft: &wire.RaftMessage{Type: int32(pb.MsgHeartbeat)}}})
	for now < time.Minute {
		now += timing.Tick
		r.tick()
	}
	election := lastBeat + timing.MaxElectionTicks*timing.Tick
	if election >= 2*time.Second {
		t.Fatalf("its followers campaign after %v, which is past what promises 7 and 9 allow for a failure", election)
	}
	var wrong error
	if election >= time.Second {
		wrong = fmt.Errorf("its followers may campaign only after %v", election)
	}
	known.Bug(t, wrong)
}
