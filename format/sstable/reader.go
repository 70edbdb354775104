package sstable

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/quarrystone/tamp/format"
)

const (
	// A stored key ends with eight bytes, of which the first is its kind and the rest its sequence number.
	trailerBytes = 8
	// obsoleteBit marks the kind of a version that a newer one hides.
	obsoleteBit = 1 << 6
	kindSet     = 1
	kindDelete  = 0
	// Since this version, a SET's value begins with a byte that says where the value is.
	versionValuePrefix = 3
	valueElsewhere     = 0xc0
	versionColumns     = 5
)

// newReader reads blocks of rows itself, at half the cost of Pebble's iterator, which can also go backwards and seek.
// Pebble reads its other layouts.
func newReader(t *table, keys format.KeyRange) (format.Reader, error) {
	if !t.hasPlainRows() {
		return newPebbleReader(t, keys)
	}
	return newRowReader(t, keys)
}

func (t *table) hasPlainRows() bool { return t.version < versionColumns && !t.hasValueBlocks }

func newRowReader(t *table, keys format.KeyRange) (*rowReader, error) {
	r := &rowReader{table: t, buffer: readBuffers.Get().(*blockBuffer)}
	var err error
	if r.blocks, err = r.indexed(t.index, keys); err != nil || !t.hasTwoLevels {
		return r, err
	}
	partitions := r.blocks
	r.blocks = nil
	for _, partition := range partitions {
		blocks, err := r.indexed(partition, keys)
		if err != nil {
			return nil, err
		}
		r.blocks = append(r.blocks, blocks...)
	}
	return r, nil
}

var readBuffers = sync.Pool{New: func() any { return new(blockBuffer) }}

type rowReader struct {
	table  *table
	buffer *blockBuffer
	// blocks are those not yet read.
	blocks  []block.Handle
	entries blockEntries
}

// indexed returns the blocks of an index that may hold keys of the range. An entry's key is at or after every key
// of its block, and at or before every key of the next.
func (r *rowReader) indexed(index block.Handle, keys format.KeyRange) (blocks []block.Handle, err error) {
	data, err := r.table.readBlock(index, r.buffer)
	if err != nil {
		return nil, err
	}
	var entries blockEntries
	if err := entries.reset(data); err != nil {
		return nil, err
	}
	for entries.more() {
		if err := entries.next(); err != nil {
			return nil, err
		}
		handle, n := block.DecodeHandle(entries.value)
		if n == 0 || len(entries.key) < trailerBytes {
			return nil, errMalformedBlock
		}
		last := entries.key[:len(entries.key)-trailerBytes]
		if bytes.Compare(last, keys.Min) >= 0 {
			blocks = append(blocks, handle)
		}
		if keys.Max != nil && bytes.Compare(last, keys.Max) > 0 {
			break
		}
	}
	return blocks, nil
}

func (r *rowReader) Next(row *format.Row) error {
	for !r.entries.more() {
		if err := r.nextBlock(); err != nil {
			return err
		}
	}
	if err := r.entries.next(); err != nil {
		return err
	}
	key, value := r.entries.key, r.entries.value
	end := len(key) - trailerBytes
	if end < 0 {
		return errMalformedBlock
	}
	kind, deleted := key[end]&^obsoleteBit, false
	if kind != kindSet {
		var err error
		if deleted, err = isTombstone(kind); err != nil {
			return err
		}
		if deleted {
			value = nil
		}
	} else if r.table.version >= versionValuePrefix {
		if len(value) == 0 || value[0]&valueElsewhere != 0 {
			return errors.New("a value is not in its place, though the file has no blocks of values")
		}
		value = value[1:]
	}
	// An sstable keeps a key's versions newest first.
	row.Key, row.Value, row.Deleted, row.Older, row.Origin = key[:end], value, deleted, true, nil
	return nil
}

func (r *rowReader) nextBlock() error {
	if len(r.blocks) == 0 {
		return io.EOF
	}
	data, err := r.table.readBlock(r.blocks[0], r.buffer)
	if err != nil {
		return err
	}
	r.blocks = r.blocks[1:]
	return r.entries.reset(data)
}

func (r *rowReader) Close() error {
	if r.buffer != nil && cap(r.buffer.stored)+cap(r.buffer.plain) <= maxPooledBytes {
		readBuffers.Put(r.buffer)
	}
	*r = rowReader{}
	return nil
}
