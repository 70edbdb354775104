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
	r := &rowReader{table: t}
	if err := t.visitBlocks(keys, func(_ []byte, at block.Handle) { r.blocks = append(r.blocks, at) }); err != nil {
		return nil, err
	}
	r.buffer = readBuffers.Get().(*blockBuffer)
	return r, nil
}

var readBuffers = sync.Pool{New: func() any { return new(blockBuffer) }}

func (b *blockBuffer) release() {
	if b != nil && cap(b.stored)+cap(b.plain) <= maxPooledBytes {
		readBuffers.Put(b)
	}
}

type rowReader struct {
	table  *table
	buffer *blockBuffer
	// blocks are those not yet begun. isLoaded is set if the buffer has the first.
	blocks   []block.Handle
	isLoaded bool
	entries  blockEntries
	// filter is set if the file has one, and is a merge's input.
	filter *inputFilter
	// origin is the same, or else a nil interface.
	origin any
}

// visitBlocks visits the data blocks that may hold keys of a range, each with its key in the index.
func (t *table) visitBlocks(keys format.KeyRange, visit func(last []byte, at block.Handle)) error {
	if !t.hasTwoLevels {
		return t.visitIndex(t.index, keys, visit)
	}
	var partitions []block.Handle
	err := t.visitIndex(t.index, keys, func(_ []byte, at block.Handle) { partitions = append(partitions, at) })
	for i := 0; i < len(partitions) && err == nil; i++ {
		err = t.visitIndex(partitions[i], keys, visit)
	}
	return err
}

func (t *table) visitIndex(index block.Handle, keys format.KeyRange, visit func(last []byte, at block.Handle)) error {
	buffer := readBuffers.Get().(*blockBuffer)
	defer buffer.release()
	data, err := t.readBlock(index, buffer)
	if err != nil {
		return err
	}
	var entries blockEntries
	if err := entries.reset(data); err != nil {
		return err
	}
	for handle := (block.Handle{}); entries.more(); {
		var last []byte
		if last, handle, err = t.nextHandle(&entries, handle); err != nil {
			return err
		}
		if bytes.Compare(last, keys.Min) >= 0 {
			visit(last, handle)
		}
		if keys.Max != nil && bytes.Compare(last, keys.Max) > 0 {
			break
		}
	}
	return nil
}

func (r *rowReader) Next(row *format.Row) error {
	if err := r.fill(); err != nil {
		return err
	}
	if err := r.entries.next(); err != nil {
		return err
	}
	return r.setRow(row, r.entries.key, r.entries.value)
}

// NextRows implements [format.BatchReader]. Each key is followed by its trailer, which is the spare capacity that it needs.
func (r *rowReader) NextRows(into *format.Batch) error {
	if err := r.fill(); err != nil {
		return err
	}
	rows, free, last, n := into.Rows[:cap(into.Rows)], into.Bytes, r.entries.key, 0
	for ; n < len(rows) && r.entries.more(); n++ {
		if n > 0 && r.table.version < versionValuePrefix {
			added, used := r.nextSmallRows(rows[n:], into.Bytes, len(into.Bytes)-len(free), len(last))
			if added > 0 {
				n, free = n+added, free[used:]
				last = rows[n-1].Key[:len(rows[n-1].Key)+trailerBytes]
			}
			if n == len(rows) || !r.entries.more() {
				break
			}
		}
		rest := r.entries.rest
		shared, own, err := r.entries.parse(len(last))
		if err != nil {
			return err
		}
		size := shared + len(own)
		if size > len(free) && n > 0 {
			r.entries.rest = rest
			break
		} else if size > len(free) {
			into.Bytes = make([]byte, size)
			free = into.Bytes
		}
		key := free[:size]
		copy(key, last[:shared])
		copy(key[shared:], own)
		if err := r.setRow(&rows[n].Row, key, r.entries.value); err != nil {
			return err
		}
		rows[n].Shared, last, free = shared, key, free[size:]
	}
	into.Rows, r.entries.key = rows[:n], append(r.entries.key[:0], last...)
	return nil
}

// Parts of a key of up to this size are copied whole, in a few instructions and with no call.
const smallPartBytes = 64

// nextSmallRows is NextRows for plain values with short keys, and stops at any other row. It builds the keys in memory from
// an offset on, at which the last one ends.
func (r *rowReader) nextSmallRows(rows []format.Entry, memory []byte, start, lastBytes int) (added, used int) {
	type part = [smallPartBytes]byte
	data, at, end := r.entries.rest, 0, start
	for ; added < len(rows) && at+3+smallPartBytes <= len(data) && end+2*smallPartBytes <= len(memory); added++ {
		entry := (*[3 + smallPartBytes]byte)(data[at:])
		shared, own, valueBytes := int(entry[0]), int(entry[1]), int(entry[2])
		valueAt := at + 3 + own
		if shared > min(lastBytes, smallPartBytes) || own > smallPartBytes || own < trailerBytes || entry[3+own-trailerBytes] != kindSet ||
			valueBytes >= 0x80 || valueAt+valueBytes > len(data) {
			break
		}
		key := (*[2 * smallPartBytes]byte)(memory[end:])
		copyPart((*part)(key[:]), (*part)(memory[end-lastBytes:]))
		if own <= 16 {
			*(*[16]byte)(key[shared:]) = [16]byte(entry[3:])
		} else {
			copyPart((*part)(key[shared:]), (*part)(entry[3:]))
		}
		row := &rows[added]
		row.Key, row.Value = key[:shared+own-trailerBytes], data[valueAt:valueAt+valueBytes]
		row.Deleted, row.Older, row.Origin, row.Shared = false, true, r.origin, shared
		at, end, lastBytes = valueAt+valueBytes, end+shared+own, shared+own
	}
	r.entries.rest = data[at:]
	return added, end - start
}

// copyPart may be given parts that overlap, if to is the later. Only the bytes before the overlap then arrive as they were.
func copyPart(to, from *[smallPartBytes]byte) {
	type quarter = [smallPartBytes / 4]byte
	*(*quarter)(to[:]) = quarter(from[:])
	*(*quarter)(to[16:]) = quarter(from[16:])
	*(*quarter)(to[32:]) = quarter(from[32:])
	*(*quarter)(to[48:]) = quarter(from[48:])
}

// fill reads on until the open block has a row left.
func (r *rowReader) fill() error {
	for !r.entries.more() {
		if err := r.nextBlock(); err != nil {
			return err
		}
	}
	return nil
}

// setRow takes a key with its trailer.
func (r *rowReader) setRow(row *format.Row, key, value []byte) error {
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
	row.Key, row.Value, row.Deleted, row.Older, row.Origin = key[:end], value, deleted, true, r.origin
	return nil
}

func (r *rowReader) nextBlock() error {
	if len(r.blocks) == 0 {
		return io.EOF
	}
	stored, err := r.nextStored()
	if err != nil {
		return err
	}
	data, err := r.table.decompress(stored, r.buffer)
	if err != nil {
		return err
	}
	r.SkipBlock()
	return r.entries.reset(data)
}

// nextStored reads the next block only once, since a merge's file cannot go back without another request.
func (r *rowReader) nextStored() ([]byte, error) {
	if !r.isLoaded {
		if _, err := r.table.readStored(r.blocks[0], r.buffer); err != nil {
			return nil, err
		}
		r.isLoaded = true
	}
	return r.buffer.stored, nil
}

func (r *rowReader) SkipBlock() { r.blocks, r.isLoaded = r.blocks[1:], false }

func (r *rowReader) Close() error {
	r.buffer.release()
	*r = rowReader{}
	return nil
}
