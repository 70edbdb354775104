package parquet

import (
	"context"
	"fmt"
	"io"

	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// CheckPublished returns a [worker.ErrUnfit] if Iceberg's engines would read a file of a published table otherwise than Tamp does.
func CheckPublished(ctx context.Context, table *tampv1.TableSpec, file io.ReaderAt, size int64) error {
	c, err := newCodec(table)
	if err != nil {
		return err
	}
	_, own, err := openNew(ctx, file, size)
	if err != nil {
		return err
	}
	return checkPublished(table, c.table, own)
}

func checkPublished(spec *tampv1.TableSpec, table, file *columns.Schema) error {
	if spec.GetIceberg() == nil {
		return nil
	}
	if err := table.IcebergReads(file); err != nil {
		return unfitError{fmt.Errorf("the table is published, and unless the file is converted, %w", err)}
	}
	return nil
}
