package client_test

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAFollowerTellsIdleFromCutOff(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		cluster.Nodes[0].List = func(stream grpc.ServerStreamingServer[tampv1.Listing]) error {
			time.Sleep(15 * time.Second)
			return stream.Send(&tampv1.Listing{Table: &tampv1.Table{}, Cursor: "same", DeleteDelayMs: 60_000})
		}
		follower := c.Follow(&tampv1.ListFilesRequest{Table: "t"})
		next := func() (*tampv1.Listing, error) { return follower.Next(t.Context()) }
		must(t, next)
		waiting := start(next)
		time.Sleep(5 * time.Minute)
		if left := time.Until(follower.SafeUntil()); left < 30*time.Second {
			t.Fatalf("an idle table's listing is safe for %v", left)
		}
		cluster.Nodes[0].Silent.Store(true)
		if _, err := waiting(); !errors.Is(err, client.ErrCutOff) || !time.Now().Before(follower.SafeUntil()) {
			t.Fatalf("got %v, %v before the listing became unsafe", err, time.Until(follower.SafeUntil()))
		}
	})
}
