package client_test

import (
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// loseZone silences the client's node, and the two that it would try next.
func loseZone(cluster *scripted.Cluster) (since time.Time) {
	for _, n := range cluster.Nodes[:3] {
		n.Silent.Store(true)
		n.List = func(stream grpc.ServerStreamingServer[tampv1.Listing]) error {
			<-stream.Context().Done()
			return errUnavailable
		}
	}
	return time.Now()
}

func TestAResultPassesOverTheOtherNodesOfALostZone(t *testing.T) {
	for stall, most := range map[time.Duration]time.Duration{0: 500 * time.Millisecond, 220 * time.Millisecond: 850 * time.Millisecond} {
		script(t, 6, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
			// A node that has been slow is waited for longer.
			commit := startCommit(t.Context(), c)
			frame := cluster.Expect("commit")
			frame.Node.Silent.Store(stall > 0)
			time.Sleep(stall)
			frame.Node.Silent.Store(false)
			frame.Answer(scripted.Verdict(committed))
			must(t, commit)
			time.Sleep(60 * time.Millisecond)

			commit = startCommit(t.Context(), c)
			cluster.Expect("commit")
			since := loseZone(cluster)
			frame = cluster.Expect("commit")
			took(t, since, 250*time.Millisecond, most)
			frame.Answer(scripted.Verdict(committed))
			must(t, commit)
		})
	}
}

func TestAWorkerThatOnlyPollsSoonLeavesALostZone(t *testing.T) {
	script(t, 6, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		startNext(t.Context(), c)
		cluster.Expect("poll")
		since := loseZone(cluster)
		cluster.Expect("decline poll")
		took(t, since, 250*time.Millisecond, 600*time.Millisecond)
	})
}

func TestAListingPassesOverTheOtherNodesOfALostZone(t *testing.T) {
	script(t, 6, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		must(t, func() (uint64, error) { return c.ClusterID(t.Context()) })
		cluster.Nodes[3].List = listing(1, nil, "ab")
		since := loseZone(cluster)
		if whole, err := c.List(t.Context(), &tampv1.ListFilesRequest{}); err != nil || letters(whole) != "ab" {
			t.Fatal(whole, err)
		}
		took(t, since, 400*time.Millisecond, 550*time.Millisecond)
	})
}

// A node that has once been late is given 1.5 s. But the other members do not wait so long, and their pings show it.
func TestAResultLeavesANodeThatWasLateOnceItsShardsHaveMoved(t *testing.T) {
	const never = time.Minute
	for movesAfter, leavesAfter := range map[time.Duration]time.Duration{
		400 * time.Millisecond: 700 * time.Millisecond, time.Second: time.Second, never: 1450 * time.Millisecond,
	} {
		script(t, 6, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
			cluster.Nodes[0].Leads.Store(0b01)
			cluster.Nodes[3].Leads.Store(0b10)
			commit := startCommit(t.Context(), c)
			frame := cluster.Expect("commit")
			for _, n := range cluster.Nodes {
				n.Silent.Store(true)
			}
			time.Sleep(520 * time.Millisecond)
			for _, n := range cluster.Nodes {
				n.Silent.Store(false)
			}
			frame.Answer(scripted.Verdict(committed))
			must(t, commit)
			time.Sleep(60 * time.Millisecond)

			commit = startCommit(t.Context(), c)
			cluster.Expect("commit")
			since := loseZone(cluster)
			defer time.AfterFunc(movesAfter, func() { cluster.Nodes[4].Leads.Store(0b01) }).Stop()
			frame = cluster.Expect("commit")
			took(t, since, leavesAfter-100*time.Millisecond, leavesAfter+200*time.Millisecond)
			frame.Answer(scripted.Verdict(committed))
			must(t, commit)
		})
	}
}
