// Package sstable is the format of Pebble's sorted tables, with keys in byte order.
//
// A value is a SET and a tombstone any kind of point deletion. A file may hold several versions of a
// key, newest first, as a live database's files do. Sequence numbers mean nothing between files, since
// a run's position says which is newer. In outputs they are zero, except among an append-only table's
// rows with the same key, where they count down, as Pebble's order requires.
//
// A merge's outputs keep the compression and the Bloom filters of its inputs.
package sstable

import (
	"io"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Name is the TableSpec.format of tables of sstables.
const Name = "sstable"

// Format reads and writes sstables. It has no options.
var Format format.Format = sstables{}

type sstables struct{}

func (sstables) Name() string { return Name }

func (sstables) Codec(table *tampv1.TableSpec) (format.Codec, error) {
	c := &codec{appendOnly: table.GetMergeRule() == tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, blockBytes: dataBlockBytes}
	if target := table.GetPolicy().GetTargetFileBytes(); target > 0 {
		c.blockBytes = int(min(max(target/blocksPerSmallFile, minDataBlockBytes), dataBlockBytes))
	}
	return c, nil
}

type codec struct {
	appendOnly bool
	blockBytes int
	inputs     choices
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

func (c *codec) NewWriter(file io.Writer) (format.Writer, error) { return newWriter(file, c), nil }
