package cli

import (
	"cmp"
	"context"

	"github.com/quarrystone/tamp/format/parquet"
)

// encodeKeys replaces the key flags by the keys that the table stores. Those of a Parquet table are not text, and
// the flags name values of its first sort column.
func (f *filterFlags) encodeKeys(ctx context.Context, conn *connection, name string) error {
	least, most := cmp.Or(f.Key, f.MinKey), cmp.Or(f.Key, f.MaxKey)
	if least == "" && most == "" {
		return nil
	}
	ctx, cancel := conn.bound(ctx)
	defer cancel()
	table, err := conn.GetTable(ctx, name)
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
