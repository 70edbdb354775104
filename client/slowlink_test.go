package client_test

import (
	"fmt"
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

func TestALeaseIsRenewedWhileALargeCommitFillsASlowLink(t *testing.T) {
	script(t, 3, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		ingest, renewedAt := beginIngest(t, cluster, c), time.Now()
		cluster.BytesPerSecond.Store(100 << 10)
		commit := start(func() (uint64, error) { return ingest.Commit(t.Context(), bigRun(1200<<10)) })
		for done := false; !done; {
			frame, _ := cluster.Within(9*time.Second - time.Since(renewedAt))
			if len(frame.Calls) == 0 {
				t.Fatal("the lease ran out")
			}
			var answers []*tampv1.Answer
			for _, call := range frame.Calls {
				done = done || call.GetCommit() != nil
				answers = append(answers, scripted.Verdict(map[bool]tampv1.VerdictKind{true: committed, false: renewed}[call.GetCommit() != nil]))
			}
			renewedAt = time.Now()
			frame.Answer(answers...)
		}
		must(t, commit)
	})
}

// keepsLease returns an error unless a lease of this length is renewed in time after its client's node has stopped.
func keepsLease(t *testing.T, length time.Duration) (err error) {
	script(t, 3, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		begun, grant := startBegin(t.Context(), c), scripted.Grant(1)
		grant.Lease.DurationMs = uint64(length.Milliseconds())
		cluster.Expect("begin_ingest").Answer(grant)
		must(t, begun)
		cluster.Expect("renew").Answer(scripted.Verdict(renewed))
		since := time.Now()
		cluster.Nodes[0].Silent.Store(true)
		for cluster.Expect("renew").Node == cluster.Nodes[0] {
			continue
		}
		if time.Since(since) >= length {
			err = fmt.Errorf("a lease of %v was next renewed after %v", length, time.Since(since))
		}
	})
	return err
}

func TestAShortLeaseOutlivesItsClientsNode(t *testing.T) {
	for _, length := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, time.Second} {
		if err := keepsLease(t, length); err != nil {
			t.Error(err)
		}
	}
}

func TestTheShortestLeaseOutlivesItsClientsNode(t *testing.T) {
	for length := 100 * time.Millisecond; length < 320*time.Millisecond; length += 10 * time.Millisecond {
		if err := keepsLease(t, length); err != nil {
			t.Error(err)
		}
	}
}
