package client_test

import (
	"testing"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The first address is a stray one, and its cluster once had the client's other three.
func TestAStrangerDoesNotCountTheMachinesThatItOnceHad(t *testing.T) {
	for name, test := range map[string]struct {
		state   tampv1.MemberState
		moved   bool
		ownDown bool
		want    uint64
	}{
		"removed":                    {state: tampv1.MemberState_MEMBER_STATE_REMOVED, want: 1},
		"removed, and ours is down":  {state: tampv1.MemberState_MEMBER_STATE_REMOVED, ownDown: true},
		"replaced":                   {moved: true, want: 1},
		"replaced, and ours is down": {moved: true, ownDown: true},
		"dead":                       {want: 1},
	} {
		script(t, 4, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
			stranger := cluster.Nodes[0]
			state := &tampv1.NodeStatus{
				Genesis:   &tampv1.Genesis{ClusterId: 9},
				Placement: &tampv1.Placement{Members: []*tampv1.Member{{Address: stranger.Address}}},
				Ready:     test.moved || test.state == tampv1.MemberState_MEMBER_STATE_REMOVED,
			}
			for _, n := range cluster.Nodes[1:] {
				state.Placement.Members = append(state.Placement.Members, &tampv1.Member{Address: n.Address, State: test.state})
				n.Silent.Store(test.ownDown)
			}
			if test.moved {
				state.Addresses = []string{stranger.Address, "new1", "new2", "new3"}
			}
			stranger.State.Store(state)
			if id, err := c.ClusterID(t.Context()); id != test.want || err != nil {
				t.Errorf("%s: the client is in cluster %d, not %d: %v", name, id, test.want, err)
			}
		})
	}
}

func TestAClientCountsAMemberThatIsDownAtItsNewAddress(t *testing.T) {
	script(t, 2, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		up, down := cluster.Nodes[0], cluster.Nodes[1]
		down.Kill()
		up.State.Store(&tampv1.NodeStatus{
			Genesis:   &tampv1.Genesis{ClusterId: 1, Members: []*tampv1.Member{{Address: up.Address}, {Address: "n2"}, {Address: "old"}}},
			Addresses: []string{up.Address, "n2", down.Address},
		})
		if id, err := c.ClusterID(t.Context()); id != 1 || err != nil {
			t.Errorf("the client is in cluster %d: %v", id, err)
		}
	})
}
