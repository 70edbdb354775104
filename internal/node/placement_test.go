package node

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/placement"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestOnlyANodeThatIsOutOfTouchTakesAStrangersPlacement(t *testing.T) {
	c := threeNodes(t)
	n := c.nodes[0]
	grown, err := placement.Add(n.Placement(), []*tampv1.Member{{Address: "n4.invalid:1"}})
	must(t, err)
	grown.Shards[0].Seats[1] = &tampv1.Seat{Id: 2, Holder: 4, Epoch: 1} // A stranger without a seat is never believed.
	offer := func() uint64 {
		_, err := membershipService{node: n.Node}.Gossip(t.Context(), &wire.PlacementGossip{ClusterId: c.genesis.ClusterId, Member: 4, Placement: grown})
		must(t, err)
		return n.Placement().Version
	}
	c.eventually("the node to serve", n.Serving)
	if offer() != 0 && n.Serving() {
		t.Fatal("a serving node took the placement of a member that it does not know")
	}
	c.crash(c.nodes[1:]...)
	c.eventually("the node to take the placement", func() bool { return offer() == 1 })

	c.crash(n)
	c.start(n)
	if len(n.Placement().Members) != 4 {
		t.Errorf("after a restart, with shard 0 down, the placement is %v", n.Placement())
	}
}
