// Package sstable is the format of Pebble's sorted tables, with keys in byte order.
//
// A value is a SET and a tombstone a DEL. Sequence numbers mean nothing between files, since a
// run's position says which is newer. They are zero, except in an append-only table, where they
// count down among rows with the same key, as Pebble's order requires.
package sstable

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Name is the TableSpec.format of tables of sstables.
const Name = "sstable"

// Format reads and writes sstables. It has no options.
var Format format.Format = codec{}

type codec struct{ appendOnly bool }

func (codec) Name() string      { return Name }
func (codec) Extension() string { return ".sst" }

func (codec) Codec(table *tampv1.TableSpec) (format.Codec, error) {
	return codec{appendOnly: table.GetMergeRule() == tampv1.MergeRule_MERGE_RULE_APPEND_ONLY}, nil
}

func (codec) NewReader(file io.ReaderAt, size int64) (format.Reader, error) {
	source := &readable{file: file, size: size}
	source.handle = objstorage.MakeNoopReadHandle(source)
	table, err := sstable.NewReader(context.Background(), source, sstable.ReaderOptions{})
	if err != nil {
		return nil, err
	}
	// Skipping these would bring deleted rows back, or lose values.
	if table.Attributes.Intersects(sstable.AttributeRangeDels | sstable.AttributeRangeKeySets |
		sstable.AttributeRangeKeyUnsets | sstable.AttributeRangeKeyDels | sstable.AttributeBlobValues) {
		return nil, errors.Join(errors.New("it has range deletions, range keys or blob values, which this format cannot merge"), table.Close())
	}
	rows, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, errors.Join(err, table.Close())
	}
	return &reader{table: table, rows: rows}, nil
}

type reader struct {
	table   *sstable.Reader
	rows    sstable.Iterator
	started bool
}

func (r *reader) Next(row *format.Row) (err error) {
	step := sstable.Iterator.Next
	if !r.started {
		step, r.started = sstable.Iterator.First, true
	}
	kv := step(r.rows)
	if kv == nil {
		if err := r.rows.Error(); err != nil {
			return fmt.Errorf("reading a block: %w", err)
		}
		return io.EOF
	}
	*row = format.Row{Key: kv.K.UserKey}
	switch kind := kv.Kind(); kind {
	case sstable.InternalKeyKindSet, sstable.InternalKeyKindSetWithDelete:
		row.Value, _, err = kv.Value(nil)
	case sstable.InternalKeyKindDelete, sstable.InternalKeyKindDeleteSized:
		row.Deleted = true
	default:
		err = fmt.Errorf("it has a %s entry, which this format cannot merge", kind)
	}
	return err
}

func (r *reader) Close() error { return errors.Join(r.rows.Close(), r.table.Close()) }

type readable struct {
	file   io.ReaderAt
	size   int64
	handle objstorage.NoopReadHandle
}

func (r *readable) ReadAt(_ context.Context, p []byte, offset int64) error {
	if n, err := r.file.ReadAt(p, offset); n < len(p) {
		return fmt.Errorf("reading %d bytes at %d: %w", len(p), offset, err)
	}
	return nil
}

func (r *readable) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle { return &r.handle }
func (r *readable) Size() int64                                                   { return r.size }
func (r *readable) Close() error                                                  { return nil }

func (c codec) NewWriter(file io.Writer) (format.Writer, error) {
	return &writer{appendOnly: c.appendOnly, table: sstable.NewRawWriter(writable{file}, sstable.WriterOptions{
		TableFormat:        sstable.TableFormatPebblev4,
		BlockSize:          32 << 10,
		Compression:        sstable.SnappyCompression,
		DisableValueBlocks: true, // Pebble would hold them in memory until the file ends.
	})}, nil
}

type writer struct {
	table      sstable.RawWriter
	appendOnly bool
	// last is the previous row's key, in an append-only table.
	last sstable.InternalKey
}

// firstOfKey is the sequence number that an append-only table's first row for a key gets.
const firstOfKey = 1 << 40

func (w *writer) Add(row *format.Row) error {
	key := sstable.InternalKey{UserKey: row.Key}
	if w.appendOnly {
		if w.last.SeqNum() != 0 && bytes.Equal(w.last.UserKey, row.Key) {
			w.last.SetSeqNum(w.last.SeqNum() - 1)
		} else {
			w.last.UserKey = append(w.last.UserKey[:0], row.Key...)
			w.last.SetSeqNum(firstOfKey)
		}
		key.SetSeqNum(w.last.SeqNum())
	}
	if row.Deleted {
		key.SetKind(sstable.InternalKeyKindDelete)
		return w.table.Add(key, nil, false)
	}
	key.SetKind(sstable.InternalKeyKindSet)
	return w.table.Add(key, row.Value, false)
}

func (w *writer) Size() uint64 { return w.table.EstimatedSize() }
func (w *writer) Close() error { return w.table.Close() }

type writable struct{ file io.Writer }

func (w writable) Write(p []byte) error {
	_, err := w.file.Write(p)
	return err
}

func (writable) Finish() error { return nil }
func (writable) Abort()        {}
