package format

import (
	"io"
	"slices"
	"sync"

	"github.com/quarrystone/tamp/format/internal/prefix"
)

// Rows pass through a merge in batches, since each step is much quicker in a short loop of its own. A batch is small enough
// that those of a job's runs stay in the processor's cache.
const (
	batchRows  = 128
	batchBytes = 8 << 10
	// A larger value ends its batch, so that it need not be copied.
	maxCopiedValueBytes = 256
)

// An Entry is a row, with what a merge has worked out about it.
type Entry struct {
	Row
	// Digest is the row's [Row.Hash].
	Digest uint64
	// Shared is how many bytes the key has in common with that of the file's previous row. A [BlockWriter] is given the exact
	// number. A [BatchReader] may give a smaller one, such as 0.
	Shared int
	// code has the run's previous row as its base.
	code code
	// follows is set if the merge passed on the run's previous row just before this one. Shared then holds in the output too.
	follows bool
}

// compareWith orders the row's key against the previous one, and returns how many bytes they share. The reader's figure is used
// only for a previous key of the same batch.
func (e *Entry) compareWith(last []byte, sameBatch bool) (shared, order int) {
	if at := e.Shared; sameBatch && at < len(e.Key) && at < len(last) && e.Key[at] != last[at] {
		return at, int(e.Key[at]) - int(last[at])
	}
	shared = prefix.Shared(e.Key, last)
	return shared, compareAt(e.Key, last, shared)
}

// A Batch is the memory for some rows that follow each other.
type Batch struct {
	// Rows has its length set by the reader, within its capacity. The reader sets each one's Row and Shared.
	Rows []Entry
	// Bytes is for the reader to build keys in. It may be replaced by a larger slice.
	Bytes []byte
	// used is the most rows that it has had.
	used int
}

// A BatchReader gives several rows for each call.
type BatchReader interface {
	Reader
	// NextRows reads one row or more, or returns io.EOF. Their bytes last until the reader's next call.
	// A key is copied unless it has 8 bytes of spare capacity.
	NextRows(into *Batch) error
}

var batchPool = sync.Pool{New: func() any { return &Batch{Rows: make([]Entry, 0, batchRows), Bytes: make([]byte, batchBytes)} }}

func (b *Batch) release() {
	// Rows would keep their reader's buffers from being freed.
	clear(b.Rows[:max(b.used, len(b.Rows))])
	b.Rows, b.used = b.Rows[:0], 0
	if len(b.Bytes) <= 2*batchBytes {
		batchPool.Put(b)
	}
}

func (b *Batch) fill(from BatchReader) error {
	b.used = max(b.used, len(b.Rows))
	return from.NextRows(b)
}

// A queue holds copies of the rows that a [RunWriter] was given one at a time, until they make a batch.
type queue struct {
	rows  [batchRows]Entry
	order [batchRows]*Entry
	count int
	bytes []byte
}

var queuePool = sync.Pool{New: func() any {
	q := &queue{bytes: make([]byte, 0, batchBytes)}
	for i := range q.order {
		q.order[i] = &q.rows[i]
	}
	return q
}}

// push copies a row, unless there is no room. shared is what its key has in common with the last one's.
func (q *queue) push(row *Row, shared int) (hadRoom bool) {
	start := len(q.bytes)
	if q.count == batchRows || len(row.Key)+len(row.Value) > cap(q.bytes)-start {
		return false
	}
	q.bytes = append(append(q.bytes, row.Key...), row.Value...)
	e := &q.rows[q.count]
	e.Key, e.Value = q.bytes[start:start+len(row.Key)], q.bytes[start+len(row.Key):]
	e.Deleted, e.Shared, e.follows = row.Deleted, shared, true
	q.count++
	return true
}

// drain returns the rows with their digests. They last until the next push.
func (q *queue) drain() []*Entry {
	rows := q.order[:q.count]
	for _, e := range rows {
		e.Digest = e.Hash()
	}
	q.count, q.bytes = 0, q.bytes[:0]
	return rows
}

// batching makes batches for a Reader that has none.
type batching struct {
	Reader
	// row is the same for each call, since a reader may reuse what it put there.
	row   Row
	ended bool
}

func (r *batching) NextRows(into *Batch) error {
	rows, copies := into.Rows[:0], into.Bytes[:0]
	for !r.ended && len(rows) < cap(rows) && len(copies) < batchBytes/2 {
		if err := r.Next(&r.row); err == io.EOF { //nolint:errorlint // An EOF that is wrapped means a file cut short.
			r.ended = true
			break
		} else if err != nil {
			return err
		}
		rows = append(rows, Entry{Row: r.row})
		row := &rows[len(rows)-1].Row
		copies = append(slices.Grow(copies, len(row.Key)+keyPadding), row.Key...)
		row.Key = copies[len(copies)-len(row.Key):]
		if len(row.Value) > maxCopiedValueBytes {
			break
		}
		if len(row.Value) > 0 {
			copies = append(copies, row.Value...)
			row.Value = copies[len(copies)-len(row.Value):]
		}
	}
	if into.Rows = rows; len(rows) == 0 {
		return io.EOF
	}
	return nil
}

// eachRow returns a receiver of batches that passes on one row at a time, to code that may append to its bytes.
func eachRow(visit func(row *Row, hash uint64) error) func([]*Entry) error {
	return func(rows []*Entry) error {
		for _, e := range rows {
			e.Key, e.Value = slices.Clip(e.Key), slices.Clip(e.Value)
			if err := visit(&e.Row, e.Digest); err != nil {
				return err
			}
		}
		return nil
	}
}
