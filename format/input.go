package format

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/quarrystone/tamp/format/internal/merging"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// survive turns a format's panic into its error. Damaged bytes must cost one attempt, not a worker.
func survive(err *error) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("reading it caused a panic: %v", p)
	}
}

// cursor reads one run, a file at a time, and checks each file against what the catalog says of it.
type cursor struct {
	*source
	// files are those not yet opened.
	files []*tampv1.File
	// ahead has the current row and the rest of its batch, unless done.
	ahead []Entry
	batch *Batch
	done  bool

	in           *object
	reader       BatchReader
	summer       Summer
	rows, digest uint64
	// shared is set if the file reaches beyond the job's slice, and partial if only some of its bytes are read.
	// Its totals then cannot be checked here.
	shared, partial bool
	// pastSlice is set once a row of the file was beyond the slice.
	pastSlice bool
	// blocks is the same reader, if its blocks may be copied. block is set while the cursor stands before one, whose first key
	// then stands in for the row. Otherwise leftInBlock rows come before the next.
	blocks      BlockReader
	block       *Block
	leftInBlock uint64
	// lastKey is the current row's key, once started, with keyPadding to spare. It is in the batch, or else in heldKey.
	lastKey, heldKey []byte
	started          bool
	// code has the run's previous row as its base.
	code code
	// deleted has the keys that the job takes out of this run.
	deleted merging.KeySieve
	// held is what the budget has for its large buffers.
	held int64
}

// source is what the cursors of one merge share.
type source struct {
	ctx      context.Context
	task     *worker.Task
	codec    Codec
	rule     merging.Rule
	distance *distance
	// ledger is told of the rows that are dropped, and of those that shared inputs have in its slice.
	ledger *merging.Ledger
	// isJob is not set in a scan.
	isJob bool
	// copyTo takes the blocks that are copied. It is nil if every row must be decoded.
	copyTo *RunWriter
	// keys is the range that a scan wants. Rows outside it may be left out.
	keys KeyRange
	// windowBytes is the most that is taken from a request at a time.
	windowBytes int64
	budget      *budget
}

// fetch gets the run's next file from the store, or sets done.
func (c *cursor) fetch() error {
	if len(c.files) == 0 {
		c.done, c.code = true, exhausted
		return nil
	}
	began := time.Now()
	c.shared = !c.ledger.Slice.Covers(c.files[0])
	// A file that a seek would fetch whole is checked whole.
	c.partial = c.seeksIn(c.files[0]) && int64(c.files[0].Bytes) > 4*c.leastSeek()
	in, err := c.openObject(c.files[0], c.partial)
	if err != nil {
		return err
	}
	c.distance.saw(c.files[0], time.Since(began))
	c.in, c.files, c.rows, c.digest = in, c.files[1:], 0, 0
	return nil
}

func (c *cursor) seeksIn(file *tampv1.File) bool {
	if c.isJob {
		_, seeks := c.codec.(InputOpener)
		return seeks && c.shared
	}
	_, seeks := c.codec.(Seeker)
	return seeks && !c.keys.covers(file)
}

// step moves to the batch's next row, which must be there.
func (c *cursor) step() {
	c.ahead = c.ahead[1:]
	c.lastKey, c.code = c.ahead[0].Key, c.ahead[0].code
}

// next moves to the first row of the next batch, or to the next block. The rows of the last batch do not outlast it.
func (c *cursor) next() error {
	c.holdKey(c.lastKey)
	for {
		if c.in == nil {
			if err := c.fetch(); err != nil || c.done {
				return err
			}
		}
		more, err := c.read()
		if c.partial && errors.Is(err, ErrCannotSeek) {
			file := c.in.file
			c.close()
			c.partial = false
			if c.in, err = c.openObject(file, false); err != nil {
				return err
			}
			continue
		}
		if err != nil {
			return c.in.blame(err)
		}
		if more {
			return nil
		}
		if err := c.in.verify(); err != nil {
			return err
		}
		if c.shared {
			c.ledger.Share(c.in.file, merging.Sum{Rows: c.rows, Digest: c.digest})
		}
		c.close()
	}
}

// read moves to the file's next batch or block.
func (c *cursor) read() (more bool, err error) {
	defer survive(&err)
	if c.reader == nil {
		if err := c.openReader(); err != nil {
			return false, err
		}
	}
	for c.ahead = nil; len(c.ahead) == 0; {
		if c.pastSlice {
			return false, c.checkEnd()
		}
		if c.blocks != nil && c.leftInBlock == 0 {
			block, err := c.blocks.PeekBlock()
			switch {
			case err != nil:
				return false, err
			case block == nil || c.shared && c.ledger.Slice.Beyond(block.First):
				return false, c.checkEnd()
			case !c.shared || c.rows > 0 || !c.ledger.Slice.Below(block.First):
				first := append(slices.Grow(c.batch.Bytes[:0], len(block.First)+keyPadding), block.First...)
				c.batch.used = max(c.batch.used, len(c.batch.Rows))
				c.batch.Rows = append(c.batch.Rows[:0], Entry{Row: Row{Key: first, Older: true}})
				c.block, c.ahead = block, c.batch.Rows
				return true, c.begin()
			}
			c.leftInBlock = block.Rows
		}
		if err := c.readBatch(); err == io.EOF { //nolint:errorlint // An EOF that is wrapped means a file cut short.
			return false, c.checkEnd()
		} else if err != nil {
			return false, err
		}
	}
	if err := c.begin(); err != nil {
		return false, err
	}
	return true, c.count()
}

