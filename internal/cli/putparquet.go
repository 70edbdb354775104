package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// Each conversion holds pages in memory, and its output in the temporary folder.
const conversionsAtOnce = 4

// uploadParquet converts each file to the table's schema, and stores it as a run for each cell. It checks them all before it
// declares their columns, so that a put that is refused fixes no column's type.
func (c *putCmd) uploadParquet(ctx context.Context, conn *connection, store worker.Store, ingest *client.Ingest) ([]*tampv1.Run, error) {
	if len(c.Files) == 0 || slices.Contains(c.Files, "-") || c.Key != "" || c.Delete || c.HeadingLine != 0 {
		return nil, usagef("table %q takes only Parquet files, by name, and without --key, --delete or --heading-line", c.Table)
	}
	spec, err := conn.WithStoredColumns(ctx, store, ingest.Table)
	if err != nil {
		return nil, err
	}
	w, err := parquet.NewWriter(spec, worker.NewTask(ingest.Lease.Lease, store, ingest))
	if err != nil {
		return nil, err
	}
	w.Place = parquet.Place{Partition: c.partition(), Window: c.Window}
	if err := c.eachParquet(1, func(_ int, file io.ReaderAt, size int64) error { return w.Admit(ctx, file, size) }); err != nil {
		return nil, c.unlessReplay(ctx, conn, err)
	}
	if w.MustDeclare() {
		if err := c.eachParquet(conversionsAtOnce, func(_ int, file io.ReaderAt, size int64) error { return w.Check(ctx, file, size) }); err != nil {
			return nil, err
		}
		if err := c.declare(ctx, conn, w, ingest.GetTableId()); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	uploaded := w.UploadInBackground(ctx)
	runs := make([][]*tampv1.Run, len(c.Files))
	err = c.eachParquet(conversionsAtOnce, func(i int, file io.ReaderAt, size int64) (err error) {
		runs[i], err = w.Upload(ctx, strconv.Itoa(i), file, size)
		return err
	})
	if err != nil {
		return nil, err
	}
	return slices.Concat(runs...), uploaded()
}

// unlessReplay is for files that do not fit the table. They may have done before a column was dropped, and be in it.
func (c *putCmd) unlessReplay(ctx context.Context, conn *connection, misfit error) error {
	if c.Producer == "" || errors.As(misfit, new(*fs.PathError)) {
		return misfit
	}
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	if last, _ := conn.Sequence(ctx, c.Table, c.Producer); c.Sequence > last {
		return misfit
	}
	reason := fmt.Sprintf("sequence %d of producer %q was committed before, and Tamp cannot tell whether with these rows, which do not fit the table now: %v", c.Sequence, c.Producer, misfit)
	return &client.VerdictError{Kind: tampv1.VerdictKind_VERDICT_KIND_SEQUENCE_USED, Reason: reason}
}

// eachParquet starts the files in order until one fails, and returns the failure of the earliest.
func (c *putCmd) eachParquet(atOnce int, visit func(i int, file io.ReaderAt, size int64) error) error {
	var running sync.WaitGroup
	var failed atomic.Bool
	slots, failures := make(chan struct{}, atOnce), make([]error, len(c.Files))
	for i, name := range c.Files {
		if slots <- struct{}{}; failed.Load() {
			break
		}
		running.Go(func() {
			defer func() { <-slots }()
			err := withFile(name, func(file io.ReaderAt, size int64) error { return visit(i, file, size) })
			if err != nil && (!errors.Is(err, parquet.ErrNoRows) || !c.takesNoRows()) {
				failures[i] = fmt.Errorf("%s: %w", name, err)
				failed.Store(true)
			}
		})
	}
	running.Wait()
	return cmp.Or(failures...)
}

func withFile(path string, visit func(file io.ReaderAt, size int64) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return visit(file, info.Size())
}

func (c *putCmd) declare(ctx context.Context, conn *connection, w *parquet.Writer, table uint64) error {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	if commits, err := c.willCommit(ctx, conn); !commits {
		return err
	}
	return w.Declare(ctx, conn.Client, table)
}

// willCommit foresees the verdicts that add no rows. A replay goes on to its commit, which compares it with the original.
// A gap in the sequence, a cell that has changed since its guard and a window that has expired are errors.
func (c *putCmd) willCommit(ctx context.Context, conn *connection) (bool, error) {
	if c.Producer != "" {
		last, err := conn.Sequence(ctx, c.Table, c.Producer)
		if err != nil || c.Sequence <= last {
			return false, err
		}
		// This cannot be left to the commit, since the missing sequence may arrive first.
		if c.Sequence > last+1 {
			return false, fmt.Errorf("producer %q is at sequence %d, so %d is next, not %d", c.Producer, last, last+1, c.Sequence)
		}
	}
	if err := c.checkUnchanged(ctx, conn); err != nil {
		return false, err
	}
	table, err := conn.GetTable(ctx, c.Table)
	kept, _ := table.GetJoining().HomeOf("", table.GetRetention().GetCutoff())
	if window := *cmp.Or(c.Window, new(int64)); err == nil && table.Retention != nil && tiesOf(table.Spec).WindowBy == "" && window < kept {
		return false, fmt.Errorf("window %d has expired: the table keeps windows from %d on", window, kept)
	}
	return err == nil, err
}

// checkUnchanged foresees the conflicts of a replacement.
func (c *putCmd) checkUnchanged(ctx context.Context, conn *connection) error {
	if c.Replace == "" {
		return nil
	}
	g, err := readGuard(c.Replace)
	if err != nil {
		return err
	}
	conflict := func(reason string) error {
		return &client.VerdictError{Kind: tampv1.VerdictKind_VERDICT_KIND_CONFLICT, Reason: reason + ": read the cells again"}
	}
	cells := cmp.Or(g.read.Cells, &tampv1.Cells{})
	request := &tampv1.ListFilesRequest{Table: c.Table, Partition: cells.Partition, MinWindow: cells.MinWindow, MaxWindow: cells.MaxWindow, FiltersRows: true}
	return conn.ListParts(ctx, request, func(part *tampv1.Listing) error {
		if t := part.Table; t != nil && (t.Id != g.read.TableId || t.Incarnation != g.read.Incarnation) {
			return conflict("the guard is of another table, or from before a restore")
		}
		for _, run := range part.Runs {
			if g.read.Version != nil && run.Written > g.read.GetVersion() {
				return conflict(fmt.Sprintf("window %d of partition %q was written to at version %d, after it was read", run.Window, run.Partition, run.Written))
			}
		}
		return nil
	})
}
