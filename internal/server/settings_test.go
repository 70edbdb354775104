package server_test

import (
	"testing"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// leaseThrough returns the lease that a client finds in the settings, if it can ask only one node.
func leaseThrough(t *testing.T, n *servertest.Node) func() uint64 {
	c := connectTo(t, client.Config{FixedAddresses: true}, n)
	return func() uint64 {
		status, err := c.Status(t.Context())
		check(t, err)
		return status.GetSettings().GetLeaseMs()
	}
}

func TestEveryMemberGivesTheSettingsThatWereJustAcknowledged(t *testing.T) {
	t.Parallel()
	nodes := append(servertest.Start(t, 3, 1, 3, nil), servertest.StartNode(t))
	c := connectTo(t, client.Config{FixedAddresses: true}, nodes[0])
	settled(t, c)(c.AddNodes(t.Context(), nodes[3].Address)) // It gets no replica.
	var readers []func() uint64
	for _, n := range nodes {
		readers = append(readers, leaseThrough(t, n))
	}
	for want := uint64(10_001); want <= 10_024; want++ {
		_, err := c.Configure(t.Context(), &tampv1.Settings{LeaseMs: want})
		check(t, err)
		if got := readers[want%4](); got != want {
			t.Fatalf("member %d gave a lease of %d, after %d was acknowledged", want%4+1, got, want)
		}
	}
}

func TestARecoveringMemberDoesNotGiveTheSettingsOfInit(t *testing.T) {
	t.Parallel()
	nodes := servertest.Start(t, 3, 1, 3, &tampv1.Settings{LeaseMs: 5000})
	_, err := connectTo(t, client.Config{}, nodes...).Configure(t.Context(), &tampv1.Settings{LeaseMs: 7000})
	check(t, err)
	for _, n := range nodes {
		n.Await(t, "its replica to start", func(s *tampv1.NodeStatus) bool { return s.Unfit == "" })
	}
	nodes[2].Stop()
	// It reaches the leader and not the follower, so it can never finish its census.
	follower := 0
	eventually(t, "a leader", func() bool {
		follower = 1 - follower
		status, err := nodes[1-follower].Status(t.Context(), &tampv1.StatusRequest{})
		return err == nil && status.Shards[0].State == tampv1.ReplicaState_REPLICA_STATE_LEADER
	})
	gone := servertest.StartNode(t)
	wiped := servertest.Run(t, server.Config{Node: node.Config{
		Name: "n3", Join: []string{nodes[1-follower].Address}, PeerAddresses: map[string]string{[]string{"n1", "n2"}[follower]: gone.Address},
	}, Listen: nodes[2].Address})
	wiped.TampClient = servertest.Dial(t, wiped.Address)
	wiped.Await(t, "its empty replica to load", func(s *tampv1.NodeStatus) bool {
		if lease := s.GetSettings().GetLeaseMs(); lease == 5000 {
			t.Fatal("its status has the settings of init")
		}
		return len(s.Shards) > 0 && len(s.Shards[0].WaitingFor) > 0
	})
	if got := leaseThrough(t, wiped)(); got != 7000 {
		t.Errorf("it gave a lease of %d", got)
	}
}

func TestTheSettingsCanBeReadWithoutShardZero(t *testing.T) {
	t.Parallel()
	nodes := servertest.Start(t, 2, 2, 1, nil)
	_, err := connectTo(t, client.Config{}, nodes...).Configure(t.Context(), &tampv1.Settings{LeaseMs: 7000})
	check(t, err)
	nodes[0].Stop()
	if got := leaseThrough(t, nodes[1])(); got != 7000 {
		t.Errorf("the other shard gave a lease of %d", got)
	}
}
