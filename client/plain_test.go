package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

var errUnavailable = status.Error(codes.Unavailable, "scripted")

// listing sends a part for each string, with a run for each of its letters, and then ends with err.
func listing(version uint64, err error, parts ...string) func(grpc.ServerStreamingServer[tampv1.Listing]) error {
	return func(stream grpc.ServerStreamingServer[tampv1.Listing]) error {
		table := &tampv1.Table{Id: 1, Version: version}
		for _, letters := range parts {
			part := &tampv1.Listing{Table: table}
			for _, letter := range letters {
				part.Runs = append(part.Runs, &tampv1.Run{Partition: string(letter), Files: []*tampv1.File{{Path: string(letter)}}})
			}
			if err := stream.Send(part); err != nil {
				return err
			}
			table = nil
		}
		return err
	}
}

func letters(part *tampv1.Listing) (text string) {
	for _, run := range part.GetRuns() {
		text += run.GetPartition()
	}
	return text
}

func refusal(code tampv1.RefusalCode) error {
	state, _ := status.New(codes.FailedPrecondition, "scripted").WithDetails(scripted.Refusal(code).GetRefusal())
	return state.Err()
}

// tableAfter answers with a table, or with err, after a delay.
func tableAfter(delay time.Duration, err error) func(context.Context) (*tampv1.Table, error) {
	return func(ctx context.Context) (*tampv1.Table, error) {
		if delay > 0 {
			select {
			case <-time.After(delay):
			case <-ctx.Done():
			}
		}
		return &tampv1.Table{Id: 1}, err
	}
}

func TestBrokenListingNeverMixesVersions(t *testing.T) {
	for _, test := range []struct {
		version      uint64
		second       []string
		whole, parts string
		err          error
	}{
		{1, []string{"a", "bc", "d"}, "abcd", "abcd", nil},
		{2, []string{"xyz"}, "xyz", "ab", client.ErrListingBroken},
		// An override has given the version to another listing.
		{1, []string{"a", "yz"}, "ayz", "ab", client.ErrListingBroken},
		{1, []string{"a"}, "a", "ab", client.ErrListingBroken},
	} {
		for _, streamed := range []bool{false, true} {
			script(t, 2, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
				cluster.Nodes[0].List = listing(1, errUnavailable, "ab")
				cluster.Nodes[1].List = listing(test.version, nil, test.second...)
				if !streamed {
					whole, err := c.List(t.Context(), &tampv1.ListFilesRequest{})
					if err != nil || letters(whole) != test.whole || whole.GetTable().GetVersion() != test.version {
						t.Fatalf("got %v and %v, want %s", whole, err, test.whole)
					}
					return
				}
				seen := ""
				err := c.ListParts(t.Context(), &tampv1.ListFilesRequest{}, func(part *tampv1.Listing) error {
					if (part.GetTable() != nil) != (seen == "") {
						t.Error("only the first part should have the table")
					}
					seen += letters(part)
					return nil
				})
				if !errors.Is(err, test.err) || seen != test.parts {
					t.Fatalf("saw %s and %v, want %s and %v", seen, err, test.parts, test.err)
				}
			})
		}
	}
}

func TestListingLeavesANodeThatFallsSilentPartWay(t *testing.T) {
	script(t, 2, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		cluster.Nodes[0].List = func(stream grpc.ServerStreamingServer[tampv1.Listing]) error {
			_ = listing(1, nil, "a")(stream)
			cluster.Nodes[0].Silent.Store(true)
			<-stream.Context().Done()
			return errUnavailable
		}
		cluster.Nodes[1].List = listing(1, nil, "ab")
		since := time.Now()
		if whole, err := c.List(t.Context(), &tampv1.ListFilesRequest{}); err != nil || letters(whole) != "ab" {
			t.Fatal(whole, err)
		}
		took(t, since, time.Second, 1500*time.Millisecond)
	})
}

func TestListingSoonLeavesASilentNodeForOneThatAnswers(t *testing.T) {
	script(t, 2, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		must(t, func() (uint64, error) { return c.ClusterID(t.Context()) })
		cluster.Nodes[0].Silent.Store(true)
		cluster.Nodes[0].List = func(stream grpc.ServerStreamingServer[tampv1.Listing]) error {
			<-stream.Context().Done()
			return errUnavailable
		}
		cluster.Nodes[1].List = listing(1, nil, "ab")
		since := time.Now()
		if whole, err := c.List(t.Context(), &tampv1.ListFilesRequest{}); err != nil || letters(whole) != "ab" {
			t.Fatal(whole, err)
		}
		took(t, since, 400*time.Millisecond, 500*time.Millisecond)
	})
}

func TestSlowReaderKeepsItsListingAndGetsItsOwnErrorBack(t *testing.T) {
	script(t, 2, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		cluster.Nodes[0].List = listing(1, nil, "a", "b", "c")
		err := c.ListParts(t.Context(), &tampv1.ListFilesRequest{}, func(part *tampv1.Listing) error {
			time.Sleep(time.Minute)
			if letters(part) == "b" {
				return errUnavailable
			}
			return nil
		})
		if !errors.Is(err, errUnavailable) {
			t.Fatal(err)
		}
	})
}

