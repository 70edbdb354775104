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
	"github.com/quarrystone/tamp/format/internal/prefix"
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
	// row is the current one, unless done.
	row  Row
	hash uint64
	done bool

	in           *object
	reader       Reader
	rows, digest uint64
	// shared is set if the file reaches beyond the job's slice, and partial if only some of its bytes are read.
	// Its totals then cannot be checked here.
	shared, partial bool
	// blocks is the same reader, if its blocks may be copied. block is set while the cursor stands before one, whose first key
	// then stands in for the row. Otherwise leftInBlock rows come before the next.
	blocks      BlockReader
	block       *Block
	leftInBlock uint64
	// lastKey is a copy of the current row's key, once started, with keyPadding to spare.
	lastKey []byte
	started bool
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
	c.distance.saw(time.Since(began))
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

func (c *cursor) next() error {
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

// read moves to the file's next row or block.
func (c *cursor) read() (more bool, err error) {
	defer survive(&err)
	if c.reader == nil {
		if err := c.openReader(); err != nil {
			return false, err
		}
	}
	for {
		if c.blocks != nil && c.leftInBlock == 0 {
			block, err := c.blocks.PeekBlock()
			switch {
			case err != nil:
				return false, err
			case block == nil || c.shared && c.ledger.Slice.Beyond(block.First):
				return false, c.checkEnd()
			case !c.shared || c.rows > 0 || !c.ledger.Slice.Below(block.First):
				c.block = block
				return true, c.moveTo(block.First, true)
			}
			c.leftInBlock = block.Rows
		}
		if err := c.reader.Next(&c.row); err == io.EOF { //nolint:errorlint // An EOF that is wrapped means a file cut short.
			return false, c.checkEnd()
		} else if err != nil {
			return false, err
		}
		c.leftInBlock--
		if c.shared && c.ledger.Slice.Beyond(c.row.Key) {
			return false, c.checkEnd()
		}
		if !c.shared || c.rows > 0 || !c.ledger.Slice.Below(c.row.Key) {
			if err := c.moveTo(c.row.Key, c.row.Older); err != nil {
				return false, err
			}
			return true, c.count()
		}
	}
}

// moveTo checks the next row's key, and makes it the cursor's.
func (c *cursor) moveTo(key []byte, mayBeOlder bool) error {
	shared := prefix.Shared(key, c.lastKey)
	order := compareAt(key, c.lastKey, shared)
	switch {
	case c.started && order < 0:
		return fmt.Errorf("row %d is out of key order", c.rows+1)
	case c.started && !c.rule.AllowsInRun(order) && (!mayBeOlder || c.rows == 0):
		return fmt.Errorf("row %d repeats a key, in a newest-wins table", c.rows+1)
	case c.rows == 0 && bytes.Compare(key, c.in.file.MinKey) < 0:
		return errors.New("its first key is below its declared range")
	case len(key) > MaxKeyBytes:
		return fmt.Errorf("row %d has a key of %d bytes, and the limit is %d", c.rows+1, len(key), MaxKeyBytes)
	}
	c.setLastKey(key, shared)
	c.code = sameAsBase
	if order != 0 || !c.started {
		c.code = codeOf(c.lastKey, shared)
	}
	c.started = true
	return nil
}

func (c *cursor) setLastKey(key []byte, shared int) {
	c.lastKey = append(slices.Grow(c.lastKey[:shared], len(key)-shared+keyPadding), key[shared:]...)
}

// count adds the current row to the file's totals.
func (c *cursor) count() error {
	switch c.rows++; {
	case c.row.Deleted && c.rule.AppendOnly:
		return fmt.Errorf("row %d is a tombstone, in an append-only table", c.rows)
	case c.rows > c.in.file.Rows:
		return fmt.Errorf("it has more than its declared %d rows", c.in.file.Rows)
	}
	c.hash = c.row.Hash()
	c.digest += c.hash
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
	c.reader, c.blocks, c.leftInBlock = reader, nil, 0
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
	if summer, ok := c.reader.(Summer); ok {
		digest, columnDigest := summer.Digests()
		found.Digest, found.ColumnDigest = &digest, &columnDigest
	}
	return CheckFile(c.in.file, found)
}

// close ignores errors, since nothing that was read depends on them.
func (c *cursor) close() {
	defer survive(new(error))
	in, reader := c.in, c.reader
	c.in, c.reader = nil, nil
	if in != nil {
		defer in.close()
	}
	if reader != nil {
		_ = reader.Close()
	}
}
