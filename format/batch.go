package format

import (
	"io"
	"slices"
	"sync"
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

// A Batch is the memory for some rows that follow each other.
type Batch struct {
	// Rows has its length set by the reader, within its capacity. The reader sets each one's Row and Shared.
	Rows []Entry
	// Bytes is for the reader to build keys in. It may be replaced by a larger slice.
	Bytes []byte
}

// A BatchReader gives several rows for each call.
type BatchReader interface {
	Reader
	// NextRows reads one row or more, or returns io.EOF. Their bytes last until the reader's next call.
	// A key is copied unless it has 8 bytes of spare capacity.
	NextRows(into *Batch) error
}

var batchPool = sync.Pool{New: func() any { return &Batch{Rows: make([]Entry, batchRows), Bytes: make([]byte, batchBytes)} }}

func (b *Batch) release() {
	// Rows would keep their reader's buffers from being freed.
	clear(b.Rows[:cap(b.Rows)])
	if len(b.Bytes) <= 2*batchBytes {
		batchPool.Put(b)
	}
}

// batching makes batches for a Reader that has none.
type batching struct {
	Reader
	ended bool
}

func (r *batching) NextRows(into *Batch) error {
	rows, copies := into.Rows[:0], into.Bytes[:0]
	for !r.ended && len(rows) < cap(rows) && len(copies) < batchBytes/2 {
		row := &append(rows, Entry{})[len(rows)].Row
		if err := r.Next(row); err == io.EOF { //nolint:errorlint // An EOF that is wrapped means a file cut short.
			r.ended = true
			break
		} else if err != nil {
			return err
		}
		rows, copies = rows[:len(rows)+1], append(slices.Grow(copies, len(row.Key)+keyPadding), row.Key...)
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
