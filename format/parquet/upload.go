package parquet

import (
	"context"
	"io"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// Upload checks a file with [Describe], declares any columns that it adds to the table, and stores
// it under the ingest's lease. The caller commits the file that it returns. The name must be new
// within the lease.
func Upload(ctx context.Context, c *client.Client, store worker.Store, ingest *client.Ingest, name string, file io.ReaderAt, size int64) (*tampv1.File, error) {
	described, err := declare(ctx, c, ingest.Table, file, size)
	if err != nil {
		return nil, err
	}
	stored, err := worker.NewTask(ingest.Lease.Lease, store, ingest).Upload(ctx, name, io.NewSectionReader(file, 0, size), size)
	if err != nil {
		return nil, err
	}
	described.Path = stored.Path
	return described, nil
}

func declare(ctx context.Context, c *client.Client, spec *tampv1.TableSpec, file io.ReaderAt, size int64) (*tampv1.File, error) {
	// Columns are only ever added, so a file that fits the lease's spec fits every later one.
	described, options, err := Describe(spec, file, size)
	for err == nil && options != spec.GetFormatOptions() {
		var table *tampv1.Table
		if table, err = c.GetTable(ctx, spec.GetName()); err != nil {
			break
		}
		if table.GetSpec().GetFormatOptions() != spec.GetFormatOptions() {
			spec = table.GetSpec()
			described, options, err = Describe(spec, file, size)
			continue
		}
		_, err = c.AlterTable(ctx, &tampv1.AlterTableRequest{Table: spec.GetName(), Id: table.GetId(), Revision: table.GetRevision(), FormatOptions: options})
		if !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
			break
		}
		err = nil
	}
	return described, err
}
