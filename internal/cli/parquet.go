package cli

import (
	"context"
	"errors"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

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
