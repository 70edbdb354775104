package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/server/servertest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The third member starts with another root, so it judges a commit otherwise than the others do.
func TestARealReplicaThatDiffersIsNamed(t *testing.T) {
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	genesis := &tampv1.Genesis{ClusterId: 1, Incarnation: 1, Shards: 1, Replicas: 3, Level: wire.ReleaseLevel}
	nodes := make([]*servertest.Node, 3)
	for i := range nodes {
		nodes[i] = servertest.StartNode(t)
		genesis.Members = append(genesis.Members, &tampv1.Member{Id: uint64(i + 1), Name: fmt.Sprint("n", i+1), Address: nodes[i].Address})
	}
	for i, root := range []string{"tamp", "tamp", "other"} {
		own := proto.CloneOf(genesis)
		own.Settings = &tampv1.Settings{Root: root, LeaseMs: 3_600_000}
		must(nodes[i].Init(t.Context(), &tampv1.InitRequest{Genesis: own, Id: uint64(i + 1)}))
	}
	n := nodes[0]
	n.Await(t, "a leader", func(s *tampv1.NodeStatus) bool { return s.Ready })
	must(n.CreateTable(t.Context(), &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}))
	must(n.Pin(t.Context(), &tampv1.PinRequest{Table: "t"})) // It keeps the shard's clock running.
	lease, err := n.BeginIngest(t.Context(), &tampv1.BeginIngestRequest{Table: "t"})
	must(lease, err)
	file := &tampv1.File{Path: lease.Prefix + "a", Bytes: 1, Rows: 1}
	must(n.Commit(t.Context(), &tampv1.CommitRequest{Token: lease.Token, Runs: []*tampv1.Run{{Files: []*tampv1.File{file}}}}))

	for _, member := range nodes {
		member.Await(t, "n3 to be named", func(s *tampv1.NodeStatus) bool {
			return len(s.Shards) > 0 && slices.Equal(s.Shards[0].Diverged, []uint64{3})
		})
	}
	cluster, err := n.Overview(t.Context(), &tampv1.OverviewRequest{})
	must(cluster, err)
	if warnings := strings.Join(cluster.Warnings, "\n"); !strings.Contains(warnings, "shard 0 on n3 differs") {
		t.Errorf("the warnings are %q", warnings)
	}
}
