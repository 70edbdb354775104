package compat

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/node"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The folders are those of three real coordinators of the first release, which were killed. Their snapshots are at
// different entries, one is behind, and the last write had no majority. See cluster/make.py.
func TestAClusterOfTheFirstReleaseUpgradesWhole(t *testing.T) {
	archive, err := zip.OpenReader("cluster/v1.zip")
	must(t, err)
	defer archive.Close()
	top := t.TempDir()
	must(t, os.CopyFS(top, archive))
	// The second boot reads logs that hold entries of both levels.
	for _, boot := range []string{"first boot", "second boot"} {
		t.Run(boot, func(t *testing.T) {
			nodes := startCluster(t, top)
			for _, n := range nodes {
				for _, want := range servedBefore(t) {
					expectListing(t, n, want)
				}
			}
			for shard := range nodes[0].Genesis().GetShards() {
				expectEqualReplicas(t, nodes, shard)
			}
		})
	}
}

func servedBefore(t *testing.T) (listings []*tampv1.Listing) {
	text, err := os.ReadFile("cluster/v1.json")
	must(t, err)
	var answers []struct{ Result json.RawMessage }
	must(t, json.Unmarshal(text, &answers))
	for _, answer := range answers {
		listing := &tampv1.Listing{}
		must(t, protojson.Unmarshal(answer.Result, listing))
		listings = append(listings, listing)
	}
	return listings
}

func expectListing(t *testing.T, n *node.Node, want *tampv1.Listing) {
	name := want.GetTable().GetSpec().GetName()
	got := &tampv1.Listing{}
	read(t, n, rules.ShardOf(name, n.Genesis().GetShards()), func(c *catalog.Reader) {
		got.Table = c.Table(name).Info()
		listing.Runs(c.Table(name).Image(), &tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
			got.Runs = append(got.Runs, run)
			return true
		})
	})
	totals := func(table *tampv1.Table) string {
		return line("table", table.Id, table.Version, table.Revision, table.Rows, table.GarbageFiles, table.Exported, table.Spec.FormatOptions)
	}
	if totals(got.Table) != totals(want.Table) || line("runs", got.Runs) != line("runs", want.Runs) {
		t.Errorf("%s has %d runs and %s, but had %d and %s", name, len(got.Runs), totals(got.Table), len(want.Runs), totals(want.Table))
	}
}

// expectEqualReplicas compares whole snapshots. The clock moves on, so it tries until it has them all at one time.
func expectEqualReplicas(t *testing.T, nodes []*node.Node, shard uint32) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		var states []string
		for _, n := range nodes {
			read(t, n, shard, func(c *catalog.Reader) {
				var saved bytes.Buffer
				_, err := c.Freeze().WriteTo(&saved)
				if err := errors.Join(err, c.Check()); err != nil {
					t.Error(err)
				}
				states = append(states, saved.String())
			})
		}
		if len(slices.Compact(states)) == 1 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("the replicas of shard %d differ", shard)
		}
	}
}

// startCluster gives the nodes new ports, and has them dial those in place of the addresses that they stored.
func startCluster(t *testing.T, top string) (nodes []*node.Node) {
	var ports sync.Map
	dial := func(ctx context.Context, stored string) (net.Conn, error) {
		address, ok := ports.Load(stored)
		if !ok {
			return nil, errors.New("that node has not started")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address.(string))
	}
	for i := range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		n, err := node.Open(node.Config{
			DataDir: filepath.Join(top, fmt.Sprint("n", i+1)), MarkerDir: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
			DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)},
		})
		must(t, err)
		server := grpc.NewServer(node.ServerOptions()...)
		n.Register(server)
		go func() { _ = server.Serve(listener) }()
		ports.Store(n.Genesis().GetMembers()[i].GetAddress(), listener.Addr().String())
		t.Cleanup(func() {
			must(t, n.Close())
			server.Stop()
		})
		nodes = append(nodes, n)
	}
	return nodes
}
