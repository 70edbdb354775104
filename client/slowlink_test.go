package client_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAListingGetsThroughASlowLinkAtItsFirstTry(t *testing.T) {
	script(t, 3, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		must(t, func() (uint64, error) { return c.ClusterID(t.Context()) })
		for _, n := range cluster.Nodes {
			n.List = func(stream grpc.ServerStreamingServer[tampv1.Listing]) error {
				return stream.Send(&tampv1.Listing{Table: &tampv1.Table{}, Runs: []*tampv1.Run{bigRun(1 << 20)}})
			}
		}
		cluster.BytesPerSecond.Store(100 << 10)
		since := time.Now()
		must(t, func() (*tampv1.Listing, error) { return c.List(timeout(t, time.Minute), &tampv1.ListFilesRequest{}) })
		took(t, since, 10*time.Second, 12*time.Second)
	})
}

func TestALargePlainRequestGetsThroughASlowLink(t *testing.T) {
	script(t, 3, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		must(t, func() (uint64, error) { return c.ClusterID(t.Context()) })
		for _, n := range cluster.Nodes {
			n.Table = tableAfter(0, nil)
		}
		cluster.BytesPerSecond.Store(100 << 10)
		must(t, func() (*tampv1.Table, error) {
			return c.GetTable(timeout(t, time.Minute), strings.Repeat("t", 500<<10))
		})
	})
}
