package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestLeaseIsRenewedEveryThirdUntilItsVerdict(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		ingest := beginIngest(t, cluster, c)
		for progress := uint64(1); progress <= 3; progress++ {
			ingest.Progress()
			since := time.Now()
			frame := cluster.Expect("renew")
			took(t, since, 3*time.Second, 3050*time.Millisecond)
			if got := frame.Calls[0].GetRenew().GetProgress(); got != progress {
				t.Fatalf("reported progress %d, want %d", got, progress)
			}
			frame.Answer(scripted.Verdict(renewed))
		}
		time.Sleep(2500 * time.Millisecond)
		commit := start(func() (uint64, error) { return ingest.Commit(t.Context()) })
		frame := cluster.Expect("commit")
		cluster.Expect("renew").Answer(scripted.Verdict(renewed))
		frame.Answer(scripted.Verdict(committed))
		must(t, commit)
		ingest.Close()
		cluster.Quiet(time.Minute)
	})
}

func TestLeaseIsLostOnlyWhenTheClusterSaysSo(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		ingest := beginIngest(t, cluster, c)
		cluster.Expect("renew").Answer(scripted.Refusal(notFound))
		cluster.Nodes[0].Silent.Store(true)
		time.Sleep(time.Minute)
		if err := ingest.Context().Err(); err != nil {
			t.Fatalf("a refusal or an outage ended the lease: %v", err)
		}
		cluster.Nodes[0].Silent.Store(false)
		cluster.Expect("renew").Answer(scripted.Verdict(late))
		<-ingest.Context().Done()
		if err := context.Cause(ingest.Context()); !errors.Is(err, client.ErrLeaseLost) {
			t.Fatalf("the lease ended with %v", err)
		}
		cluster.Quiet(time.Minute)
	})
}

func TestCommitErrorsSayWhatIsKnown(t *testing.T) {
	type want struct{ success, unknown, refused bool }
	for answer, want := range map[*tampv1.Answer]want{
		scripted.Verdict(committed):                                 {success: true},
		scripted.Verdict(alreadyCommitted):                          {success: true},
		scripted.Verdict(invalid):                                   {},
		scripted.Verdict(late):                                      {},
		scripted.Verdict(tampv1.VerdictKind_VERDICT_KIND_DUPLICATE): {},
		scripted.Verdict(tampv1.VerdictKind_VERDICT_KIND_TOO_OLD):   {unknown: true},
		scripted.Refusal(notFound):                                  {refused: true},
		nil:                                                         {unknown: true},
	} {
		script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
			ingest := beginIngest(t, cluster, c)
			commit := start(func() (uint64, error) { return ingest.CommitSequence(timeout(t, time.Second), "p", 4) })
			frame := cluster.Expect("commit")
			if sent := frame.Calls[0].GetCommit(); sent.GetProducer() != "p" || sent.GetSequence() != 4 || sent.GetToken().GetCounter() != 1 {
				t.Fatalf("sent %v", sent)
			}
			frame.Answer(answer)
			version, err := commit()
			if (err == nil) != want.success || (version == 7) != want.success ||
				errors.Is(err, client.ErrUnknown) != want.unknown || client.IsRefused(err, notFound) != want.refused {
				t.Errorf("the answer %v gave version %d and %v", answer, version, err)
			}
			if kind := answer.GetVerdict().GetKind(); err != nil && kind != 0 && !client.IsVerdict(err, kind) {
				t.Errorf("%v does not give its verdict", err)
			}
		})
	}
}

func TestThrottledIngestWaitsAsToldAndSaysWhyItGaveUp(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		begun := start(func() (*client.Ingest, error) { return c.BeginIngest(timeout(t, 3500*time.Millisecond), "t") })
		cluster.Expect("begin_ingest").Answer(scripted.Refusal(throttled))
		since := time.Now()
		cluster.Expect("begin_ingest").Answer(scripted.Refusal(throttled))
		took(t, since, 2*time.Second, 3050*time.Millisecond)
		if _, err := begun(); !client.IsRefused(err, throttled) || !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("got %v, want throttled until the deadline", err)
		}
		cluster.Quiet(time.Minute)
	})
}

func TestAnIngestThatIsThrottledAgainAsksLessOften(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		begun := start(func() (*client.Ingest, error) { return c.BeginIngest(t.Context(), "t") })
		frame := cluster.Expect("begin_ingest")
		for _, ms := range []int{200, 400, 800, 1600, 1600} {
			frame.Answer(&tampv1.Answer{Refusal: &tampv1.Refusal{Code: throttled, RetryAfterMs: 200}})
			since, least := time.Now(), time.Duration(ms)*time.Millisecond
			frame = cluster.Expect("begin_ingest")
			took(t, since, least, least*3/2+100*time.Millisecond)
		}
		frame.Answer(scripted.Grant(1))
		if _, err := begun(); err != nil {
			t.Fatal(err)
		}
	})
}

func TestLeaseThatNobodyWaitsForIsHandedBack(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		if _, err := c.BeginIngest(timeout(t, 500*time.Millisecond), "t"); !errors.Is(err, client.ErrUnknown) {
			t.Fatal(err)
		}
		cluster.Expect("begin_ingest").Answer(scripted.Grant(1))
		cluster.Expect("release")
	})
}

func TestSnapshotIsPinnedBeforeItIsListedAndUntilClose(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		listed := make(chan time.Time, 1)
		cluster.Nodes[0].List = func(stream grpc.ServerStreamingServer[tampv1.Listing]) error {
			listed <- time.Now()
			return listing(3, nil, "a")(stream)
		}
		taken := start(func() (*client.Snapshot, error) {
			return c.Snapshot(timeout(t, time.Second), &tampv1.ListFilesRequest{Table: "t"})
		})
		pin := cluster.Expect("pin")
		time.Sleep(100 * time.Millisecond)
		pinned := time.Now()
		pin.Answer(scripted.Grant(1))
		snapshot := must(t, taken)
		if (<-listed).Before(pinned) || snapshot.Table.GetVersion() != 3 || len(snapshot.Runs) != 1 {
			t.Fatalf("listed before the pin, or got %v", snapshot)
		}
		cluster.Expect("renew").Answer(scripted.Verdict(renewed))
		if snapshot.Context().Err() != nil {
			t.Fatal("the pin ended with the call's context")
		}
		go snapshot.Close()
		cluster.Expect("release").Answer(scripted.Verdict(late))
		cluster.Quiet(time.Minute)
	})
}
