package server_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/proof/lab/links"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestEachHalfOfASplitClusterServesItsShardsAndNamesTheOthers(t *testing.T) {
	t.Parallel()
	var addresses []string
	for range 6 {
		addresses = append(addresses, servertest.HoldPort(t))
	}
	network, err := links.Open(addresses)
	check(t, err)
	t.Cleanup(network.Close)
	var nodes []*servertest.Node
	for from, address := range addresses {
		proxied := grpc.WithContextDialer(func(ctx context.Context, to string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", network.Address(from, slices.Index(addresses, to)))
		})
		n := servertest.Run(t, server.Config{Listen: address, Node: node.Config{DialOptions: []grpc.DialOption{proxied}}})
		n.TampClient, nodes = servertest.Dial(t, address), append(nodes, n)
	}
	servertest.Init(t, nodes, 2, 3, nil)
	c := connectTo(t, client.Config{}, nodes...)
	var begins []*tampv1.Call
	for i := 0; len(begins) < 2; i++ {
		if name := fmt.Sprint("t", i); int(rules.ShardOf(name, 2)) == len(begins) {
			_, err := c.CreateTable(t.Context(), &tampv1.TableSpec{Name: name, Format: "f"})
			check(t, err)
			begins = append(begins, &tampv1.Call{Request: &tampv1.Call_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: name}}})
		}
	}
	for i := range 9 {
		network.Cut(i/3, 3+i%3)
		network.Cut(3+i%3, i/3)
	}
	defer network.Heal()

	for _, begin := range begins {
		if answer, err := c.Do(t.Context(), begin); answer.GetLease() == nil {
			t.Fatal(answer, err)
		}
	}
	for side, n := range []*servertest.Node{nodes[0], nodes[3]} {
		far := begins[1-side]
		namesIt := func(_ any, err error) bool {
			return strings.Contains(fmt.Sprint(err), fmt.Sprint("cannot reach a leader of shard ", 1-side))
		}
		eventually(t, "a node to answer for its own side alone", func() bool {
			batch, _ := n.Batch(t.Context(), &tampv1.BatchRequest{Calls: begins, Partial: true})
			return batch != nil && batch.Answers[side].Lease != nil && batch.Answers[1-side].SizeVT() == 0 &&
				namesIt(n.Batch(t.Context(), &tampv1.BatchRequest{Calls: begins})) &&
				namesIt(n.Batch(t.Context(), &tampv1.BatchRequest{Calls: []*tampv1.Call{far}, Partial: true})) &&
				namesIt(n.BeginIngest(t.Context(), far.GetBeginIngest())) &&
				namesIt(n.GetTable(t.Context(), &tampv1.GetTableRequest{Table: far.GetBeginIngest().Table}))
		})
	}
}