// readBatch sets ahead to those of the reader's next rows that are in the slice.
func (c *cursor) readBatch() error {
	if err := c.batch.fill(c.reader); err != nil {
		return err
	}
	rows := c.batch.Rows
	if c.blocks != nil && uint64(len(rows)) > c.leftInBlock {
		return errWrongDescription
	}
	c.leftInBlock -= uint64(len(rows))
	if c.shared {
		for c.rows == 0 && len(rows) > 0 && c.ledger.Slice.Below(rows[0].Key) {
			rows = rows[1:]
		}
		for len(rows) > 0 && c.ledger.Slice.Beyond(rows[len(rows)-1].Key) {
			rows, c.pastSlice = rows[:len(rows)-1], true
		}
	}
	c.ahead = rows
	return nil
}

// begin checks the keys of a new batch, and moves to its first row.
func (c *cursor) begin() error {
	first := &c.ahead[0]
	if c.rows == 0 {
		if bytes.Compare(first.Key, c.in.file.MinKey) < 0 {
			return errors.New("its first key is below its declared range")
		}
		first.Older = false // No version of a key is in an earlier file.
	}
	err := c.checkOrder(0)
	c.lastKey, c.code = first.Key, first.code
	return err
}

// checkOrder compares the batch's keys, from an index on, each with the one before, and gives them their codes.
func (c *cursor) checkOrder(from int) error {
	last := c.lastKey
	for i := from; i < len(c.ahead); i++ {
		e := &c.ahead[i]
		if cap(e.Key)-len(e.Key) < keyPadding {
			e.Key = slices.Grow(slices.Clip(e.Key), keyPadding)
		}
		shared, order := e.compareWith(last, i > 0)
		e.Shared, e.follows = shared, false
		switch {
		case len(e.Key) > MaxKeyBytes:
			return fmt.Errorf("row %d has a key of %d bytes, and the limit is %d", c.rows+uint64(i)+1, len(e.Key), MaxKeyBytes)
		case order > 0 || !c.started:
			e.code, c.started = codeOf(e.Key, shared), true
		case order < 0:
			return fmt.Errorf("row %d is out of key order", c.rows+uint64(i)+1)
		case !c.rule.AppendOnly && !e.Older:
			return fmt.Errorf("row %d repeats a key, in a newest-wins table", c.rows+uint64(i)+1)
		default:
			e.code = sameAsBase
		}
		last = e.Key
	}
	return nil
}

// holdKey makes a copy of a key the cursor's own.
func (c *cursor) holdKey(key []byte) {
	c.heldKey = append(slices.Grow(c.heldKey[:0], len(key)+keyPadding), key...)
	c.lastKey = c.heldKey
}

// count hashes the rows of a new batch, and adds them to the file's totals.
func (c *cursor) count() error {
	for i := range c.ahead {
		e := &c.ahead[i]
		if e.Deleted && c.rule.AppendOnly {
			return fmt.Errorf("row %d is a tombstone, in an append-only table", c.rows+uint64(i)+1)
		}
		e.Digest = e.Hash()
		c.digest += e.Digest
	}
	if c.rows += uint64(len(c.ahead)); c.rows > c.in.file.Rows {
		return fmt.Errorf("it has more than its declared %d rows", c.in.file.Rows)
	}
	return nil
}

func (c *cursor) openReader() error {
	var reader Reader
	var err error
	switch {
	case c.isJob && c.partial:
		reader, err = openInput(c.codec, c.in, c.in.size, KeyRange{Min: c.ledger.Slice.From, Max: c.ledger.Slice.Before})
	case c.isJob:
		reader, err = openInput(c.codec, c.in, c.in.size, KeyRange{})
	case c.partial:
		reader, err = c.codec.(Seeker).NewRangeReader(c.in, c.in.size, c.keys)
	default:
		reader, err = c.codec.NewReader(c.in, c.in.size)
	}
	if err != nil {
		return err
	}
	c.batch = batchPool.Get().(*Batch)
	batches, ok := reader.(BatchReader)
	if !ok {
		batches = &batching{Reader: reader}
	}
	c.reader, c.blocks, c.leftInBlock, c.pastSlice = batches, nil, 0, false
	c.summer, _ = reader.(Summer)
	if c.copyTo != nil {
		c.blocks, _ = reader.(BlockReader)
	}
	return nil
}

func openInput(codec Codec, file io.ReaderAt, size int64, keys KeyRange) (Reader, error) {
	if opener, ok := codec.(InputOpener); ok {
		return opener.NewInputReader(file, size, keys)
	}
	return codec.NewReader(file, size)
}

func (c *cursor) checkEnd() error {
	if c.shared {
		// The catalog adds up the rows that all the slices have found.
		return CheckFile(&tampv1.File{Rows: c.rows, MaxKey: c.in.file.MaxKey}, &tampv1.File{Rows: c.rows, MaxKey: c.lastKey})
	}
	if c.partial {
		return nil
	}
	// The first key was checked when it was read.
	found := &tampv1.File{Rows: c.rows, MinKey: c.in.file.MinKey, MaxKey: c.lastKey, Digest: &c.digest}
	if c.summer != nil {
		digest, columnDigest := c.summer.Digests()
		found.Digest, found.ColumnDigest = &digest, &columnDigest
	}
	return CheckFile(c.in.file, found)
}

// close ignores errors, since nothing that was read depends on them.
func (c *cursor) close() {
	defer survive(new(error))
	in, reader := c.in, c.reader
	c.in, c.reader, c.ahead = nil, nil, nil
	if c.batch != nil {
		c.batch.release()
		c.batch = nil
	}
	if in != nil {
		defer in.close()
	}
	if reader != nil {
		_ = reader.Close()
	}
}
