package placement

import (
	"slices"
	"strings"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// zoned returns a settled fleet with a member for each letter, which names its zone, and mending after a minute.
func zoned(t *testing.T, zones string, replicas uint32) *fleet {
	f := newFleet(t, len(zones), 24, replicas)
	for i, zone := range zones {
		f.zones[uint64(i+1)] = strings.TrimSpace(string(zone))
	}
	f.mover.MendAfter = time.Minute
	f.settle()
	f.moves = 0
	return f
}

func TestALongDeadMembersSeatsMoveWithinTheRulesForZonesAndReturnWithIt(t *testing.T) {
	for _, c := range []struct {
		zones    string
		replicas uint32
		dead     []uint64
		mends    bool
	}{
		{"    ", 3, []uint64{2}, true},
		{"aaaa", 3, []uint64{2}, true},
		{"abcabc", 3, []uint64{1}, true},
		{"abcd", 3, []uint64{4}, true},
		{"abcabc", 5, []uint64{1}, true},
		{"abcabcabc", 5, []uint64{1, 5}, true},
		{"abc", 3, []uint64{1}, false},
		{"abcb", 3, []uint64{1}, false},
		{"abcabc", 3, []uint64{1, 4}, false},
		{"abcabcabc", 5, []uint64{1, 4, 7}, false},
		{"   ", 1, []uint64{1}, false},
	} {
		f := zoned(t, c.zones, c.replicas)
		crowding := f.crowding()
		gap, _ := f.spread()
		for _, id := range c.dead {
			f.down[id] = true
		}
		if f.run(59); f.moves > 0 || !f.Settled() {
			t.Fatalf("%+v: seats move within a minute", c)
		}
		f.run(5)
		f.settle()
		holds := func(id uint64) bool { return len(ShardsOf(f.Placement, id)) > 0 }
		if slices.ContainsFunc(c.dead, holds) == c.mends || !c.mends && f.moves > 0 || c.zones[0] != ' ' && f.crowding() > crowding {
			t.Fatalf("%+v: after %d moves, the placement is %v", c, f.moves, f.Placement)
		}
		clear(f.down)
		f.settle()
		if now, _ := f.spread(); now > gap || f.crowding() > crowding || len(active(f.Placement)) < len(c.zones) {
			t.Errorf("%+v: after the return, the placement is %v", c, f.Placement)
		}
	}
}

func TestNothingIsMendedWhilePausedOrTurnedOff(t *testing.T) {
	f := zoned(t, "abcd", 3)
	f.down[1], f.paused = true, true
	f.run(100)
	f.paused, f.mover.MendAfter = false, 0
	if f.run(100); f.moves > 0 || !f.Settled() {
		t.Errorf("after %d moves, the placement is %v", f.moves, f.Placement)
	}
}

func TestAnAbsentMemberCanBeRemovedButNotOneThatIsNeededInItsPlace(t *testing.T) {
	f := zoned(t, "abcd", 3)
	f.down[1] = true
	f.run(70)
	f.settle()
	if _, err := Remove(f.Placement, []string{"n2"}); err == nil {
		t.Error("a member could be removed though only two others are up")
	}
	f.remove("n1")
	if f.settle(); !f.Member(1).IsRemoved() {
		t.Errorf("the placement is %v", f.Placement)
	}
}

func TestAChangeOfTheMoverDoesNotPutOffAMend(t *testing.T) {
	f := zoned(t, "    ", 3)
	diedAt := f.now
	f.down[4] = true
	f.amend = func(s *tampv1.NodeStatus) {
		s.UnreachedMs = map[uint64]uint64{4: uint64((f.now - diedAt).Milliseconds())}
	}
	for range 5 {
		if f.moves > 0 && f.now-diedAt < time.Minute {
			t.Fatal("seats move within a minute")
		}
		f.mover = Mover{MendAfter: time.Minute}
		f.run(20)
	}
	if left := ShardsOf(f.Placement, 4); len(left) > 0 {
		t.Errorf("the dead member still has %v", left)
	}
}

func TestAMemberThatOnlyTheMoverCannotReachKeepsItsSeats(t *testing.T) {
	f := zoned(t, "      ", 3)
	diedAt, othersMs := f.now, uint64(0)
	f.down[5] = true
	f.amend = func(s *tampv1.NodeStatus) {
		if s.UnreachedMs = map[uint64]uint64{5: othersMs}; s.Id == 1 {
			s.UnreachedMs[5] = uint64((f.now - diedAt).Milliseconds())
		}
	}
	f.run(300)
	othersMs = 2000 // It restarts.
	if f.run(2); f.moves > 0 || f.Member(5).Absent {
		t.Errorf("after %d moves, the placement is %v", f.moves, f.Placement)
	}
}

func TestAMendPassesOverAMemberWithNoRoom(t *testing.T) {
	for _, zones := range []string{"      ", "abcabcabc", "aabbccd"} {
		for full := uint64(2); full <= uint64(len(zones)); full++ {
			f := zoned(t, zones, 3)
			f.down[1] = true
			f.amend = func(s *tampv1.NodeStatus) {
				if s.Id == full {
					s.Resources = []*tampv1.Resource{{Name: "disk", UsedBytes: 1, LimitBytes: 1}}
				}
			}
			had := len(ShardsOf(f.Placement, full))
			f.run(200)
			if len(ShardsOf(f.Placement, 1)) > 0 || len(ShardsOf(f.Placement, full)) > had || zones[0] != ' ' && f.crowding() > 1 {
				t.Errorf("zones %q, n%d is full: the placement is %v", zones, full, f.Shards)
			}
		}
	}
}
