package server_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/segstore"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/overview"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// withoutPieces returns a cluster whose first two members have restarted without their pieces. A third has missed all the files.
func withoutPieces(t *testing.T, members int, store *tampv1.Store) (nodes []*servertest.Node, cl *client.Client, files int) {
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	nodes = make([]*servertest.Node, members)
	var configs []server.Config
	var addresses []string
	start := func(i int) {
		nodes[i] = servertest.Run(t, configs[i])
		nodes[i].TampClient = servertest.Dial(t, nodes[i].Address)
	}
	for i := range nodes {
		addresses = append(addresses, servertest.HoldPort(t))
		configs = append(configs, server.Config{Listen: addresses[i], Node: node.Config{DataDir: t.TempDir(), MarkerDir: t.TempDir(), SnapshotFloor: 8000}})
		start(i)
	}
	servertest.Init(t, nodes, 1, uint32(members), &tampv1.Settings{Store: store, ShipEveryMs: 1000})
	// A founder that is still recovering needs both of the others.
	for _, n := range nodes {
		n.Await(t, "its vote", func(s *tampv1.NodeStatus) bool {
			return s.Shards[0].State != tampv1.ReplicaState_REPLICA_STATE_RECOVERING
		})
	}
	damaged := nodes[:min(2, members)]
	for _, n := range nodes[len(damaged):] {
		n.Stop()
	}
	n := nodes[0]
	n.Await(t, "the table", func(*tampv1.NodeStatus) bool {
		_, err := n.CreateTable(t.Context(), &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}})
		return err == nil
	})
	cl, err := client.New(client.Config{Addresses: addresses})
	must(cl, err)
	t.Cleanup(func() { _ = cl.Close() })
	for ; files < 100; files++ {
		lease, err := cl.BeginIngest(t.Context(), "t")
		must(lease, err)
		must(lease.Commit(t.Context(), &tampv1.Run{Partition: fmt.Sprint(files), Files: []*tampv1.File{{Path: lease.GetPrefix() + "a", Bytes: 1, Rows: 1}}}))
	}
	for _, n := range damaged {
		n.Await(t, "a snapshot, and a link after it", func(s *tampv1.NodeStatus) bool {
			return s.Shards[0].Snapshots > 1 && s.Shards[0].Files == uint64(files) && s.Shards[0].Chain.GetUnsettledMs() == 0
		})
	}
	for i, n := range damaged {
		n.Stop()
		pieces, err := filepath.Glob(filepath.Join(configs[i].Node.DataDir, "shard-0", "*"+segstore.Suffix))
		must(pieces, err)
		for _, piece := range pieces {
			must(nil, os.Remove(piece))
		}
	}
	for i := range nodes {
		start(i)
	}
	return nodes, cl, files
}

func TestAShardWithNoSoundReplicaIsRebuiltFromTheStore(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", storetest.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", storetest.SecretKey)
	for _, members := range []int{1, 3} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			nodes, cl, files := withoutPieces(t, members, storetest.Start(t).Store)
			for _, n := range nodes {
				n.Await(t, "a whole listing", func(s *tampv1.NodeStatus) bool {
					if len(s.Shards) == 0 || s.Shards[0].Damaged || s.Shards[0].Files != uint64(files) {
						return false
					}
					listing, err := cl.List(t.Context(), &tampv1.ListFilesRequest{Table: "t"})
					return err == nil && len(listing.Runs) == files
				})
			}
		})
	}
}

func TestAShardThatCannotBeMendedSaysSo(t *testing.T) {
	nodes, cl, _ := withoutPieces(t, 3, nil)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, listErr := cl.List(ctx, &tampv1.ListFilesRequest{Table: "t"})
	_, pinnedErr := cl.Snapshot(ctx, &tampv1.ListFilesRequest{Table: "t"})
	for _, err := range []error{listErr, pinnedErr} {
		if !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) || !strings.Contains(err.Error(), "shard 0 has no sound replica") {
			t.Fatal(err)
		}
	}
	nodes[2].Await(t, "a status in which nobody is ready", func(*tampv1.NodeStatus) bool {
		cluster, err := nodes[2].Overview(ctx, &tampv1.OverviewRequest{})
		for _, m := range cluster.GetMembers() {
			if overview.Readiness(cluster, m.Status) == "yes" {
				return false
			}
		}
		return err == nil && !cluster.Ready && strings.Contains(strings.Join(cluster.Warnings, "\n"), "cannot be rebuilt from the store: the cluster has none")
	})
}
