package sstable

import (
	"bytes"
	"io"

	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/quarrystone/tamp/format"
)

// anyMerger is the name by which a file says that it needs no merge operator, so that any engine opens it.
const anyMerger = "nullptr"

func newWriter(file io.Writer, c *codec) *writer {
	method, bloomBits := c.inputs.forOutput()
	options := sstable.WriterOptions{
		TableFormat: sstable.TableFormatPebblev2,
		BlockSize:   32 << 10,
		MergerName:  anyMerger,
		Compression: map[compression]*sstable.CompressionProfile{
			noCompression: sstable.NoCompression, snappyCompression: sstable.SnappyCompression, zstdCompression: sstable.ZstdCompression,
		}[method],
		DisableValueBlocks: true, // Pebble would hold them in memory until the file ends.
	}
	if bloomBits > 0 {
		options.FilterPolicy = bloom.FilterPolicy(bloomBits)
	}
	return &writer{appendOnly: c.appendOnly, table: sstable.NewRawWriter(writable{file}, options)}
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
