package sstable

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/quarrystone/tamp/format"
)

// A compression is a method of compressing blocks. A greater one makes smaller files.
type compression int

const (
	unknownCompression compression = iota
	noCompression
	snappyCompression
	zstdCompression
)

// compressionOf maps the name of one of Pebble's profiles to the nearest method that every release of Pebble reads.
func compressionOf(profile string) compression {
	switch profile {
	case "NoCompression":
		return noCompression
	case "ZSTD", "Balanced", "Good":
		return zstdCompression
	}
	return snappyCompression
}

func (c compression) profile() string {
	return [...]string{noCompression: "NoCompression", snappyCompression: "Snappy", zstdCompression: "ZSTD"}[c]
}

const (
	usualBloomBits = 10
	// In a file with fewer rows, rounding hides how many bits its filter gave each key.
	minRowsToMeasureBloom = 2000
)

// choices are what the writers of a merge's inputs chose, for its outputs to keep. Where they differ, the
// stronger compression and the larger filter win.
type choices struct {
	mu          sync.Mutex
	compression compression
	bloomBits   int
	// prefixBloom is set once a filter has denied one of its file's keys. Its engine filters by a prefix of each
	// key, and a filter of whole keys would hide rows from that engine. Having none is always right.
	prefixBloom bool
	// These say whose formats the inputs have.
	fromRocksDB, fromPebble bool
}

// learn notes the choices of one input, and returns its reader.
func (c *choices) learn(t *table, rows format.Reader) (format.Reader, error) {
	bits := 0
	if t.bloom.Length > 0 {
		filter, err := t.readBlock(t.bloom, &blockBuffer{})
		if err != nil {
			return nil, errors.Join(err, rows.Close())
		}
		rows = &bloomChecker{Reader: rows, filter: filter, choices: c}
		bits = usualBloomBits
		if t.rows >= minRowsToMeasureBloom {
			bits = int(min(max((8*t.bloom.Length+t.rows/2)/t.rows, 1), 64))
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.compression, c.bloomBits = max(c.compression, compressionOf(t.compression)), max(c.bloomBits, bits)
	c.fromRocksDB, c.fromPebble = c.fromRocksDB || t.version == 0, c.fromPebble || t.version != 0
	return rows, nil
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

// forOutput returns the compression of a new file, and its filter's bits for each key, or 0 for no filter.
func (c *choices) forOutput() (method compression, bloomBits int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	method = c.compression
	if method == unknownCompression {
		method = snappyCompression
	}
	if c.prefixBloom {
		return method, 0
	}
	return method, c.bloomBits
}

// A bloomChecker looks each of a file's keys up in the file's own filter.
type bloomChecker struct {
	format.Reader
	filter  []byte
	choices *choices
}

func (b *bloomChecker) Next(row *format.Row) error {
	err := b.Reader.Next(row)
	if err == nil && !bloom.FilterPolicy(usualBloomBits).MayContain(sstable.TableFilter, b.filter, row.Key) {
		b.choices.mu.Lock()
		b.choices.prefixBloom = true
		b.choices.mu.Unlock()
	}
	return err
}
