package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// uploadParquet stores each file as it is, as one run. It declares their columns last, so that
// a put that is refused fixes no column's type.
func (c *putCmd) uploadParquet(ctx context.Context, conn *connection, store worker.Store, ingest *client.Ingest) ([]*tampv1.Run, error) {
	if len(c.Files) == 0 || slices.Contains(c.Files, "-") || c.Key != "" || c.Delete || c.HeadingLine != 0 {
		return nil, usagef("table %q takes only Parquet files, by name, and without --key, --delete or --heading-line", c.Table)
	}
	spec, err := withStoredColumns(ctx, conn, store, ingest.Table)
	if err != nil {
		return nil, err
	}
	task := worker.NewTask(ingest.Lease.Lease, store, ingest)
	partition, window := *cmp.Or(c.Partition, new("")), *cmp.Or(c.Window, new(int64))
	neighbours := parquet.NewNeighbours(worker.NewTask(&tampv1.Lease{Table: spec}, store, nil), func() (*tampv1.Listing, error) {
		ctx, cancel := conn.bound(ctx)
		defer cancel()
		return conn.List(ctx, &tampv1.ListFilesRequest{Table: spec.Name, Partition: &partition, MinWindow: &window, MaxWindow: &window})
	})
	var runs []*tampv1.Run
	for i, name := range c.Files {
		file, err := uploadParquetFile(ctx, task, spec, neighbours, name, fmt.Sprintf("%d.parquet", i))
		if errors.Is(err, parquet.ErrNoRows) && c.takesNoRows() {
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		runs = append(runs, &tampv1.Run{Partition: partition, Window: window, Files: []*tampv1.File{file}})
	}
	if spec.FormatOptions == ingest.Table.FormatOptions {
		return runs, nil
	}
	ctx, cancel := conn.bound(ctx)
	defer cancel()
	if commits, err := c.willCommit(ctx, conn); !commits {
		return runs, err
	}
	return runs, parquet.DeclareFor(ctx, conn.Client, ingest, spec.FormatOptions)
}

// willCommit foresees the verdicts that add no rows. A replay goes on to its commit, which compares it with the original.
// A gap in the sequence and a window that has expired are errors.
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
	table, err := conn.GetTable(ctx, c.Table)
	if window := *cmp.Or(c.Window, new(int64)); err == nil && table.Retention != nil && window < table.Retention.Cutoff {
		return false, fmt.Errorf("window %d has expired: the table keeps windows from %d on", window, table.Retention.Cutoff)
	}
	return err == nil, err
}

// uploadParquetFile adds the file's columns to spec.
func uploadParquetFile(ctx context.Context, task *worker.Task, spec *tampv1.TableSpec, neighbours *parquet.Neighbours, path, name string) (*tampv1.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	described, options, err := parquet.Describe(spec, file, info.Size())
	if err != nil {
		return nil, err
	}
	if err := neighbours.Add(ctx, file, info.Size()); err != nil {
		return nil, err
	}
	stored, err := task.Upload(ctx, name, io.NewSectionReader(file, 0, info.Size()), info.Size())
	if err != nil {
		return nil, err
	}
	if stored.GetChecksum() != described.GetChecksum() {
		return nil, errors.New("it changed while it was being read; wait until its writer has finished")
	}
	spec.FormatOptions, described.Path = options, stored.Path
	return described, nil
}

// withStoredColumns returns a copy of a table's spec. If the table has files and declares no columns, as after an
// unchecked import, it takes them from the files. The first put's columns would otherwise stand for all of them.
func withStoredColumns(ctx context.Context, conn *connection, store worker.Store, spec *tampv1.TableSpec) (*tampv1.TableSpec, error) {
	if spec.Format != parquet.Name {
		return proto.CloneOf(spec), nil
	}
	return parquet.WithStoredColumns(ctx, store, spec, func() (*tampv1.Listing, error) {
		ctx, cancel := conn.bound(ctx)
		defer cancel()
		return conn.List(ctx, &tampv1.ListFilesRequest{Table: spec.Name, Unfinished: true})
	})
}
