package cli

import (
	"cmp"
	"fmt"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type filterFlags struct {
	cellFlags
	Backup string `placeholder:"ID" xor:"past" commandLineOnly:"" help:"The table as this backup has it: an id, or \"latest\"."`
	At     string `placeholder:"TIME" xor:"past" commandLineOnly:"" help:"The table as it was at this time, within the delete delay, such as 2026-01-02T15:04:05Z."`
	Key    string `placeholder:"KEY" anyBytes:"" xor:"min-key,max-key" commandLineOnly:"" help:"Only this key. In a Parquet table, a key is a value of the first sort column."`
	MinKey string `placeholder:"KEY" anyBytes:"" xor:"min-key" commandLineOnly:"" help:"Only this key and later ones, in byte order."`
	MaxKey string `placeholder:"KEY" anyBytes:"" xor:"max-key" commandLineOnly:"" help:"Only this key and earlier ones."`
	Where  string `placeholder:"FILTER" commandLineOnly:"" help:"In Parquet: only the rows that meet this, such as \"host = 'a' AND time >= '2026-01-31'\", or the files that may have one."`
}

func (f filterFlags) request(table string) *tampv1.ListFilesRequest {
	bound := func(key string) []byte {
		key = cmp.Or(f.Key, key)
		if key == "" {
			return nil
		}
		return []byte(key)
	}
	cells := f.cells()
	return &tampv1.ListFilesRequest{
		Table:     table,
		Backup:    f.Backup,
		At:        f.At,
		Where:     f.Where,
		Partition: cells.Partition,
		MinWindow: cells.MinWindow,
		MaxWindow: cells.MaxWindow,
		MinKey:    bound(f.MinKey),
		MaxKey:    bound(f.MaxKey),
	}
}

type cellFlags struct {
	Partition   *string `placeholder:"LABEL" xor:"partition" commandLineOnly:"" help:"Only this partition."`
	NoPartition bool    `xor:"partition" commandLineOnly:"" help:"Only rows that have no partition."`
	Window      *int64  `placeholder:"N" xor:"min-window,max-window" commandLineOnly:"" help:"Only this window."`
	MinWindow   *int64  `placeholder:"N" xor:"min-window" commandLineOnly:"" help:"Only this window and later ones."`
	MaxWindow   *int64  `placeholder:"N" xor:"max-window" commandLineOnly:"" help:"Only this window and earlier ones."`
}

// partitionOf joins --partition and --no-partition. It is nil if neither is given.
func partitionOf(label *string, none bool) *string {
	if none {
		return new("")
	}
	return label
}

func (f cellFlags) cells() *tampv1.Cells {
	return &tampv1.Cells{Partition: partitionOf(f.Partition, f.NoPartition), MinWindow: cmp.Or(f.Window, f.MinWindow), MaxWindow: cmp.Or(f.Window, f.MaxWindow)}
}

// tellDoubt passes on what a listing says of a window that it may have left out wrongly.
func (out *console) tellDoubt(doubt string) {
	if doubt != "" {
		fmt.Fprintln(out.stderr, "tamp: warning:", doubt)
	}
}
