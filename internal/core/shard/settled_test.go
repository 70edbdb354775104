package shard

import (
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
