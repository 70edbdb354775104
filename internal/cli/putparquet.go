package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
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

// uploadParquet converts each file to the table's schema, and stores it as a run for each cell. The table gets any new columns
// with the commit, so a put that is refused fixes no column's type.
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
	err = c.eachParquet(1, func(i int, file io.ReaderAt, size int64) error {
		return cmp.Or(w.Admit(ctx, file, size), c.refusePathColumns(filepath.ToSlash(c.Files[i]), file, size))
	})
	if err != nil {
		return nil, c.unlessReplay(ctx, conn, err)
	}
	if w.MustDeclare() {
		askCtx, cancel := conn.Bound(ctx)
		defer cancel()
		if err := w.DeclareAtCommit(askCtx, ingest); err != nil {
			return nil, c.unlessReplay(ctx, conn, err)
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

// refusePathColumns keeps a put from losing the value of a Hive partition, which is only in the file's path.
func (c *putCmd) refusePathColumns(path string, file io.ReaderAt, size int64) error {
	if !c.PathColumns || !parquet.HasPathColumns(path) {
		return nil
	}
	lack, err := parquet.Lacks(path, file, size)
	if names := lack.Names(); len(names) > 0 {
		return fmt.Errorf(`its path has the columns %q, which the file lacks. Write them into the file, or take the folder with "tamp import --prefix". `+
			"If those names are no columns, add --no-path-columns", names)
	}
	return err
}

// unlessReplay is for files that do not fit the table. They may have done before a column was dropped, and be in it.
func (c *putCmd) unlessReplay(ctx context.Context, conn *connection, misfit error) error {
	if c.Producer == "" || errors.As(misfit, new(*fs.PathError)) {
		return misfit
	}
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	if last, _ := conn.Sequence(ctx, c.Table, c.Producer); c.stride().To > last {
		return misfit
	}
	reason := fmt.Sprintf("%v of producer %q was committed before, and Tamp cannot tell whether with these rows, which do not fit the table now: %v", c.stride(), c.Producer, misfit)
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
