package sstable

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/pierrec/lz4/v4"
	"github.com/zeebo/xxh3"
)

// RocksDB's format_version 2 is the layout that Pebble began with. This file has what later versions, and RocksDB's defaults, add to it.
const (
	oldestRocksVersion, newestRocksVersion = 2, 7
	// From these versions on, a Bloom filter has a layout that Pebble cannot read, and a block's checksum depends on its place.
	rocksVersionNewFilter, rocksVersionPlacedChecksums = 5, 6

	checksumXXH3 block.ChecksumType = 4
	// rocksIndexName is in the metaindex of a file whose footer does not lead to the index.
	rocksIndexName = "rocksdb.index"
	// An index of this type gives each block's first key after its handle.
	firstKeyIndex = 3
	// LZ4 cannot shrink a block by more than this.
	maxLZ4Factor = 256
)

// rocksLayout is what a file of RocksDB says of itself. It is zero in a file of Pebble.
type rocksLayout struct {
	version uint32
	// checksumBase is drawn for each file. It is 0 in a file whose checksums do not depend on their places.
	checksumBase uint32
	// These describe the index's entries.
	keysLackTrailers, handlesAreDeltas, hasFirstKeys bool
	// filtersWholeKeys says that the engine looks up no prefixes in the file's filter.
	filtersWholeKeys bool
	// These say who wrote the file.
	database     string
	columnFamily uint64
}

func (r *rocksLayout) noteProperty(name, value []byte, number uint64) error {
	switch string(name) {
	case "rocksdb.index.key.is.user.key":
		r.keysLackTrailers = number > 0
	case "rocksdb.index.value.is.delta.encoded":
		r.handlesAreDeltas = number > 0
	case indexTypeName:
		r.hasFirstKeys = number == firstKeyIndex
	case "rocksdb.prefix.extractor.name":
		r.filtersWholeKeys = string(value) == "nullptr"
	case "rocksdb.creating.db.identity":
		r.database = string(value)
	case "rocksdb.column.family.id":
		r.columnFamily = number
	case "rocksdb.separate.key.value.in.data.block":
		if number > 0 {
			return unsupported("its blocks keep their values apart from their keys")
		}
	case "rocksdb.udi.is.primary.index":
		if number > 0 {
			return unsupported("its index is of a kind that only its engine can read")
		}
	}
	return nil
}

// readPlacedFooter reads a footer of version 6 or later. After the type of checksum, it has a mark, its own checksum, the base of
// all checksums and the size of the metaindex, which comes just before it. Each of those takes four bytes.
func (t *table) readPlacedFooter(footer []byte) (metaindex block.Handle, err error) {
	const mark, checksumAt, baseAt, sizeAt, featuresAt = "\x3e\x00\x7a\x00", 5, 9, 13, 33
	t.rocks.checksumBase = binary.LittleEndian.Uint32(footer[baseAt:])
	if string(footer[1:checksumAt]) != mark || t.rocks.checksumBase == 0 {
		return metaindex, errors.New("its footer is not that of its format_version")
	}
	// The footer is summed as a block is, but with zeros in the checksum's place.
	asBlock, at := append(bytes.Clone(footer), footer[checksumAt:baseAt]...), uint64(t.size)-footerBytes
	clear(asBlock[checksumAt:baseAt])
	if err := t.compareChecksum(asBlock, block.Handle{Offset: at, Length: footerBytes - 1}); err != nil {
		return metaindex, fmt.Errorf("its footer is damaged: %w", err)
	}
	if features := binary.LittleEndian.Uint64(footer[featuresAt:]); features != 0 {
		return metaindex, unsupported("its footer asks for the features %#x", features)
	}
	size := uint64(binary.LittleEndian.Uint32(footer[sizeAt:]))
	return block.Handle{Offset: at - block.TrailerLen - size, Length: size}, nil
}

// compareChecksum takes a block with its trailer. It may change the checksum in that.
func (t *table) compareChecksum(stored []byte, at block.Handle) error {
	declared := checksumOf(stored)
	if t.rocks.checksumBase != 0 {
		declared -= t.rocks.checksumBase ^ (uint32(at.Offset) + uint32(at.Offset>>32))
		binary.LittleEndian.PutUint32(stored[at.Length+1:], declared)
	}
	var found uint32
	switch isRocks := t.version == 0; {
	case isRocks && t.checksum == checksumXXH3:
		// The byte that names the compression is not hashed, but multiplied by this.
		const methodFactor = 0x6b9083d9
		found = uint32(xxh3.Hash(stored[:at.Length])) ^ uint32(stored[at.Length])*methodFactor
	case isRocks && t.checksum == block.ChecksumTypeXXHash:
		found = xxh32(stored[:at.Length+1])
	default:
		return block.ValidateChecksum(t.checksum, stored, at)
	}
	if found != declared {
		return fmt.Errorf("the block at %d has checksum %x, not its declared %x", at.Offset, found, declared)
	}
	return nil
}

// decompressLZ4 takes a block that begins with its size before compression.
func (t *table) decompressLZ4(stored []byte, buffer *blockBuffer) ([]byte, error) {
	size, n := binary.Uvarint(stored)
	if n <= 0 || size > min(maxLZ4Factor*uint64(len(stored)), maxBlockBytes) {
		return nil, errMalformedBlock
	}
	if err := t.hold(len(stored) + int(size)); err != nil {
		return nil, err
	}
	buffer.plain = resized(buffer.plain, int(size))
	if got, err := lz4.UncompressBlock(stored[n:], buffer.plain); err != nil || got != int(size) {
		return nil, errors.Join(errMalformedBlock, err)
	}
	return buffer.plain, nil
}

// nextDelta reads an entry of an index that stores no lengths of values. An entry that shares none of its key has a whole
// handle. Any other has only the change in size, since its block follows the previous entry's.
func (r *rocksLayout) nextDelta(e *blockEntries, previous block.Handle) (at block.Handle, err error) {
	number := func() uint64 {
		value, n := binary.Uvarint(e.rest)
		if n <= 0 {
			err, n = errMalformedBlock, len(e.rest)
		}
		e.rest = e.rest[n:]
		return value
	}
	text := func() (taken []byte) {
		if length := number(); length <= uint64(len(e.rest)) {
			taken, e.rest = e.rest[:length], e.rest[length:]
		} else {
			err = errMalformedBlock
		}
		return taken
	}
	shared := number()
	if shared > uint64(len(e.key)) {
		return at, errMalformedBlock
	}
	if e.key = append(e.key[:shared], text()...); shared == 0 {
		at = block.Handle{Offset: number(), Length: number()}
	} else {
		zigzag := number()
		at = block.Handle{Offset: previous.Offset + previous.Length + block.TrailerLen, Length: previous.Length + (zigzag>>1 ^ -(zigzag & 1))}
	}
	if r.hasFirstKeys {
		text()
	}
	return at, err
}

// rocksCompression reads the property of version 7, which lists the numbers of the methods that were used, as in "BuiltinV2;0407;".
func rocksCompression(methods string) compression {
	strongest := noCompression
	for ; len(methods) >= 2; methods = methods[2:] {
		if methods[:2] == "07" {
			return zstdCompression
		}
		strongest = snappyCompression
	}
	return strongest
}
