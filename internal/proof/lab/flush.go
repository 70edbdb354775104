package lab

import (
	"context"
	"fmt"
	"slices"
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
	for _, u := range uploads {
		raise(&u.table.cells, u.window+1)
	}
	return f.flushUploads(ctx, i, due, uploads)
}

// flushUploads adds a job's worth of runs to each of some cells.
func (f *burstRun) flushUploads(ctx context.Context, i int, due time.Time, uploads []upload) error {
	tables, runs := make([]*table, len(uploads)), make([]*tampv1.Run, len(uploads))
	for j, u := range uploads {
		tables[j] = u.table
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

// flushCells writes the ith group of a fleet's cells. Each flush adds one file to each of them that is not yet complete.
func (m *metricsRun) flushCells(ctx context.Context, i int) error {
	var cells []sampledCell
	for j := i * m.flush; j < min((i+1)*m.flush, len(m.planned)); j++ {
		cells = append(cells, m.takeCell(j))
	}
	for written := 1; len(cells) > 0; written++ {
		if err := m.flushNextFiles(ctx, m.cluster.client(i), cells); err != nil {
			return err
		}
		cells = slices.DeleteFunc(cells, func(cell sampledCell) bool { return cell.files == written })
	}
	return nil
}

func (m *metricsRun) flushNextFiles(ctx context.Context, by *client.Client, cells []sampledCell) error {
	tables, runs := make([]*table, len(cells)), make([]*tampv1.Run, len(cells))
	for j, cell := range cells {
		tables[j] = cell.table
	}
	began := time.Now()
	ingests, err := beginFlush(ctx, by, tables)
	if err != nil {
		return err
	}
	begun := time.Now()
	err = parallel(ctx, flushWidth, len(cells), func(_ context.Context, j int) error {
		files, err := cells[j].UploadNext(ctx, by, m.store, ingests[j])
		runs[j] = &tampv1.Run{Partition: partition, Window: cells[j].window, Files: files}
		return err
	})
	if err != nil {
		return fmt.Errorf("upload the files of a flush: %w", err)
	}
	uploaded := time.Now()
	if err := m.commitFlush(ctx, by, tables, ingests, runs); err != nil {
		return err
	}
	m.timeSteps(began, begun, uploaded)
	return nil
}

// beginFlush waits for the tables that BeginIngests has left out, since every flush must add to all of them.
func beginFlush(ctx context.Context, by *client.Client, tables []*table) ([]*client.Ingest, error) {
	names := make([]string, len(tables))
	for j, t := range tables {
		names[j] = t.name
	}
	ingests, err := by.BeginIngests(ctx, names...)
	if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_THROTTLED) {
		err = nil
	}
	for i := 0; i < len(tables) && err == nil; i++ {
		if ingests[i] == nil {
			ingests[i], err = by.BeginIngest(ctx, names[i])
		}
	}
	if err != nil {
		return nil, fmt.Errorf("begin a flush: %w", err)
	}
	return ingests, nil
}

// commitFlush adds one run to each of the tables.
func (b *bench) commitFlush(ctx context.Context, by *client.Client, tables []*table, ingests []*client.Ingest, runs []*tampv1.Run) error {
	parts := make([]client.FlushPart, len(tables))
	for j, ingest := range ingests {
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
}

// flushJobs sends one flush for each input of a job. Each adds one run to each of the tables, which write puts in runs.
func (b *bench) flushJobs(ctx context.Context, i int, due time.Time, tables []*table, runs []*tampv1.Run,
	write func(ingests []*client.Ingest, input int) error,
) error {
	by := b.cluster.client(i)
	return b.inIngests(due, func(input, _ int, due time.Time) error {
		ingests, err := beginFlush(ctx, by, tables)
		if err != nil {
			return err
		}
		if err := write(ingests, input); err != nil {
			return err
		}
		for _, run := range runs {
			stamp(run, due)
		}
		return b.commitFlush(ctx, by, tables, ingests, runs)
	})
}
