package parquet

import (
	"context"
	"io"
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// CheckDecimals refuses a file with a decimal of more digits than its type allows, since filters can miss that row.
// [Inspect] does not read those columns.
func CheckDecimals(ctx context.Context, table *tampv1.TableSpec, file io.ReaderAt, size int64) error {
	in, err := openInput(file, size, nil)
	if err == nil {
		in.leaves = slices.DeleteFunc(slices.Clone(in.leaves), (*node).isText)
		err = (&pass{ctx: ctx}).checkValues(in)
	}
	if err != nil {
		return refusal(table, err)
	}
	return nil
}
