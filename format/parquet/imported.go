package parquet

import (
	"context"
	"io"
	"slices"

	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// InspectColumns is [Inspect] for a file whose rows and keys are known. It does not check their order.
func InspectColumns(table *tampv1.TableSpec, file io.ReaderAt, size int64) (wider *tampv1.TableSpec, err error) {
	_, wider, err = examine(table, file, size, func(*codec, *input) (*tampv1.File, error) { return &tampv1.File{}, nil })
	return wider, err
}

// DroppedColumns returns those of a file's columns that the table has dropped. Readers hide their values, and a merge leaves them out.
func DroppedColumns(ctx context.Context, table *tampv1.TableSpec, file io.ReaderAt, size int64) ([]string, error) {
	c, err := newCodec(table)
	if err != nil || len(c.table.Dropped) == 0 {
		return nil, err
	}
	_, own, err := openNew(ctx, file, size)
	if err != nil {
		return nil, refusal(table, err)
	}
	return slices.DeleteFunc(slices.Clone(c.table.Dropped), func(name string) bool { return own.Column(name) == nil }), nil
}

// WithUndeclaredMarks is for a file that a table has stored. The first release declared no marks, such as ordered categories,
// so the file may fit only as a merge takes it. It then returns a spec that has them, which is not to be declared. Otherwise it returns table.
func WithUndeclaredMarks(ctx context.Context, table *tampv1.TableSpec, file io.ReaderAt, size int64) *tampv1.TableSpec {
	c, err := newCodec(table)
	if err != nil || !slices.ContainsFunc(c.table.Columns, func(f *columns.Field) bool { return f.Open }) {
		return table
	}
	_, own, err := openNew(ctx, file, size)
	if err != nil {
		return table
	}
	if _, err := c.table.Admit(own, columns.Stored); err == nil {
		return table
	}
	merged, err := c.table.Admit(own, columns.Merged)
	if err != nil || !slices.EqualFunc(merged.Columns, c.table.Columns, func(a, b *columns.Field) bool { return a.Text() == b.Text() }) {
		return table
	}
	return specWith(table, merged)
}
