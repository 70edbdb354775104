package sstable

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/internal/prefix"
)

const (
	// writtenVersion is the plainest of Pebble's formats, and one that a database of any format version can ingest.
	writtenVersion = 2
	// A file's size counts its open block before compression, so with a small target blocks are smaller.
	dataBlockBytes, minDataBlockBytes = 32 << 10, 1 << 10
	// A table may ask for larger blocks, but two must fit a pooled buffer.
	maxDataBlockBytes  = maxPooledBytes / 4
	blocksPerSmallFile = 4
	leastKeysPerBlock  = 8
	// A search within a block starts at a restart point, whose key is stored whole.
	rowsPerRestart = 16
	// anyMerger is the name by which a file says that it needs no merge operator, so that any engine opens it.
	anyMerger = "nullptr"
	// firstOfKey is the sequence number that an append-only table's first row for a repeated key gets.
	firstOfKey = 1 << 40
)

// A writer makes a file of data blocks, a filter if it has one, an index, descriptions of the blocks, properties, the metaindex and the footer.
// Pebble's writer costs several times as much, and panics if a block ends with the empty key.
type writer struct {
	*writeBuffers
	file   io.Writer
	codec  *codec
	method compression
	// filter is nil until an input has one.
	filter  *outputFilter
	written uint64
	// lastChecksum is that of the last block that was encoded.
	lastChecksum uint32
	err          error

	hasCopies bool
	// hasRepeats is set once a key has several rows, which then have sequence numbers.
	hasRepeats bool
	effort     effort
	// rawBytesInBlocks is the size of the keys and values that have been written.
	rawBytesInBlocks uint64
	// endAt is the size at which the open block ends.
	endAt int
	// trailer is that of the last row.
	trailer                       uint64
	blocks                        []block.Handle
	rows, keyBytes, valueBytes    uint64
	tombstones, tombstoneKeyBytes uint64
}

type writeBuffers struct {
	data, index blockBuilder
	compressed  []byte
	// open describes the open block, and descriptions those before it.
	open         description
	descriptions []byte
}

var writeBufferPool = sync.Pool{New: func() any { return new(writeBuffers) }}

func newWriter(file io.Writer, c *codec) *writer {
	w := &writer{writeBuffers: writeBufferPool.Get().(*writeBuffers), file: file, codec: c, endAt: c.blockBytes}
	w.open, w.descriptions, w.index.lastKey = description{Block: format.Block{First: w.open.First}}, w.descriptions[:0], w.index.lastKey[:0]
	w.data.start(rowsPerRestart)
	w.index.start(1)
	if _, bits := c.inputs.forOutput(); bits > 0 {
		w.filter = newOutputFilter(bits)
	}
	return w
}

