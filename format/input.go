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
	// partial is set if only some of the file is read, so that its totals cannot be checked.
	partial bool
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
	_, seeks := c.codec.(Seeker)
	// A file that a seek would fetch whole is checked whole.
	c.partial = seeks && !c.keys.covers(c.files[0]) && c.files[0].Bytes > 4*seekBytes
	in, err := c.openObject(c.files[0], c.partial)
	if err != nil {
		return err
	}
	c.distance.saw(time.Since(began))
	c.in, c.files, c.rows, c.digest = in, c.files[1:], 0, 0
	return nil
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
		c.close()
	}
}

func (c *cursor) read() (more bool, err error) {
	defer survive(&err)
	file := c.in.file
	if c.reader == nil {
		reader, err := c.newReader()
		if err != nil {
			return false, err
		}
		c.reader = reader
	}
	if err := c.reader.Next(&c.row); err == io.EOF { //nolint:errorlint // An EOF that is wrapped means a file cut short.
		return false, c.checkEnd()
	} else if err != nil {
		return false, err
	}
	c.rows++
	key := c.row.Key
	shared := prefix.Shared(key, c.lastKey)
	order := compareAt(key, c.lastKey, shared)
	switch {
	case c.started && order < 0:
		return false, fmt.Errorf("row %d is out of key order", c.rows)
	case c.started && !c.rule.AllowsInRun(order) && (!c.row.Older || c.rows == 1):
		return false, fmt.Errorf("row %d repeats a key, in a newest-wins table", c.rows)
	case c.row.Deleted && c.rule.AppendOnly:
		return false, fmt.Errorf("row %d is a tombstone, in an append-only table", c.rows)
	case c.rows == 1 && bytes.Compare(c.row.Key, file.MinKey) < 0:
		return false, errors.New("its first key is below its declared range")
	case len(c.row.Key) > MaxKeyBytes:
		return false, fmt.Errorf("row %d has a key of %d bytes, and the limit is %d", c.rows, len(c.row.Key), MaxKeyBytes)
	case c.rows > file.Rows:
		return false, fmt.Errorf("it has more than its declared %d rows", file.Rows)
	}
	c.lastKey = append(slices.Grow(c.lastKey[:shared], len(key)-shared+keyPadding), key[shared:]...)
	c.code = sameAsBase
	if order != 0 || !c.started {
		c.code = codeOf(c.lastKey, shared)
	}
	c.started = true
	c.hash = c.row.Hash()
	c.digest += c.hash
	return true, nil
}

func (c *cursor) newReader() (Reader, error) {
	if c.partial {
		return c.codec.(Seeker).NewRangeReader(c.in, c.in.size, c.keys)
	}
	return c.codec.NewReader(c.in, c.in.size)
}

func (c *cursor) checkEnd() error {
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
