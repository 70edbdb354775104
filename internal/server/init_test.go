package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func emptyNodes(t *testing.T, count uint32) (nodes []*servertest.Node) {
	for range count {
		nodes = append(nodes, servertest.StartNode(t))
	}
	return nodes
}

func TestInitDoesNotMakeALostShardAnew(t *testing.T) {
	t.Parallel()
	for _, replicas := range []uint32{1, 3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			nodes, options := emptyNodes(t, 2*replicas), client.InitOptions{Shards: 2, Replicas: replicas}
			genesis, err := connectTo(t, client.Config{}, nodes...).Init(t.Context(), options)
			check(t, err)
			for _, n := range nodes {
				n.Await(t, "the leaders", (*tampv1.NodeStatus).GetReady)
			}
			// The second half holds shard 1.
			for i := replicas; i < 2*replicas; i++ {
				nodes[i].Stop()
				nodes[i] = servertest.Run(t, server.Config{Listen: nodes[i].Address})
			}
			for _, n := range nodes[:replicas] {
				n.Await(t, "shard 1 to be missed", func(s *tampv1.NodeStatus) bool { return !s.Ready })
			}
			_, whole := connectTo(t, client.Config{}, nodes...).Init(t.Context(), options)
			_, single := servertest.Dial(t, nodes[replicas].Address).Init(t.Context(), &tampv1.InitRequest{Genesis: genesis, Id: uint64(replicas + 1)})
			for _, err := range []error{whole, single} {
				if !strings.Contains(fmt.Sprint(err), "its cluster was already made") {
					t.Errorf("a repeated init gave %v", err)
				}
			}
		})
	}
}

func TestNoShardStartsUntilAnInterruptedInitIsFinished(t *testing.T) {
	t.Parallel()
	nodes := emptyNodes(t, 2)
	genesis := genesisOf(nodes, client.InitOptions{Shards: 2, Replicas: 1})
	_, err := nodes[0].Init(t.Context(), &tampv1.InitRequest{Genesis: genesis, Id: 1})
	check(t, err)
	nodes[0].Await(t, "its shard to wait or to start", func(s *tampv1.NodeStatus) bool {
		if s.Shards[0].Leader != 0 {
			t.Fatal("a shard has started, which a repeated init takes for proof that the cluster was made")
		}
		return strings.Contains(s.Shards[0].Recovery, "repeat it")
	})
	_, err = connectTo(t, client.Config{}, nodes...).Init(t.Context(), client.InitOptions{Shards: 2, Replicas: 1})
	check(t, err)
	for _, n := range nodes {
		n.Await(t, "the leaders", (*tampv1.NodeStatus).GetReady)
	}
}

func genesisOf(nodes []*servertest.Node, options client.InitOptions) *tampv1.Genesis {
	genesis := &tampv1.Genesis{ClusterId: 7, Incarnation: 1, Shards: options.Shards, Replicas: options.Replicas}
	for i, n := range nodes {
		genesis.Members = append(genesis.Members, &tampv1.Member{Id: uint64(i + 1), Name: fmt.Sprint("n", i+1), Address: n.Address})
	}
	return genesis
}

func TestAnInterruptedInitIsFinishedThoughAFounderLostItsDisk(t *testing.T) {
	t.Parallel()
	for _, members := range []uint32{3, 4} {
		for lost := range 2 {
			t.Run(fmt.Sprint(members, " members, without n", lost+1), func(t *testing.T) {
				t.Parallel()
				nodes, options := emptyNodes(t, members), client.InitOptions{Shards: members, Replicas: 3}
				for i, n := range nodes[:2] {
					_, err := n.Init(t.Context(), &tampv1.InitRequest{Genesis: genesisOf(nodes, options), Id: uint64(i + 1)})
					check(t, err)
				}
				// With more members than replicas, the other founder knows of the lost one, which therefore joins.
				spread, other := members > options.Replicas, nodes[1-lost]
				other.Await(t, "the founders to meet", func(s *tampv1.NodeStatus) bool {
					return !spread || len(s.Shards) > 0 && slices.Equal(s.Shards[0].WaitingFor, []uint64{3, 4})
				})
				nodes[lost].Stop()
				config := server.Config{Listen: nodes[lost].Address}
				config.Node.Name, config.Node.Join = fmt.Sprint("n", lost+1), []string{other.Address}
				nodes[lost] = servertest.Run(t, config)
				nodes[lost].TampClient = servertest.Dial(t, config.Listen)
				nodes[lost].Await(t, "it to join", func(s *tampv1.NodeStatus) bool { return !spread || s.Genesis != nil })
				_, err := connectTo(t, client.Config{}, nodes...).Init(t.Context(), options)
				check(t, err)
				for _, n := range nodes {
					n.Await(t, "the leaders", (*tampv1.NodeStatus).GetReady)
				}
			})
		}
	}
}
