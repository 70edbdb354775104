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

// electionAfterStopping returns how soon after a leader's loop stops its followers are sure to campaign.
// Before that, the loop has had one long turn and then some prompt ones.
func electionAfterStopping(longTurnTicks, promptTicks int) time.Duration {
	var now, lastBeat time.Duration
	r := newHeartbeatRepeater(func(uint64, *wire.ReplicaMessage) { lastBeat = now })
	for range longTurnTicks {
		r.tick()
	}
	for range promptTicks {
		r.tick()
		r.tickTaken()
	}
	r.note(2, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Raft{Raft: &wire.RaftMessage{Type: int32(pb.MsgHeartbeat)}}})
	for now < time.Minute {
		now += timing.Tick
		r.tick()
	}
	return lastBeat + timing.MaxElectionTicks*timing.Tick
}

// No job of its shard can start until then.
func TestALeaderWhoseLoopIsStuckIsReplacedWithinASecond(t *testing.T) {
	for _, before := range [][2]int{{0, 0}, {1, 10}, {10, busyTicks}} {
		if election := electionAfterStopping(before[0], before[1]); election < 750*time.Millisecond || election >= time.Second {
			t.Errorf("after %v, its followers campaign after %v", before, election)
		}
	}
}

func TestALeaderThatHasLatelyBeenBusyOutlastsALongTurn(t *testing.T) {
	if election := electionAfterStopping(10, 100); election < 1500*time.Millisecond || election >= 2*time.Second {
		t.Errorf("its followers campaign after %v", election)
	}
}

func TestALeaderThatSticksSoonAfterALongTurnIsReplacedWithinASecond(t *testing.T) {
	var wrong error
	if election := electionAfterStopping(10, 100); election >= time.Second {
		wrong = fmt.Errorf("its followers campaign after %v", election)
	}
	known.Bug(t, wrong)
}
