package shard

import (
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
)

// A copy of a disk may hold the first try, uncommitted, and one name would then end two logs.
func TestACutThatADoorResendsToTheNextLeaderIsRefused(t *testing.T) {
	l, _ := newLone(t, 0)
	for term, refused := range map[uint64]bool{l.leader.term - 1: true, l.leader.term: false} {
		step := &wire.ChainStep{Step: &wire.ChainStep_Cut{Cut: &wire.Cut{Name: "1-1", Term: term}}}
		if got := l.await(t, l.send(&wire.Command{Op: &wire.Command_Chain{Chain: step}}), 0); (got.GetRefusal() != nil) != refused {
			t.Errorf("the leader of term %d answers a cut of term %d with %v", l.leader.term, term, got)
		}
	}
}

func TestWithheldRequestsAreBoundedInBytes(t *testing.T) {
	l, _ := newLone(t, 0)
	large := request{Request: wire.Request{Result: strings.Repeat("x", 1<<20)}, link: &doorLink{door: 1}}
	var list []withheld
	for range 100 {
		list = l.leader.hold(list, withheld{request: large})
	}
	if held := len(list); held > 10 || len(l.leader.hold(list[2:], withheld{request: large})) != held-1 {
		t.Errorf("it holds %d MiB, or takes no more once some have left", held)
	}
}

// A door sends a command again only after a gap in the numbers of its reports.
func TestADoorHearsOfARequestThatFoundNoRoomToWait(t *testing.T) {
	l, _ := newLone(t, 0)
	link := l.leader.doors[0]
	before := link.reports
	l.leader.hold([]withheld{{}, {bytes: maxWithheldBytes}}, withheld{request: request{requestID: requestID{link.door, 1}, link: link}})
	if link.reports == before {
		t.Error("no number was skipped")
	}
}
