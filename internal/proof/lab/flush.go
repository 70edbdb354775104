package lab

import (
	"context"
	"fmt"
	"time"

	"github.com/quarrystone/tamp/client"
)

// jobsOfFeed returns how many jobs the ith feed makes possible, which is one unless writers flush.
func (c *config) jobsOfFeed(i int) int {
	if c.jobs > 0 {
		return min(c.flush, c.jobs-i*c.flush)
	}
	return c.flush
}

// feedFlushes makes the ith group of jobs possible. Each flush adds one file to the cell of each job.
func (b *bench) feedFlushes(ctx context.Context, i int, due time.Time) error {
	n := b.jobsOfFeed(i)
	w := b.newWriter(i, n)
	tables, windows, parts := make([]*table, n), make([]int64, n), make([]client.FlushPart, n)
	names := make([]string, n)
	for j := range n {
		tables[j], windows[j] = b.cellOf(i*b.flush + j)
		names[j] = tables[j].name
	}
	return b.inIngests(due, func(_, _ int, due time.Time) error {
		ingests, err := w.client.BeginIngests(ctx, names...)
		if err != nil {
			return fmt.Errorf("begin a flush: %w", err)
		}
		for j, ingest := range ingests {
			w.runs[j] = w.madeUp[j].makeUp(b.seed, ingest.Lease, 0, windows[j])
			stamp(w.runs[j], due)
			parts[j] = client.FlushPart{Ingest: ingest, Runs: w.runs[j : j+1]}
		}
		if err := w.client.Flush(ctx, parts); err != nil {
			return fmt.Errorf("flush: %w", err)
		}
		for j, t := range tables {
			t.acknowledge(contentsOf(parts[j].Runs), parts[j].Version)
		}
		b.tally.ingested(bytesOf(w.runs))
		return nil
	})
}
