// Package sstable is the format of Pebble's sorted tables, with keys in byte order.
//
// A value is a SET and a tombstone any kind of point deletion. A file may hold several versions of a
// key, newest first, as a live database's files do. Sequence numbers mean nothing between files, since
// a run's position says which is newer. In outputs they are zero, except among an append-only table's
// rows with the same key, where they count down, as Pebble's order requires.
//
// A merge's outputs keep the compression and the Bloom filters of its inputs. It copies the blocks that no other
// input reaches, from files that this package wrote.
package sstable

import (
	"cmp"
	"io"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/klauspost/compress/zstd"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Name is the TableSpec.format of tables of sstables.
const Name = "sstable"

// Format reads and writes sstables. It has no options, and follows the layout in a table's policy.
var Format format.Format = sstables{}

type sstables struct{}

func (sstables) Name() string { return Name }

func (sstables) Codec(table *tampv1.TableSpec) (format.Codec, error) {
	layout := table.GetPolicy().GetLayout()
	c := &codec{appendOnly: table.GetMergeRule() == tampv1.MergeRule_MERGE_RULE_APPEND_ONLY}
	if level := layout.GetCompressionLevel(); level > 0 {
		// The library has one more, which takes 100 MB and up to forty times as long.
		c.zstdLevel = min(zstd.EncoderLevelFromZstd(int(level)), zstd.SpeedBestCompression)
	}
	c.inputs.fixed = compressionIn(layout)
	blockBytes := min(cmp.Or(layout.GetBlockBytes(), dataBlockBytes), maxDataBlockBytes)
	if target := table.GetPolicy().GetTargetFileBytes(); target > 0 {
		blockBytes = min(blockBytes, target/blocksPerSmallFile)
	}
	c.blockBytes = int(max(blockBytes, minDataBlockBytes))
	return c, nil
}

type codec struct {
	appendOnly bool
	blockBytes int
	// zstdLevel is 0 unless the table has chosen one.
	zstdLevel zstd.EncoderLevel
	inputs    choices
}

// blockBytesFor returns the size of a block whose first key has some length. The index has a whole key for each block, in memory
// and in a file's estimated size, so long keys get larger blocks.
func (c *codec) blockBytesFor(keyBytes int) int { return max(c.blockBytes, leastKeysPerBlock*keyBytes) }

// WriterBytes implements [format.Hungry].
func (c *codec) WriterBytes(fileBytes int64, keyBytes int) (least, most int64) {
	// A block has an entry in the index, a description and a handle. They are in slices that grow, and are then compressed.
	const usualCompression, entryBytes, copies = 4, 64, 3
	most = copies * min(usualCompression*fileBytes/int64(c.blockBytesFor(keyBytes))*int64(keyBytes+entryBytes), fileBytes)
	encoder := c.encoders(true).Bytes
	switch method := c.inputs.fixed; {
	case method == zstdCompression || method == unknownCompression && c.zstdLevel != 0:
		return encoder, most + encoder
	case method == unknownCompression && fileBytes > 2*int64(c.blockBytes):
		return 0, most + encoder // The inputs may have Zstandard.
	}
	return 0, most
}

func (*codec) Extension() string { return ".sst" }

func (c *codec) NewReader(file io.ReaderAt, size int64) (format.Reader, error) {
	t, err := openTable(file, size)
	if err != nil {
		return nil, err
	}
	rows, err := newReader(t, format.KeyRange{})
	if err != nil {
		return nil, err
	}
	return c.inputs.learn(t, rows)
}

// NewInputReader implements [format.InputOpener].
func (c *codec) NewInputReader(file io.ReaderAt, size int64, keys format.KeyRange) (format.Reader, error) {
	t, err := openTable(file, size)
	if err != nil {
		return nil, err
	}
	if (keys.Min != nil || keys.Max != nil) && t.versionInDoubt() {
		return nil, format.ErrCannotSeek
	}
	reader, err := newReader(t, keys)
	if err == nil {
		reader, err = c.inputs.learn(t, reader)
	}
	rows, plain := reader.(*rowReader)
	if err != nil || !plain || len(rows.blocks) == 0 {
		return reader, err
	}
	if ahead, ok := file.(format.Prefetcher); ok {
		last := rows.blocks[len(rows.blocks)-1]
		ahead.WillRead(int64(rows.blocks[0].Offset), int64(last.Offset+last.Length+block.TrailerLen))
	}
	if !t.hasCopiableBlocks() {
		return rows, nil
	}
	return newBlockReader(rows)
}

// hasCopiableBlocks reports whether a file's blocks are described, and are laid out as those of an output.
func (t *table) hasCopiableBlocks() bool {
	return t.descriptions.Length > 0 && !t.byEngine && t.version <= writtenVersion && t.checksum == block.ChecksumTypeCRC32c && !t.hasTwoLevels
}

// NewRangeReader finds its place by the index. It does not ask a Bloom filter, which is often larger than
// the blocks that it would spare.
func (c *codec) NewRangeReader(file io.ReaderAt, size int64, keys format.KeyRange) (format.Reader, error) {
	t, err := openTable(file, size)
	if err != nil {
		return nil, err
	}
	if t.versionInDoubt() {
		return nil, format.ErrCannotSeek
	}
	return newReader(t, keys)
}

// Survey implements [format.Surveyor] by a file's index.
func (*codec) Survey(file io.ReaderAt, size int64, visit func(key []byte, bytes uint64)) error {
	t, err := openTable(file, size)
	if err != nil {
		return err
	}
	if t.version >= versionColumns {
		return format.ErrCannotSeek
	}
	return t.visitBlocks(format.KeyRange{}, func(last []byte, at block.Handle) { visit(last, at.Length) })
}

func (c *codec) NewWriter(file io.Writer) (format.Writer, error) { return newWriter(file, c), nil }
