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
	c, n := b.cluster.client(i), b.jobsOfFeed(i)
	tables, windows, parts := make([]*table, n), make([]int64, n), make([]client.FlushPart, n)
	names := make([]string, n)
	for j := range n {
		tables[j], windows[j] = b.cellOf(i*b.flush + j)
		names[j] = tables[j].name
	}
	return b.inIngests(due, func(_, _ int, due time.Time) error {
		ingests, err := c.BeginIngests(ctx, names...)
		if err != nil {
			return fmt.Errorf("begin a flush: %w", err)
		}
		for j, ingest := range ingests {
			runs := b.makeUpRuns(ingest.Lease, 1)
			runs[0].Window = windows[j]
			stamp(runs[0], due)
			parts[j] = client.FlushPart{Ingest: ingest, Runs: runs}
		}
		if err := c.Flush(ctx, parts); err != nil {
			return fmt.Errorf("flush: %w", err)
		}
		for j, t := range tables {
			b.noteIngest(t, parts[j].Runs, parts[j].Version)
		}
		return nil
	})
}
