package client_test

import (
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestASignOfLifeIsNotTheHeadOfAListing(t *testing.T) {
	script(t, 2, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		for i, parts := range [][]string{nil, {"ab"}} {
			cluster.Nodes[i].List = func(stream grpc.ServerStreamingServer[tampv1.Listing]) error {
				_ = stream.Send(&tampv1.Listing{})
				return listing(7, nil, parts...)(stream)
			}
		}
		if whole, err := c.List(t.Context(), &tampv1.ListFilesRequest{}); whole.GetTable().GetVersion() != 7 || letters(whole) != "ab" {
			t.Fatal(whole, err)
		}
	})
}

func TestAListingLeavesAnUnfitNodeThatSendsNothing(t *testing.T) {
	script(t, 2, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		state := proto.CloneOf(cluster.Nodes[0].State.Load())
		state.Ready, state.Unfit = true, "a read of its disk hangs"
		cluster.Nodes[0].State.Store(state)
		cluster.Nodes[0].List = func(stream grpc.ServerStreamingServer[tampv1.Listing]) error {
			<-stream.Context().Done()
			return errUnavailable
		}
		cluster.Nodes[1].List = listing(1, nil, "ab")
		if whole, err := c.List(timeout(t, 5*time.Second), &tampv1.ListFilesRequest{}); letters(whole) != "ab" {
			t.Fatal(whole, err)
		}
	})
}

func TestAListingThatHasBegunLeavesANodeWhoseDiskHangs(t *testing.T) {
	script(t, 2, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		cluster.Nodes[0].List = func(stream grpc.ServerStreamingServer[tampv1.Listing]) error {
			_ = listing(1, nil, "ab")(stream)
			state := proto.CloneOf(cluster.Nodes[0].State.Load())
			state.Ready, state.Unfit = true, "a read of its disk hangs"
			cluster.Nodes[0].State.Store(state)
			<-stream.Context().Done()
			return errUnavailable
		}
		cluster.Nodes[1].List = listing(1, nil, "ab", "cd")
		if whole, err := c.List(timeout(t, 20*time.Second), &tampv1.ListFilesRequest{}); letters(whole) != "abcd" {
			t.Fatal(whole, err)
		}
	})
}
