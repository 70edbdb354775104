package cli

import (
	"cmp"
	"context"
	"math"

	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// encodeKeys replaces the key flags by the keys that the table stores. Those of a Parquet table are not text, and
// the flags name values of its first sort column.
func (f *filterFlags) encodeKeys(ctx context.Context, conn *connection, name string) error {
	least, most := cmp.Or(f.Key, f.MinKey), cmp.Or(f.Key, f.MaxKey)
	if least == "" && most == "" {
		return nil
	}
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	// A past state may have a table that is gone, so the spec comes from a listing, of next to no cells.
	listing, err := conn.List(ctx, &tampv1.ListFilesRequest{Table: name, Backup: f.Backup, At: f.At, MinWindow: new(int64(math.MaxInt64))})
	table := listing.GetTable()
	if err != nil || table.GetSpec().GetFormat() != parquet.Name {
		return err
	}
	keys, err := parquet.KeyRange(table.GetSpec(), least, most)
	if err != nil {
		return usageError{err}
	}
	f.Key, f.MinKey, f.MaxKey = "", string(keys.Min), string(keys.Max)
	return nil
}
