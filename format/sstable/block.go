package sstable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/klauspost/compress/s2"

	"github.com/quarrystone/tamp/format"
)

// Blocks are usually some kilobytes, but hold whole rows.
const (
	// maxBlockBytes is what the offsets within a block can reach.
	maxBlockBytes = 1<<31 - 1
	// These keep a small file from taking all of a worker's memory. Snappy cannot shrink a block by more than its factor,
	// and the other methods, which can, have a limit that a row of 256 MiB and its neighbours are within.
	maxSnappyFactor    = 32
	maxTightBlockBytes = 257 << 20
)

// maxPooledBytes is the largest buffer that is kept for another file.
const maxPooledBytes = 1 << 20

var errMalformedBlock = errors.New("a block's entries are malformed")

// A blockBuffer is the memory for reading one block at a time.
type blockBuffer struct{ stored, plain []byte }

func resized(buffer []byte, n int) []byte { return slices.Grow(buffer[:0], n)[:n] }

// hold asks a merge's budget for buffers that are larger than usual.
func (t *table) hold(bytes int) error {
	if budgeted, ok := t.file.(format.Budgeted); ok && t.kept+bytes > maxPooledBytes {
		return budgeted.Hold(int64(t.kept + bytes))
	}
	return nil
}

// keep counts memory that lasts as long as the reader.
func (t *table) keep(bytes int) error {
	t.kept += bytes
	return t.hold(0)
}

// readBlock returns a block's contents, checked and decompressed. They last until the buffer is used again.
func (t *table) readBlock(at block.Handle, buffer *blockBuffer) ([]byte, error) {
	stored, err := t.readStored(at, buffer)
	if err != nil {
		return nil, err
	}
	return t.decompress(stored, buffer)
}

// readStored returns a block with its trailer, whose checksum it has compared.
func (t *table) readStored(at block.Handle, buffer *blockBuffer) ([]byte, error) {
	if at.Length > maxBlockBytes || at.Offset > uint64(t.size) || at.Offset+at.Length+block.TrailerLen > uint64(t.size) {
		return nil, fmt.Errorf("it names a block of %d bytes at %d, which is too large or beyond its end", at.Length, at.Offset)
	}
	if err := t.hold(int(at.Length)); err != nil {
		return nil, err
	}
	buffer.stored = resized(buffer.stored, int(at.Length)+block.TrailerLen)
	if err := t.readAt(buffer.stored, int64(at.Offset)); err != nil {
		return nil, err
	}
	return buffer.stored, t.compareChecksum(buffer.stored, at)
}

func (t *table) decompress(withTrailer []byte, buffer *blockBuffer) ([]byte, error) {
	end := len(withTrailer) - block.TrailerLen
	stored, method := withTrailer[:end], block.CompressionIndicator(withTrailer[end])
	switch method {
	case block.NoCompressionIndicator:
		return stored, nil
	case block.Lz4CompressionIndicator, block.Lz4hcCompressionIndicator:
		return t.decompressLZ4(stored, buffer)
	case block.SnappyCompressionIndicator, block.ZstdCompressionIndicator, block.MinLZCompressionIndicator:
	default:
		return nil, unsupported("it uses compression method %d, and only Snappy, LZ4, zstd and MinLZ can be read", method)
	}
	n, err := block.DecompressedLen(method, stored)
	if err != nil {
		return nil, err
	}
	limit := maxTightBlockBytes
	if method == block.SnappyCompressionIndicator {
		limit = min(maxSnappyFactor*len(stored), maxBlockBytes)
	}
	if n < 0 || n > limit {
		return nil, unsupported("it has a block of %d bytes, and the limit is %d", n, limit)
	}
	if err := t.hold(len(stored) + n); err != nil {
		return nil, err
	}
	buffer.plain = resized(buffer.plain, n)
	if method == block.SnappyCompressionIndicator {
		return s2.Decode(buffer.plain, stored)
	}
	return buffer.plain, block.DecompressInto(method, stored, buffer.plain)
}

// blockEntries walks a block of rows from its start. Each entry has three lengths: of the part of its key
// that it shares with the last, of the rest of its key, and of its value. The block ends with a list of
// restart points, which only a search needs.
type blockEntries struct {
	rest       []byte
	key, value []byte
}

func (e *blockEntries) reset(data []byte) error {
	if len(data) < 4 {
		return errMalformedBlock
	}
	restarts := int64(binary.LittleEndian.Uint32(data[len(data)-4:]))
	end := int64(len(data)) - 4
	// This bit is RocksDB's hint for searches, that the keys are evenly spread.
	restarts &^= 1 << 29
	// RocksDB sets this bit if a hash table, and then its size in two bytes, follow the restart points.
	const hasHashTable = 1 << 31
	if restarts&hasHashTable != 0 && end >= 2 {
		restarts, end = restarts-hasHashTable, end-2-int64(binary.LittleEndian.Uint16(data[end-2:]))
	}
	if end -= 4 * restarts; end < 0 {
		return errMalformedBlock
	}
	e.rest, e.key = data[:end], e.key[:0]
	return nil
}

func (e *blockEntries) more() bool { return len(e.rest) > 0 }

func (e *blockEntries) next() error {
	shared, own, err := e.parse(len(e.key))
	e.key = append(e.key[:shared], own...)
	return err
}

// parse moves to the next entry, but leaves its key to the caller: a prefix of the last key, and then bytes of its own.
func (e *blockEntries) parse(lastKeyBytes int) (shared int, own []byte, err error) {
	var ownBytes, valueBytes int
	rest := e.rest
	if len(rest) >= 3 && rest[0]|rest[1]|rest[2] < 0x80 {
		shared, ownBytes, valueBytes, rest = int(rest[0]), int(rest[1]), int(rest[2]), rest[3:]
	} else {
		var lengths [3]int
		for i := range lengths {
			length, n := binary.Uvarint(rest)
			if n <= 0 || length > maxBlockBytes {
				return 0, nil, errMalformedBlock
			}
			lengths[i], rest = int(length), rest[n:]
		}
		shared, ownBytes, valueBytes = lengths[0], lengths[1], lengths[2]
	}
	if shared > lastKeyBytes || ownBytes+valueBytes > len(rest) {
		return 0, nil, errMalformedBlock
	}
	e.value, e.rest = rest[ownBytes:ownBytes+valueBytes], rest[ownBytes+valueBytes:]
	return shared, rest[:ownBytes], nil
}

// nextHandle reads an entry of one of the file's indexes, given the previous entry's handle. Its key is at or after every key
// of its block, and at or before every key of the next.
func (t *table) nextHandle(e *blockEntries, previous block.Handle) (key []byte, at block.Handle, err error) {
	if t.rocks.handlesAreDeltas {
		at, err = t.rocks.nextDelta(e, previous)
	} else if err = e.next(); err == nil {
		var n int
		if at, n = block.DecodeHandle(e.value); n == 0 {
			err = errMalformedBlock
		}
	}
	switch {
	case err != nil || t.rocks.keysLackTrailers:
		return e.key, at, err
	case len(e.key) < trailerBytes:
		return nil, at, errMalformedBlock
	}
	return e.key[:len(e.key)-trailerBytes], at, nil
}
