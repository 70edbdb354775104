package sstable

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/quarrystone/tamp/format"
)

// A pebbleReader reads rows with Pebble's own iterator.
type pebbleReader struct {
	table   *sstable.Reader
	rows    sstable.Iterator
	keys    format.KeyRange
	started bool
}

func newPebbleReader(t *table, keys format.KeyRange) (format.Reader, error) {
	source := &readable{table: t}
	source.handle = objstorage.MakeNoopReadHandle(source)
	// The file has no merge operands, so its operator is only ever named.
	reader, err := sstable.NewReader(context.Background(), source, sstable.ReaderOptions{Mergers: sstable.Mergers{t.merger: nil}})
	if err != nil {
		return nil, err
	}
	rows, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return &pebbleReader{table: reader, rows: rows, keys: keys}, nil
}

func (r *pebbleReader) Next(row *format.Row) (err error) {
	step := sstable.Iterator.Next
	if !r.started {
		step = seek(sstable.Iterator.SeekGE, r.keys.Min)
	}
	kv := step(r.rows)
	if err := r.rows.Error(); kv == nil && err != nil {
		return fmt.Errorf("reading a block: %w", err)
	}
	if kv == nil || r.keys.Max != nil && bytes.Compare(kv.K.UserKey, r.keys.Max) > 0 {
		return io.EOF
	}
	*row = format.Row{Key: kv.K.UserKey, Older: true}
	r.started = true
	if row.Deleted, err = isTombstone(uint8(kv.Kind())); err == nil && !row.Deleted {
		row.Value, _, err = kv.Value(nil)
	}
	return err
}

// isTombstone tells deletions from values. A single delete promises that its key was set at most once, and
// with that promise kept it means what a delete does.
func isTombstone(kind uint8) (bool, error) {
	switch kind {
	case uint8(sstable.InternalKeyKindSet), uint8(sstable.InternalKeyKindSetWithDelete):
		return false, nil
	case uint8(sstable.InternalKeyKindDelete), uint8(sstable.InternalKeyKindDeleteSized), uint8(sstable.InternalKeyKindSingleDelete):
		return true, nil
	}
	return false, unsupported("it has an entry of kind %d, which is neither a value nor a deletion", kind)
}

// seek binds a key to SeekGE. It is generic only because Pebble does not export the types of that method.
func seek[Flags ~uint8, Row any](seekGE func(sstable.Iterator, []byte, Flags) Row, key []byte) func(sstable.Iterator) Row {
	return func(rows sstable.Iterator) Row { return seekGE(rows, key, 0) }
}

func (r *pebbleReader) Close() error { return errors.Join(r.rows.Close(), r.table.Close()) }

type readable struct {
	table  *table
	handle objstorage.NoopReadHandle
}

func (r *readable) ReadAt(_ context.Context, p []byte, offset int64) error {
	// Pebble has taken this buffer already, but has not touched it.
	if err := r.table.hold(len(p)); err != nil {
		return err
	}
	if err := r.table.readAt(p, offset); err != nil {
		return err
	}
	// Each read but the footer's is of one block, and Pebble takes another buffer to decompress that.
	if offset+int64(len(p)) == r.table.size {
		return nil
	}
	at := block.Handle{Offset: uint64(offset), Length: uint64(len(p) - block.TrailerLen)}
	switch method := block.CompressionIndicator(p[at.Length]); method {
	case block.SnappyCompressionIndicator, block.ZstdCompressionIndicator, block.MinLZCompressionIndicator:
		// Damage is left for Pebble to report.
		n, err := block.DecompressedLen(method, p[:at.Length])
		if err == nil && len(p)+n > maxPooledBytes && block.ValidateChecksum(r.table.checksum, p, at) == nil {
			return r.table.hold(len(p) + n)
		}
	default:
	}
	return nil
}

func (r *readable) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle { return &r.handle }
func (r *readable) Size() int64                                                   { return r.table.size }
func (r *readable) Close() error                                                  { return nil }
