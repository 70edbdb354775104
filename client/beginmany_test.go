package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestATableThatWaitsForMergesHoldsUpNoOtherInAFlush(t *testing.T) {
	t.Parallel()
	ctx, node := timeout(t, time.Minute), servertest.Start(t, 1, 1, 1, &tampv1.Settings{LeaseMs: 3_600_000})[0]
	filler, c := clientOf(t, node), clientOf(t, node)
	ok(c.CreateTable(ctx, &tampv1.TableSpec{Name: "behind", Format: "f", Policy: &tampv1.Policy{MaxBacklogRuns: 3}}))
	ok(c.CreateTable(ctx, &tampv1.TableSpec{Name: "other", Format: "f"}))
	ingest := ok(filler.BeginIngest(ctx, "behind"))
	var runs []*tampv1.Run
	for i := range 10 {
		runs = append(runs, &tampv1.Run{Files: []*tampv1.File{{Path: ingest.Path(fmt.Sprint(i)), Bytes: 1, Rows: 1}}})
	}
	ok(ingest.Commit(ctx, runs...))

	ingests, err := c.BeginIngests(ctx, "behind", "other")
	if ingests[0] != nil || ingests[1] == nil || !client.IsRefused(err, throttled) || errors.Is(err, context.Canceled) || ctx.Err() != nil {
		t.Fatalf("got %v and %v", ingests, err)
	}
	ok(ingests[1].Commit(ctx, &tampv1.Run{Files: []*tampv1.File{{Path: ingests[1].Path("a"), Bytes: 1, Rows: 1}}}))
	if _, err := c.BeginIngests(timeout(t, 300*time.Millisecond), "behind"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with no other table, the call did not wait: %v", err)
	}
}
