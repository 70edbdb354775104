package server_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// Each worker is stopped once it has spent a lease on a job of over five runs.
func TestAMergeThatOutlastsItsWorkersMakesProgress(t *testing.T) {
	t.Parallel()
	const lease = time.Second
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	node := servertest.Start(t, 1, 1, 1, &tampv1.Settings{LeaseMs: uint64(lease.Milliseconds())})[0]
	c, err := client.New(client.Config{Addresses: []string{node.Address}})
	check(err)
	defer c.Close()
	table, err := c.CreateTable(ctx, &tampv1.TableSpec{Name: "t", Format: "f"})
	check(err)
	for range 10 {
		ingest, err := c.BeginIngest(ctx, "t")
		check(err)
		_, err = ingest.Commit(ctx, &tampv1.Run{Files: []*tampv1.File{{Path: ingest.Path("0"), Bytes: 1, Rows: 1}}})
		check(err)
	}
	for table.GetRuns() != 1 {
		life, stop := context.WithCancel(ctx)
		merge := worker.MergerFunc(func(ctx context.Context, task *worker.Task) (worker.Result, error) {
			if task.Progress(); len(task.Job.GetInputs()) > 5 {
				time.AfterFunc(lease, stop)
				<-ctx.Done()
				return worker.Result{}, ctx.Err()
			}
			out := &tampv1.File{Path: task.Path("0")}
			for _, run := range task.Job.GetInputs() {
				out.Bytes, out.Rows = out.Bytes+run.GetFiles()[0].GetBytes(), out.Rows+run.GetFiles()[0].GetRows()
			}
			return worker.Result{Files: []*tampv1.File{out}}, nil
		})
		check(worker.Run(life, c, worker.Config{
			Mergers: map[string]worker.Merger{"f": merge}, Slots: 1, Logger: slog.New(slog.DiscardHandler), Settled: func(*tampv1.Lease, error) { stop() },
		}))
		stop()
		table, err = c.GetTable(ctx, "t")
		check(err)
	}
}
