package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// uploadParquet stores each file as it is, as one run.
func (c *putCmd) uploadParquet(ctx context.Context, conn *connection, store worker.Store, ingest *client.Ingest) ([]*tampv1.Run, error) {
	if len(c.Files) == 0 || slices.Contains(c.Files, "-") || c.Key != "" || c.Delete || c.HeadingLine != 0 {
		return nil, usagef("table %q takes only Parquet files, by name, and without --key, --delete or --heading-line", c.Table)
	}
	var runs []*tampv1.Run
	for i, name := range c.Files {
		file, err := uploadParquetFile(ctx, conn, store, ingest, name, fmt.Sprintf("%d.parquet", i))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		runs = append(runs, &tampv1.Run{Partition: *cmp.Or(c.Partition, new("")), Window: *cmp.Or(c.Window, new(int64)), Files: []*tampv1.File{file}})
	}
	return runs, nil
}

func uploadParquetFile(ctx context.Context, conn *connection, store worker.Store, ingest *client.Ingest, path, name string) (*tampv1.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return parquet.Upload(ctx, conn.Client, store, ingest, name, file, info.Size())
}

// scanParquet prints JSON with or without --json, since columns may be nested.
func (c *scanCmd) scanParquet(ctx context.Context, out *console, store worker.Store, snapshot *client.Snapshot) error {
	w := &unfinishedLines{out: out.stdout}
	var rows uint64
	request := c.request(c.Table)
	keys := format.KeyRange{Min: request.MinKey, Max: request.MaxKey}
	err := parquet.ScanRange(ctx, store, snapshot.Table.Spec, snapshot.Runs, keys, func(_ *tampv1.Run, columns map[string]any) error {
		return c.count(&rows, printJSON(w, columns))
	})
	err = c.scanError(out, snapshot, rows, err)
	return errors.Join(err, w.end(err != nil))
}
