package sstable

import (
	"cmp"
	"errors"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A compression is a method of compressing blocks. A greater one makes smaller files.
type compression int

const (
	unknownCompression compression = iota
	noCompression
	snappyCompression
	zstdCompression
)

// compressionOf maps the name of one of Pebble's profiles, or of RocksDB's methods, to the nearest method that every release of Pebble reads.
func compressionOf(profile string) compression {
	if parts := strings.Split(profile, ";"); len(parts) >= 3 {
		return rocksCompression(parts[1])
	}
	switch profile {
	case "NoCompression":
		return noCompression
	case "ZSTD", "Balanced", "Good":
		return zstdCompression
	}
	return snappyCompression
}

// compressionIn returns unknownCompression unless a table has chosen one.
func compressionIn(layout *tampv1.Layout) compression {
	switch layout.GetCompression() {
	case tampv1.Compression_COMPRESSION_NONE:
		return noCompression
	case tampv1.Compression_COMPRESSION_SNAPPY:
		return snappyCompression
	case tampv1.Compression_COMPRESSION_ZSTD:
		return zstdCompression
	default:
		return unknownCompression
	}
}

func (c compression) profile() string {
	return [...]string{noCompression: "NoCompression", snappyCompression: "Snappy", zstdCompression: "ZSTD"}[c]
}

func (c compression) indicator() block.CompressionIndicator {
	return [...]block.CompressionIndicator{snappyCompression: block.SnappyCompressionIndicator, zstdCompression: block.ZstdCompressionIndicator}[c]
}

const (
	usualBloomBits, maxBloomBits = 10, 64
	// In a file with fewer rows, rounding hides how many bits its filter gave each key.
	minRowsToMeasureBloom = 2000
)

// choices are what the writers of a merge's inputs chose, for its outputs to keep. Where they differ, the
// stronger compression and the larger filter win.
type choices struct {
	// fixed is the table's own choice, if it has made one.
	fixed compression

	mu          sync.Mutex
	compression compression
	bloomBits   int
	// The inputs' blocks take storedBytes for keys and values of rawBytes.
	storedBytes, rawBytes float64
	// These say whose formats the inputs have.
	fromRocksDB, fromPebble bool
}

// learn notes the choices of one input, and returns its reader.
func (c *choices) learn(t *table, rows format.Reader) (format.Reader, error) {
	bits := 0
	if t.bloom.Length > 0 {
		filter, err := t.readFilter()
		if err != nil {
			return nil, errors.Join(err, rows.Close())
		}
		if plain, ok := rows.(*rowReader); ok {
			plain.filter, plain.origin = filter, filter
		} else {
			rows = &filteredReader{rows, filter}
		}
		bits = t.bitsPerKey()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.compression, c.bloomBits = max(c.compression, compressionOf(t.compression)), max(c.bloomBits, bits)
	c.storedBytes, c.rawBytes = c.storedBytes+float64(t.dataBytes), c.rawBytes+float64(t.keyBytes)+float64(t.valueBytes)
	c.fromRocksDB, c.fromPebble = c.fromRocksDB || t.version == 0, c.fromPebble || t.version != 0
	return rows, nil
}

func (t *table) bitsPerKey() int {
	switch {
	case t.filterBits > 0:
		return int(min(t.filterBits, maxBloomBits))
	case t.rows >= minRowsToMeasureBloom:
		return int(min(max((8*t.bloom.Length+t.rows/2)/t.rows, 1), maxBloomBits))
	}
	return usualBloomBits
}

// magic ends a new file. RocksDB opens only files with its own, whose layout is the same. A database of Pebble ingests only those with Pebble's.
func (c *choices) magic() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fromRocksDB && !c.fromPebble {
		return rocksDBMagic
	}
	return pebbleMagic
}

// forOutput returns the compression of a new block, and a filter's bits for each entry, or 0 for no filter. They grow as inputs are opened.
func (c *choices) forOutput() (method compression, bloomBits int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(c.fixed, c.compression, snappyCompression), c.bloomBits
}

// storedShare returns what the inputs took for each byte of their keys and values, or 0 if there are none.
func (c *choices) storedShare() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.storedBytes / max(c.rawBytes, 1)
}