// startFilterLate reads the keys so far again. A run's later files are opened only once the merge has come to them.
func (w *writer) startFilterLate() error {
	_, bits := w.codec.inputs.forOutput()
	file, canRead := w.file.(io.ReaderAt)
	if bits == 0 || !canRead {
		return nil
	}
	w.filter = newOutputFilter(bits)
	if len(w.data.bytes) > 0 {
		w.endDataBlock()
	}
	soFar := &table{file: file, size: int64(w.written), checksum: block.ChecksumTypeCRC32c, version: writtenVersion}
	rows := &rowReader{table: soFar, buffer: new(blockBuffer), blocks: w.blocks}
	for row := new(format.Row); w.err == nil; w.filter.add(row.Key, nil) {
		if err := rows.Next(row); err == io.EOF { //nolint:errorlint // An EOF that is wrapped means a file cut short.
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) Add(row *format.Row) error {
	w.add(&format.Entry{Row: *row, Digest: row.Hash(), Shared: prefix.Shared(w.data.lastKey, row.Key)})
	return w.err
}

// AddRows implements [format.BlockWriter].
func (w *writer) AddRows(rows []*format.Entry) error {
	for len(rows) > 0 {
		w.add(rows[0])
		if rows = rows[1:]; len(rows) > 0 && w.filter == nil {
			rows = rows[w.addPlain(rows):]
		}
	}
	return w.err
}

// addPlain is add for the rows that need nothing but a place in the open block. It stops at any other.
func (w *writer) addPlain(rows []*format.Entry) (added int) {
	var digest uint64
	var keyBytes, valueBytes int
	for ; added < len(rows); added++ {
		row := rows[added]
		if row.Deleted || row.Origin != nil || row.Shared == len(row.Key) || w.endsBlockBefore(row) {
			break
		}
		if !w.data.putSmall(row) {
			w.data.put(row.Key, row.Shared, trailerBytes, kindSet, row.Value)
		}
		digest, keyBytes, valueBytes = digest+row.Digest, keyBytes+len(row.Key)+trailerBytes, valueBytes+len(row.Value)
	}
	if added > 0 {
		w.data.setLastKey(rows[added-1].Key, 0)
		w.trailer = kindSet
		w.count(added, digest, keyBytes, valueBytes)
	}
	return added
}

func (w *writer) endsBlockBefore(row *format.Entry) bool {
	open := len(w.data.bytes)
	return open >= w.endAt || open > 0 && open+len(row.Value) > maxPooledBytes
}

func (w *writer) count(rows int, digest uint64, keyBytes, valueBytes int) {
	w.open.Rows, w.open.Digest = w.open.Rows+uint64(rows), w.open.Digest+digest
	w.rows, w.keyBytes, w.valueBytes = w.rows+uint64(rows), w.keyBytes+uint64(keyBytes), w.valueBytes+uint64(valueBytes)
}

// numberLastRow comes before a row that repeats the last key. A key's only row has no sequence number, as a database
// demands of what it ingests, so it gets one now.
func (w *writer) numberLastRow() {
	switch {
	case w.trailer>>8 != 0:
	case len(w.data.bytes) == 0:
		w.err = cmp.Or(w.err, errors.New("a key repeats the last of a block that was copied"))
	default:
		w.trailer |= firstOfKey << 8
		w.data.setLastTrailer(w.trailer)
		w.open.Repeats = true
	}
}

func (w *writer) add(row *format.Entry) {
	var sequence uint64
	if row.Shared == len(row.Key) && w.repeatsLast(row.Key) {
		w.numberLastRow()
		sequence = w.trailer>>8 - 1
	}
	from, _ := row.Origin.(*inputFilter)
	if from != nil && w.filter == nil {
		w.err = cmp.Or(w.startFilterLate(), w.err)
	}
	if w.endsBlockBefore(row) {
		w.endDataBlock()
	}
	if w.open.Rows == 0 {
		w.open.First, w.endAt = append(w.open.First[:0], row.Key...), max(w.endAt, w.codec.blockBytesFor(len(row.Key)))
		if sequence != 0 {
			w.open.earlierRows = firstOfKey - sequence
		}
	}
	w.open.Repeats = w.open.Repeats || sequence != 0
	value := row.Value
	w.trailer = sequence<<8 | kindSet
	if row.Deleted {
		w.trailer, value = sequence<<8|kindDelete, nil
		w.tombstones++
		w.open.Tombstones++
		w.tombstoneKeyBytes += uint64(len(row.Key))
	}
	w.data.put(row.Key, row.Shared, trailerBytes, w.trailer, value)
	w.data.setLastKey(row.Key, row.Shared)
	if w.filter != nil {
		w.filter.add(row.Key, from)
	}
	w.count(1, row.Digest, len(row.Key)+trailerBytes, len(value))
}

func (w *writer) endDataBlock() {
	w.method, _ = w.codec.inputs.forOutput()
	plain := w.data.finish()
	method := methodFor(plain, w.method)
	handle := w.writeCompressed(plain, w.compressData(plain, method), method)
	w.rawBytesInBlocks = w.keyBytes + w.valueBytes
	w.open.plainBytes, w.open.Checksum = uint64(len(plain)), w.lastChecksum
	w.enter(handle, &w.open)
	w.open, w.endAt = description{Block: format.Block{First: w.open.First}}, w.codec.blockBytes
	if w.hasGrown() {
		w.data.start(2 * rowsPerRestart)
	} else {
		w.data.start(rowsPerRestart)
	}
}

// enter describes a data block that has been written, and puts it in the index under its last key.
func (w *writer) enter(handle block.Handle, described *description) {
	w.descriptions = described.appendTo(w.descriptions, w.index.lastKey)
	var encoded [2 * binary.MaxVarintLen64]byte
	w.index.add(w.data.lastKey, trailerBytes, w.trailer, appendHandle(encoded[:0], handle))
	w.blocks, w.hasRepeats = append(w.blocks, handle), w.hasRepeats || described.Repeats
}

func (w *writer) Size() uint64 {
	return w.written + uint64(len(w.data.bytes)+len(w.index.bytes)+len(w.descriptions)+w.filter.size())
}

func (w *writer) writeBlock(plain []byte, method compression) block.Handle {
	method = methodFor(plain, method)
	return w.writeCompressed(plain, w.compress(plain, method, false), method)
}

// methodFor returns another method than the file's for a block that readers would refuse.
func methodFor(plain []byte, method compression) compression {
	switch {
	case len(plain) > maxBlockBytes:
		return noCompression
	case method == zstdCompression && len(plain) > maxTightBlockBytes:
		return snappyCompression
	}
	return method
}

// writeCompressed may use the spare capacity of either form of the block. After an error it writes nothing more.
func (w *writer) writeCompressed(plain, stored []byte, method compression) block.Handle {
	if len(plain) > maxBlockBytes {
		w.err = cmp.Or(w.err, fmt.Errorf("a row or an index needs a block of %d bytes, and the limit is %d", len(plain), maxBlockBytes))
		return block.Handle{}
	}
	indicator := method.indicator()
	// A saving of under an eighth is not worth each reader's time.
	if len(stored) > len(plain)-len(plain)/8 {
		stored, indicator = plain, block.NoCompressionIndicator
	}
	handle := block.Handle{Offset: w.written, Length: uint64(len(stored))}
	checksummer := block.Checksummer{Type: block.ChecksumTypeCRC32c}
	w.lastChecksum = checksummer.Checksum(stored, byte(indicator))
	w.write(binary.LittleEndian.AppendUint32(append(stored, byte(indicator)), w.lastChecksum))
	return handle
}

func (w *writer) write(p []byte) {
	if w.err == nil {
		_, w.err = w.file.Write(p)
	}
	w.written += uint64(len(p))
}

func appendHandle(to []byte, handle block.Handle) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(to, handle.Offset), handle.Length)
}

