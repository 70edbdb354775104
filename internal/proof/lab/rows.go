package lab

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// Each of a run's rows has one of this many keys, so some rows of a cell overwrite others.
	keyChoices     = 16
	tombstoneEvery = 20
	valueBytes     = 32
	// A key is this, its window and its number, which come to keyBytes.
	keyPrefix = "metrics/http_request_seconds/p99"
)

// rowsOf returns one run of a cell, which depends only on the seed.
func (b *bench) rowsOf(t *table, window int64, run int) []format.Row {
	rows := make([]format.Row, b.rows)
	for i := range rows {
		hash := mix(b.seed, uint64(t.index), uint64(window), uint64(run), uint64(i))
		row := append(make([]byte, 0, keyBytes+valueBytes), keyPrefix...)
		row = binary.BigEndian.AppendUint64(row, uint64(window))
		row = binary.BigEndian.AppendUint64(row, uint64(i)*keyChoices+hash%keyChoices)
		deleted := mix(hash)%tombstoneEvery == 0
		for !deleted && len(row) < cap(row) {
			hash = mix(hash)
			row = binary.BigEndian.AppendUint64(row, hash)
		}
		rows[i] = format.Row{Key: row[:keyBytes], Value: row[keyBytes:], Deleted: deleted}
	}
	return rows
}

// survivors returns, in key order, what a scan of a cell must give after so many runs. It shares no code with the merge.
func (b *bench) survivors(t *table, window int64, runs int) []format.Row {
	newest := map[string]format.Row{}
	for run := range runs {
		for _, row := range b.rowsOf(t, window, run) {
			newest[string(row.Key)] = row
			if row.Deleted {
				delete(newest, string(row.Key))
			}
		}
	}
	return slices.SortedFunc(maps.Values(newest), func(a, b format.Row) int { return bytes.Compare(a.Key, b.Key) })
}

// checkRows scans every cell, and returns how many rows it found.
func (f *burstRun) checkRows(ctx context.Context) (uint64, error) {
	var found atomic.Uint64
	err := parallel(ctx, storeWidth, len(f.uploads), func(ctx context.Context, i int) error {
		t, window := f.uploads[i].table, f.uploads[i].window
		listing, err := f.cluster.client(i).List(ctx, &tampv1.ListFilesRequest{Table: t.name, Partition: new(partition), MinWindow: &window, MaxWindow: &window})
		if err != nil {
			return fmt.Errorf("list %s: %w", t.name, err)
		}
		want := f.survivors(t, window, f.uploads[i].written)
		found.Add(uint64(len(want)))
		err = format.Scan(ctx, f.store, sstables(f.name), listing.GetTable().GetSpec(), listing.GetRuns(), func(_ *tampv1.Run, row *format.Row) error {
			if len(want) == 0 || !bytes.Equal(row.Key, want[0].Key) || !bytes.Equal(row.Value, want[0].Value) {
				return fmt.Errorf("found key %x with value %x, where the next row should be %x", row.Key, row.Value, keyAndValue(want))
			}
			want = want[1:]
			return nil
		})
		if err == nil && len(want) > 0 {
			err = fmt.Errorf("%d rows are missing, from %x on", len(want), keyAndValue(want))
		}
		if err != nil {
			return fmt.Errorf("scan window %d of %s: %w", window, t.name, err)
		}
		return nil
	})
	return found.Load(), err
}

// keyAndValue shows the first of some rows, if there is one.
func keyAndValue(rows []format.Row) [][]byte {
	if len(rows) == 0 {
		return nil
	}
	return [][]byte{rows[0].Key, rows[0].Value}
}
