package lab

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/client"
)

// A pipedWriter is one of --writers, when several share a goroutine and its pipeline. Like any other, it sends
// a job's ingests one after another, and then takes the next job.
type pipedWriter struct {
	writer
	ctx      context.Context
	pipeline *client.Pipeline
	nextJob  func() (i int, ok bool)
	fail     func(error)
	then     func(version uint64, err error) // It is made once.

	// The job that it feeds, and how many ingests that still needs.
	table  *table
	window int64
	left   int
	// The ingest under way.
	began time.Time
	added contents
}

// measurePipelines is a flat-out cycle whose writers wait in no goroutines of their own.
func (b *bench) measurePipelines(ctx context.Context) error {
	return b.measure(ctx, load{during: func(ctx context.Context) error {
		var jobs atomic.Int64
		end := time.Now().Add(b.duration)
		nextJob := func() (int, bool) {
			i := int(jobs.Add(1)) - 1
			return i, i < b.jobs || b.jobs == 0 && time.Now().Before(end)
		}
		var goroutines errgroup.Group
		for first := 0; first < b.writers; first += b.pipeline {
			goroutines.Go(func() error { return b.runPipeline(ctx, first/b.pipeline, min(b.pipeline, b.writers-first), nextJob) })
		}
		return goroutines.Wait()
	}})
}

func (b *bench) runPipeline(ctx context.Context, number, writers int, nextJob func() (int, bool)) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	pipeline := b.cluster.client(number).NewPipeline(ctx)
	for range writers {
		w := &pipedWriter{writer: b.newWriter(number, 1), ctx: ctx, pipeline: pipeline, nextJob: nextJob, fail: fail}
		w.then = w.committed
		w.start()
	}
	pipeline.Wait(0)
	return context.Cause(ctx)
}

func (w *pipedWriter) start() {
	if w.left == 0 {
		i, ok := w.nextJob()
		if !ok {
			return
		}
		w.tally.fed.Add(1)
		w.table, w.window = w.cellOf(i)
		w.left, w.began = w.fanIn, time.Now()
	}
	ingest, err := w.beginIngest(w.ctx, w.client, w.table.name)
	if err != nil {
		w.fail(fmt.Errorf("begin an ingest into %s: %w", w.table.name, err))
		return
	}
	w.runs[0] = w.madeUp[0].makeUp(w.seed, ingest.Lease, 0, w.window)
	stamp(w.runs[0], w.began)
	w.added = contentsOf(w.runs)
	w.pipeline.Start(client.FlushPart{Ingest: ingest, Runs: w.runs}, w.then)
}

func (w *pipedWriter) committed(version uint64, err error) {
	if err != nil {
		w.fail(fmt.Errorf("commit an ingest into %s: %w", w.table.name, err))
		return
	}
	w.table.acknowledge(w.added, version)
	w.tally.ingested(fileBytes)
	w.began = w.began.Add(w.timeIngest(w.began))
	w.left--
	w.start()
}
