package parquet

import (
	"context"
	"io"
	"slices"
	"strings"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/internal/merging"
	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// InspectColumns is [Inspect] for a file whose rows and keys are known. It does not check their order.
func InspectColumns(table *tampv1.TableSpec, file io.ReaderAt, size int64) (wider *tampv1.TableSpec, err error) {
	_, wider, err = examine(table, file, size, func(*codec, *input) (*tampv1.File, error) { return &tampv1.File{}, nil })
	return wider, err
}

// SameRows reads two sorted files, and reports whether they have the same values in the same columns.
func SameRows(ctx context.Context, table *tampv1.TableSpec, a, b *io.SectionReader) (bool, error) {
	c, err := newCodec(table)
	if err != nil {
		return false, err
	}
	var sums [2]merging.Sum
	for i, file := range []*io.SectionReader{a, b} {
		in, _, err := openNew(ctx, file, file.Size())
		if err == nil {
			in, err = c.readAlone(ctx, in, in.schema, nil, merging.Slice{})
		}
		if err != nil {
			return false, err
		}
		sums[i] = merging.Sum{Rows: in.found.GetRows(), Digest: in.found.GetColumnDigest()}
	}
	return sums[0] == sums[1], nil
}

// IsIcebergs reports whether Iceberg's Java library wrote a file. pyarrow keeps that library's entry when it copies the rows.
func IsIcebergs(file io.ReaderAt, size int64) (is bool) {
	defer survive(new(error))
	metadata, err := readFooter(file, size)
	return err == nil && strings.HasPrefix(metadata.CreatedBy, "parquet-mr") &&
		slices.ContainsFunc(metadata.KeyValues, func(entry footer.KeyValue) bool { return entry.Key == "iceberg.schema" })
}

// HasFieldIDs reports whether every column of a file has a field id, as in each file of an Iceberg table.
func HasFieldIDs(file io.ReaderAt, size int64) bool {
	in, err := openInput(file, size, nil)
	return err == nil && !slices.ContainsFunc(in.root.children, func(top *node) bool { return !top.FieldID.Valid || top.FieldID.V < 0 })
}

// IsTamps reports whether any release of this package wrote a file.
func IsTamps(file io.ReaderAt, size int64) (is bool) {
	defer survive(new(error))
	metadata, err := readFooter(file, size)
	return err == nil && strings.HasPrefix(metadata.CreatedBy, "tamp version ")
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
