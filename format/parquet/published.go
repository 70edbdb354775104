package parquet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// CheckPublished returns a [worker.ErrUnfit] if Iceberg's engines would read a file of a published table otherwise than Tamp does.
func CheckPublished(ctx context.Context, table *tampv1.TableSpec, file io.ReaderAt, size int64) error {
	c, err := newCodec(table)
	if err != nil {
		return err
	}
	in, own, err := openNew(ctx, file, size)
	if err != nil {
		return err
	}
	return cmp.Or(checkPublished(table, c.table, own, in), in.checkStatistics())
}

func checkPublished(spec *tampv1.TableSpec, table, file *columns.Schema, in *input) error {
	if spec.GetIceberg() == nil {
		return nil
	}
	err := cmp.Or(table.IcebergReads(file), in.checkPortable())
	if misread := file.MisreadAsRequired(); err == nil && misread != nil {
		err = fmt.Errorf("the field %q may not be null in a struct that may, which some Iceberg engines filter wrongly", misread[0].Name)
	}
	if err != nil {
		return unfitError{fmt.Errorf("the table is published, and unless the file is converted, %w", err)}
	}
	return nil
}

func (in *input) checkPortable() error {
	for group := range in.groups {
		for _, leaf := range in.leaves {
			if err := column.CheckPortable(in.chunk(group, leaf)); err != nil {
				return fmt.Errorf("column %q has %w, which some Iceberg engines misread or cannot read", leaf.path, err)
			}
		}
	}
	return nil
}

// AdmitByID is [Writer.Admit] for a file of an Iceberg engine's, which must need no change of the table. A writer goes by
// names and the engine by field ids, so the two must agree.
func (w *Writer) AdmitByID(ctx context.Context, file io.ReaderAt, size int64) error {
	_, own, err := openNew(ctx, file, size)
	if err == nil {
		err = w.table.CheckIDsOf(own)
	}
	if err == nil {
		if own, err = w.table.Admit(own, columns.Converted); err == nil && own != w.table {
			err = errors.New("it has a wider type than the table, or a field that may be null where the table's may not")
		}
	}
	return w.refusal(err)
}
