package node

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/timing"
)

func TestAMusterWaitsOnlyForMembersThatHaveLatelySent(t *testing.T) {
	var m muster
	for beat, step := range []struct {
		members  []uint64
		complete bool
	}{
		{[]uint64{1, 2, 3}, true},
		{[]uint64{1, 2}, false},
		{[]uint64{3, 1, 2}, true},
		{[]uint64{1, 2}, false},
		{[]uint64{1, 2}, false},
		{[]uint64{1, 2}, true}, // The third is forgotten.
	} {
		now := time.Duration(beat) * timing.DoorBeat
		for _, member := range step.members {
			m.hear(member, now)
		}
		if m.isComplete(now+time.Millisecond) != step.complete {
			t.Errorf("beat %d is complete: %v", beat, !step.complete)
		}
	}
}

func TestAGatheringNeedsADoorThatStaysPatient(t *testing.T) {
	g := gathering{wanted: make(chan struct{}, 1)}
	for tick := range 10 * steadyTicks {
		if g.tick(tick%steadyTicks != 0); g.isSteady() || len(g.wanted) > 0 {
			t.Fatalf("a door that keeps losing patience gathers at tick %d", tick)
		}
	}
	if g.tick(true); !g.isSteady() || len(g.wanted) == 0 {
		t.Fatal("a patient door does not gather")
	}
	g.nextAt = time.Second
	if g.holdsDoor(time.Second-1) || !g.holdsDoor(time.Second) || g.holdsDoor(time.Second+timing.ReadBeat) {
		t.Error("a round must hold the door from its start, and only for a while")
	}
}
