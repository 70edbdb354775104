package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	committed        = tampv1.VerdictKind_VERDICT_KIND_COMMITTED
	alreadyCommitted = tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED
	invalid          = tampv1.VerdictKind_VERDICT_KIND_INVALID
	late             = tampv1.VerdictKind_VERDICT_KIND_LATE
	renewed          = tampv1.VerdictKind_VERDICT_KIND_RENEWED
	throttled        = tampv1.RefusalCode_REFUSAL_CODE_THROTTLED
	notFound         = tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND
)

// script runs a test on a fake clock, so the times that it asserts are exact on any machine.
func script(t *testing.T, nodes int, test func(*testing.T, *scripted.Cluster, *client.Client)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := scripted.New(t, nodes)
		test(t, cluster, cluster.Client())
	})
}

// start runs f beside the test, and returns a function that waits for it.
func start[T any](f func() (T, error)) func() (T, error) {
	var value T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		value, err = f()
	}()
	return func() (T, error) {
		<-done
		return value, err
	}
}

func must[T any](t *testing.T, wait func() (T, error)) T {
	t.Helper()
	value, err := wait()
	if err != nil {
		t.Fatal(err)
	}
	return value
}

func timeout(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func took(t *testing.T, since time.Time, least, most time.Duration) {
	t.Helper()
	if d := time.Since(since); d < least || d > most {
		t.Fatalf("it took %v, want %v to %v", d, least, most)
	}
}

func startCommit(ctx context.Context, c *client.Client, runs ...*tampv1.Run) func() (*tampv1.Verdict, error) {
	return start(func() (*tampv1.Verdict, error) { return c.Commit(ctx, &tampv1.CommitRequest{Runs: runs}) })
}

func startNext(ctx context.Context, c *client.Client) func() (*client.Lease, error) {
	slot := c.NewSlot(&tampv1.PollRequest{WaitMs: 10_000}, func(*client.Lease, uint64, error) {})
	return start(func() (*client.Lease, error) { return slot.Next(ctx) })
}

func beginIngest(t *testing.T, cluster *scripted.Cluster, c *client.Client) *client.Ingest {
	t.Helper()
	begun := start(func() (*client.Ingest, error) { return c.BeginIngest(t.Context(), "t") })
	cluster.Expect("begin_ingest").Answer(scripted.Grant(1))
	return must(t, begun)
}

func bigRun(bytes int) *tampv1.Run {
	return &tampv1.Run{Files: []*tampv1.File{{Blob: make([]byte, bytes)}}}
}
