package api_test

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/quarrystone/tamp/internal/server/servertest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A member is in this state for a moment when it boots as its move ends. Here a made-up peer keeps it there.
func TestAReadOfAShardWhoseOnlyHolderHasNotStartedIsUnavailable(t *testing.T) {
	t.Parallel()
	n, other := servertest.StartNode(t), servertest.StartNode(t)
	conn := must(grpc.NewClient(n.Address, grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
	defer conn.Close()
	peer := wire.NewMembershipClient(conn)
	members := []*tampv1.Member{{Id: 1, Name: "n1", Address: n.Address}, {Id: 2, Name: "n2", Address: other.Address}}
	placed := func(version uint64, seat *tampv1.Seat) *tampv1.Placement {
		return &tampv1.Placement{Version: version, Members: members, Shards: []*tampv1.ShardPlacement{{Seats: []*tampv1.Seat{seat}}}}
	}
	must(peer.Invite(t.Context(), &wire.Identity{
		Genesis: &tampv1.Genesis{ClusterId: 1, Shards: 1, Replicas: 1, Members: members}, Id: 1,
		Placement: placed(1, &tampv1.Seat{Id: 1, Holder: 2, Epoch: 1, Former: []uint64{1}}),
	}))(t)
	n.Await(t, "its replica to stand aside", func(s *tampv1.NodeStatus) bool { return len(s.Moving) == 1 })
	must(peer.Gossip(t.Context(), &wire.PlacementGossip{ClusterId: 1, Member: 3, Placement: placed(2, &tampv1.Seat{Id: 1, Holder: 1})}))(t)

	_, err := n.GetTable(t.Context(), &tampv1.GetTableRequest{Table: "t"})
	wantCode(t, err, codes.Unavailable)
}