func TestPlainCallLeavesOnlyANodeThatCannotServe(t *testing.T) {
	for name, test := range map[string]struct {
		fault func(*scripted.Node)
		takes time.Duration
	}{
		"broken":    {(*scripted.Node).Kill, 0},
		"silent":    {func(n *scripted.Node) { n.Silent.Store(true) }, 750 * time.Millisecond},
		"no leader": {func(n *scripted.Node) { n.State.Store(&tampv1.NodeStatus{}) }, 250 * time.Millisecond},
		"slow":      {func(*scripted.Node) {}, 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, 2, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
				cluster.Nodes[0].Table, cluster.Nodes[1].Table = tableAfter(20*time.Second, nil), tableAfter(0, nil)
				test.fault(cluster.Nodes[0])
				since := time.Now()
				get := func() (*tampv1.Table, error) { return c.GetTable(t.Context(), "t") }
				must(t, get)
				if name != "slow" {
					must(t, get) // It remembers the node that served.
				}
				took(t, since, test.takes, test.takes+100*time.Millisecond)
			})
		})
	}
}

func TestPlainCallTellsRefusedFromUnknown(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		errs := make(chan error, 2)
		errs <- refusal(throttled)
		errs <- refusal(notFound)
		cluster.Nodes[0].Table = func(context.Context) (*tampv1.Table, error) { return nil, <-errs }
		since := time.Now()
		if _, err := c.GetTable(t.Context(), "t"); !client.IsRefused(err, notFound) || errors.Is(err, client.ErrUnknown) {
			t.Fatalf("got %v, want not found", err)
		}
		took(t, since, 2*time.Second, 3*time.Second)

		cluster.Nodes[0].Kill()
		if _, err := c.GetTable(timeout(t, time.Minute), "t"); !errors.Is(err, client.ErrUnknown) || !strings.Contains(err.Error(), "node0") {
			t.Fatalf("got %v, want unknown, with the node's address", err)
		}
	})
}

func TestACancelWhoseReplyWasLostDoesNotClaimAJobThatIsGone(t *testing.T) {
	script(t, 2, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		cluster.Nodes[0].Table, cluster.Nodes[1].Table = tableAfter(0, errUnavailable), tableAfter(0, refusal(notFound))
		if err := c.CancelJob(t.Context(), "t", 1); !errors.Is(err, client.ErrUnknown) {
			t.Fatalf("the job may have committed, and the cancel got %v", err)
		}
	})
}

func TestDropWhoseReplyWasLostSucceeds(t *testing.T) {
	for _, arrived := range []bool{true, false} {
		script(t, 2, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
			cluster.Nodes[0].Table, cluster.Nodes[1].Table = tableAfter(0, errUnavailable), tableAfter(0, refusal(notFound))
			if !arrived {
				cluster.Nodes[0].Kill()
			}
			if err := c.DropTable(t.Context(), "t", 1); (err == nil) != arrived {
				t.Fatalf("the first try arrived: %v; got %v", arrived, err)
			}
		})
	}
}

func TestInit(t *testing.T) {
	wipe := func(n *scripted.Node) { n.State.Store(&tampv1.NodeStatus{KnownLevel: wire.Level}) }
	for name, test := range map[string]struct {
		then    func([]*scripted.Node)
		options client.InitOptions
		refused string
	}{
		"is repeated":                  {then: func([]*scripted.Node) {}},
		"is interrupted":               {then: func(n []*scripted.Node) { wipe(n[1]); wipe(n[2]) }},
		"finds the first member wiped": {then: func(n []*scripted.Node) { wipe(n[0]) }, refused: "--join"},
		"finds the last member wiped": {refused: "--join", then: func(n []*scripted.Node) {
			wipe(n[2])
			n[0].State.Load().Shards = []*tampv1.ShardStatus{{AppliedIndex: 9}}
		}},
		"finds a member down": {refused: "every member", then: func(n []*scripted.Node) { wipe(n[0]); wipe(n[1]); n[2].Kill() }},
		"finds two clusters": {refused: "different clusters", then: func(n []*scripted.Node) {
			wipe(n[2])
			n[1].State.Load().Genesis.ClusterId++
		}},
		"has other shards": {then: func(n []*scripted.Node) { wipe(n[2]) }, options: client.InitOptions{Shards: 2}, refused: "24 shards"},
		"has other settings": {
			then: func([]*scripted.Node) {}, options: client.InitOptions{Settings: &tampv1.Settings{LeaseMs: 1}}, refused: "settings",
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, 3, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
				for _, n := range cluster.Nodes {
					wipe(n)
				}
				first, err := c.Init(t.Context(), client.InitOptions{Settings: &tampv1.Settings{LeaseMs: 5000}})
				if err != nil || first.GetReplicas() != 3 || first.GetShards() != 24 || first.GetMembers()[2].GetAddress() != "node2" {
					t.Fatal(first, err)
				}
				test.then(cluster.Nodes)
				var before []*tampv1.NodeStatus
				for _, n := range cluster.Nodes {
					before = append(before, n.State.Load())
				}
				_, err = c.Init(t.Context(), test.options)
				if (err == nil) != (test.refused == "") || err != nil && !strings.Contains(err.Error(), test.refused) {
					t.Fatalf("got %v, want %q", err, test.refused)
				}
				for i, n := range cluster.Nodes {
					state := n.State.Load()
					if err != nil && state != before[i] {
						t.Errorf("a refused init changed %s", n.Address)
					}
					if err == nil && (!proto.Equal(state.GetGenesis(), first) || state.GetId() != uint64(i+1)) {
						t.Errorf("%s has %v, want the first genesis", n.Address, state)
					}
				}
			})
		})
	}
}
