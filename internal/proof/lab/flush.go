package lab

import (
	"context"
	"fmt"
	"time"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// jobsOfFeed returns how many jobs the ith feed makes possible, which is one unless writers flush.
func (c *config) jobsOfFeed(i int) int {
	if c.jobs > 0 {
		return min(c.flush, c.jobs-i*c.flush)
	}
	return c.flush
}

// flushWidth is how many of a flush's files its writer uploads at once.
const flushWidth = 32

// feedFlushes makes the ith group of jobs possible, with files that do not exist.
func (b *bench) feedFlushes(ctx context.Context, i int, due time.Time) error {
	n := b.jobsOfFeed(i)
	w := b.newWriter(i, n)
	tables, windows := make([]*table, n), make([]int64, n)
	for j := range n {
		tables[j], windows[j] = b.cellOf(i*b.flush + j)
	}
	return b.flushJobs(ctx, i, due, tables, w.runs, func(ingests []*client.Ingest, _ int) error {
		for j, ingest := range ingests {
			w.runs[j] = w.madeUp[j].makeUp(b.seed, ingest.Lease, 0, windows[j])
		}
		return nil
	})
}

// feedFlushes makes the ith group of jobs possible, with real files.
func (f *burstRun) feedFlushes(ctx context.Context, i int, due time.Time) error {
	uploads := f.uploads[i*f.flush:][:f.jobsOfFeed(i)]
	tables, runs := make([]*table, len(uploads)), make([]*tampv1.Run, len(uploads))
	for j, u := range uploads {
		tables[j] = u.table
		raise(&u.table.cells, u.window+1)
	}
	return f.flushJobs(ctx, i, due, tables, runs, func(ingests []*client.Ingest, input int) error {
		return parallel(ctx, flushWidth, len(ingests), func(_ context.Context, j int) error {
			written, err := f.writeRuns(ctx, ingests[j], &uploads[j], input, 1)
			if err == nil {
				runs[j] = written[0]
			}
			return err
		})
	})
}

// beginTheRest waits for the tables that BeginIngests has left out, since every flush must add to all of them.
func beginTheRest(ctx context.Context, by *client.Client, tables []string, ingests []*client.Ingest) (err error) {
	for i := 0; i < len(tables) && err == nil; i++ {
		if ingests[i] == nil {
			ingests[i], err = by.BeginIngest(ctx, tables[i])
		}
	}
	return err
}

// flushJobs sends one flush for each input of a job. Each adds one run to each of the tables, which write puts in runs.
func (b *bench) flushJobs(ctx context.Context, i int, due time.Time, tables []*table, runs []*tampv1.Run,
	write func(ingests []*client.Ingest, input int) error,
) error {
	by, names, parts := b.cluster.client(i), make([]string, len(tables)), make([]client.FlushPart, len(tables))
	for j, t := range tables {
		names[j] = t.name
	}
	return b.inIngests(due, func(input, _ int, due time.Time) error {
		ingests, err := by.BeginIngests(ctx, names...)
		if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_THROTTLED) {
			err = beginTheRest(ctx, by, names, ingests)
		}
		if err != nil {
			return fmt.Errorf("begin a flush: %w", err)
		}
		if err := write(ingests, input); err != nil {
			return err
		}
		for j, ingest := range ingests {
			stamp(runs[j], due)
			parts[j] = client.FlushPart{Ingest: ingest, Runs: runs[j : j+1]}
		}
		if err := by.Flush(ctx, parts); err != nil {
			return fmt.Errorf("flush: %w", err)
		}
		for j, t := range tables {
			t.acknowledge(contentsOf(parts[j].Runs), parts[j].Version)
		}
		b.tally.ingested(bytesOf(runs))
		return nil
	})
}