func (w *writer) Close() error {
	if w.writeBuffers == nil {
		return w.err
	}
	if len(w.data.bytes) > 0 || len(w.blocks) == 0 {
		w.endDataBlock()
	}
	dataBytes := w.written
	var filter block.Handle
	if w.filter.size() > 0 {
		filter = w.writeBlock(w.filter.writer.Finish(nil), noCompression)
	}
	plainIndex := w.index.finish()
	index := w.writeBlock(plainIndex, w.method)
	var descriptions block.Handle
	if len(w.blocks) > 1 || w.hasCopies {
		descriptions = w.writeBlock(w.descriptions, w.method)
	}
	properties := w.writeBlock(w.properties(dataBytes, filter.Length, uint64(len(plainIndex))), noCompression)

	w.data.start(1)
	if filter.Length > 0 {
		w.data.add([]byte(bloomName), 0, 0, appendHandle(nil, filter))
	}
	w.data.add([]byte(propertiesName), 0, 0, appendHandle(nil, properties))
	if descriptions.Length > 0 {
		w.data.add([]byte(descriptionsName), 0, 0, appendHandle(nil, descriptions))
	}
	metaindex := w.writeBlock(w.data.finish(), noCompression)

	footer := make([]byte, footerBytes)
	appendHandle(appendHandle(append(footer[:0], byte(block.ChecksumTypeCRC32c)), metaindex), index)
	binary.LittleEndian.PutUint32(footer[footerBytes-12:], writtenVersion)
	copy(footer[footerBytes-8:], w.codec.inputs.magic())
	w.write(footer)

	if cap(w.data.bytes)+cap(w.index.bytes)+cap(w.descriptions) <= maxPooledBytes {
		writeBufferPool.Put(w.writeBuffers)
	}
	w.writeBuffers = nil
	return w.err
}

// properties returns their block, in which they must be in the order of their names.
func (w *writer) properties(dataBytes, filterBytes, indexBytes uint64) []byte {
	w.data.start(math.MaxInt)
	text := func(name, value string) { w.data.add([]byte(name), 0, 0, []byte(value)) }
	number := func(name string, n uint64) {
		var value [binary.MaxVarintLen64]byte
		w.data.add([]byte(name), 0, 0, binary.AppendUvarint(value[:0], n))
	}
	number("pebble.raw.point-tombstone.key.size", w.tombstoneKeyBytes)
	text(indexTypeName, "\x00\x00\x00\x00") // One level.
	text("rocksdb.comparator", byteOrder)
	text("rocksdb.compression", w.method.profile())
	number("rocksdb.data.size", dataBytes)
	number("rocksdb.deleted.keys", w.tombstones)
	if w.codec.inputs.magic() == rocksDBMagic && !w.hasRepeats {
		// RocksDB ingests a file with these, and gives all its rows one sequence number.
		text("rocksdb.external_sst_file.global_seqno", "\x00\x00\x00\x00\x00\x00\x00\x00")
		text("rocksdb.external_sst_file.version", "\x02\x00\x00\x00")
	}
	if filterBytes > 0 {
		text("rocksdb.filter.policy", bloomPolicy)
	}
	number("rocksdb.filter.size", filterBytes)
	number("rocksdb.index.size", indexBytes)
	text("rocksdb.merge.operator", anyMerger)
	number("rocksdb.num.data.blocks", uint64(len(w.blocks)))
	number("rocksdb.num.entries", w.rows)
	number("rocksdb.raw.key.size", w.keyBytes)
	number("rocksdb.raw.value.size", w.valueBytes)
	if filterBytes > 0 {
		number(filterBitsName, uint64(w.filter.bits))
	}
	if w.method == zstdCompression && w.codec.zstdLevel != 0 {
		number(zstdLevelName, uint64(w.codec.zstdLevel))
	}
	return w.data.finish()
}
