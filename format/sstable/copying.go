package sstable

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/quarrystone/tamp/format"
)

// A block with less than one part in this many of the usual size is joined to its neighbours.
const leastBlockShare = 4

// AddBlock implements [format.BlockWriter].
func (w *writer) AddBlock(_ *format.Block, stored format.StoredBlock) (added bool, err error) {
	from, ours := stored.Origin.(*blockReader)
	if !ours || !w.suits(from, stored.Bytes) {
		return false, nil
	}
	described := &from.current
	if open := len(w.data.bytes); open > 0 && open < w.codec.blockBytesFor(len(w.open.First))/leastBlockShare {
		w.endAt = open + int(described.plainBytes) + 1
		return false, nil
	}
	if w.repeatsLast(described.First) {
		// The sequence numbers of a key must go on falling.
		if w.numberLastRow(); described.earlierRows == 0 || firstOfKey-described.earlierRows >= w.trailer>>8 {
			return false, w.err
		}
	} else if described.earlierRows > 0 {
		return false, nil
	}
	if from.filter != nil && w.filter == nil {
		w.err = cmp.Or(w.startFilterLate(), w.err)
	}
	if len(w.data.bytes) > 0 {
		w.endDataBlock()
	}
	if w.filter != nil && w.filter.writer != nil {
		if err := w.addToFilter(from, stored.Bytes); err != nil {
			return false, nil //nolint:nilerr // Decoding its rows meets the same error, and names the input.
		}
	}
	handle := block.Handle{Offset: w.written, Length: uint64(len(stored.Bytes) - block.TrailerLen)}
	w.write(stored.Bytes)
	w.data.lastKey, w.trailer = append(w.data.lastKey[:0], described.Last...), described.lastTrailer
	w.enter(handle, described)
	w.rows, w.hasCopies = w.rows+described.Rows, true
	// These totals are only estimates for an engine's planning, so a block is taken to be like the rest of its file.
	in := from.table
	w.keyBytes += share(in.keyBytes, described.Rows, in.rows)
	w.valueBytes += share(in.valueBytes, described.Rows, in.rows)
	w.rawBytesInBlocks = w.keyBytes + w.valueBytes
	w.tombstones += described.Tombstones
	w.tombstoneKeyBytes += described.Tombstones * uint64(len(described.First))
	// If the next block is decoded, that is most likely for a few late rows. They should not spill into a block of their own.
	w.endAt = w.codec.blockBytesFor(len(described.Last)) * 3 / 2
	return true, w.err
}

func share(total, part, whole uint64) uint64 {
	return uint64(float64(total) * float64(part) / float64(max(whole, part)))
}

// suits reports whether a block has about the size, and the compression, that this writer would give it.
func (w *writer) suits(from *blockReader, stored []byte) bool {
	plain, usual := from.current.plainBytes, uint64(w.codec.blockBytesFor(len(from.current.First)))
	if plain < usual/leastBlockShare || plain-plain/from.current.Rows > 2*usual {
		return false
	}
	w.method, _ = w.codec.inputs.forOutput()
	if w.method == zstdCompression && w.codec.zstdLevel != 0 && from.table.zstdLevel != uint64(w.codec.zstdLevel) {
		return false
	}
	indicator := block.CompressionIndicator(stored[len(stored)-block.TrailerLen])
	triedInVain := indicator == block.NoCompressionIndicator && compressionOf(from.table.compression) == w.method
	return indicator == w.method.indicator() || triedInVain
}

func (w *writer) repeatsLast(key []byte) bool {
	return w.codec.appendOnly && w.rows > 0 && bytes.Equal(key, w.data.lastKey)
}

// addToFilter decompresses a block for its keys. That is still much less work than making the block again.
func (w *writer) addToFilter(from *blockReader, stored []byte) error {
	plain, err := from.table.decompress(stored, from.buffer)
	if err != nil {
		return err
	}
	var entries blockEntries
	for err = entries.reset(plain); err == nil && entries.more(); {
		if err = entries.next(); err == nil && len(entries.key) < trailerBytes {
			err = errMalformedBlock
		}
		if err == nil {
			w.filter.add(entries.key[:len(entries.key)-trailerBytes], from.filter)
		}
	}
	return err
}
