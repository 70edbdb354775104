// Package rowsort sorts any number of rows by cell and key, in bounded memory.
//
// Rows are collected in batches. A full batch is sorted and written to a temporary file while the next one
// fills, and the batches are merged at the end. Rows with the same cell and key keep the order in which they came.
package rowsort

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/format"
)

const (
	defaultBatchBytes = 32 << 20
	// sorters is how many full batches may be in memory, beside the one that is filling.
	sorters = 3
	// A record is a header, a key and a value. The header has the cell, the key's length and the value's.
	headerBytes = 12
	// tombstone stands in place of a value's length.
	tombstone  = 1<<32 - 1
	entryBytes = 16
)

// A record is one encoded row, possibly with more bytes after it.
type record []byte

func appendRecord(data []byte, cell uint32, row *format.Row) []byte {
	valueBytes := uint32(len(row.Value))
	if row.Deleted {
		valueBytes = tombstone
	}
	for _, n := range [...]uint32{cell, uint32(len(row.Key)), valueBytes} {
		data = binary.LittleEndian.AppendUint32(data, n)
	}
	data = append(data, row.Key...)
	if row.Deleted {
		return data
	}
	return append(data, row.Value...)
}

func (r record) cell() uint32  { return binary.LittleEndian.Uint32(r) }
func (r record) keyEnd() int   { return headerBytes + int(binary.LittleEndian.Uint32(r[4:])) }
func (r record) key() []byte   { return r[headerBytes:r.keyEnd()] }
func (r record) deleted() bool { return binary.LittleEndian.Uint32(r[8:]) == tombstone }

// size needs only the header.
func (r record) size() int {
	if r.deleted() {
		return r.keyEnd()
	}
	return r.keyEnd() + int(binary.LittleEndian.Uint32(r[8:]))
}

// An entry stands for a record in a sort. It has the key's first bytes, so that most comparisons need no more.
type entry struct {
	prefix       uint64
	cell, offset uint32
}

type batch struct {
	data    []byte
	entries []entry
}

func (b *batch) sort() {
	if len(b.entries) == 0 {
		return
	}
	// Keys often begin alike, so the prefix is taken from where they begin to differ.
	shared := record(b.data).key()
	for _, e := range b.entries {
		key := record(b.data[e.offset:]).key()
		for !bytes.HasPrefix(key, shared) {
			shared = shared[:len(shared)-1]
		}
	}
	for i, e := range b.entries {
		var prefix [8]byte
		copy(prefix[:], record(b.data[e.offset:]).key()[len(shared):])
		b.entries[i].prefix = binary.BigEndian.Uint64(prefix[:])
	}
	slices.SortFunc(b.entries, func(x, y entry) int {
		switch {
		case x.cell != y.cell:
			return cmp.Compare(x.cell, y.cell)
		case x.prefix != y.prefix:
			return cmp.Compare(x.prefix, y.prefix)
		}
		return cmp.Or(bytes.Compare(record(b.data[x.offset:]).key(), record(b.data[y.offset:]).key()), cmp.Compare(x.offset, y.offset))
	})
}

// next takes the first record of a sorted batch.
func (b *batch) next() (record, error) {
	if len(b.entries) == 0 {
		return nil, io.EOF
	}
	r := record(b.data[b.entries[0].offset:])
	b.entries = b.entries[1:]
	return r[:r.size()], nil
}

// A Sorter takes rows with Add, and gives them back with Sorted, as often as that is called. Call Close when done.
type Sorter struct {
	batchBytes int
	filling    batch
	file       *os.File
	// ends has the offset in the file at which each batch ends.
	ends    []int64
	writing errgroup.Group
}

// New returns an empty Sorter. Its temporary file goes in [os.TempDir].
func New() *Sorter {
	s := &Sorter{batchBytes: defaultBatchBytes}
	s.writing.SetLimit(sorters)
	return s
}

// Add copies a row, whose key is within [format.MaxKeyBytes] and whose value is under 2 GiB.
func (s *Sorter) Add(cell uint32, row *format.Row) error {
	b := &s.filling
	b.entries = append(b.entries, entry{cell: cell, offset: uint32(len(b.data))})
	b.data = appendRecord(b.data, cell, row)
	if len(b.data)+len(b.entries)*entryBytes < s.batchBytes {
		return nil
	}
	return s.spill()
}

func (s *Sorter) spill() (err error) {
	var start int64
	if len(s.ends) > 0 {
		start = s.ends[len(s.ends)-1]
	} else {
		if s.file, err = os.CreateTemp("", "tamp-put-"); err != nil {
			return spillError(err)
		}
		// Without a name, the file goes however the process ends.
		if err := os.Remove(s.file.Name()); err != nil {
			return spillError(err)
		}
	}
	full := s.filling
	s.filling = batch{make([]byte, 0, min(cap(full.data), s.batchBytes)), make([]entry, 0, cap(full.entries))}
	s.ends = append(s.ends, start+int64(len(full.data)))
	s.writing.Go(func() error {
		full.sort()
		w := bufio.NewWriterSize(io.NewOffsetWriter(s.file, start), 256<<10)
		for r, err := full.next(); err == nil; r, err = full.next() {
			_, _ = w.Write(r) // Flush reports any failure.
		}
		return w.Flush()
	})
	return nil
}

func spillError(err error) error {
	return fmt.Errorf("a large input is sorted in a temporary file: %w; set TMPDIR to a folder with room for it", err)
}

// Sorted passes the rows to visit, by cell and then by key. A row's bytes are valid during the call.
func (s *Sorter) Sorted(visit func(cell uint32, row *format.Row) error) error {
	s.filling.sort()
	if err := s.writing.Wait(); err != nil {
		return spillError(err)
	}
	var sources []source
	var start int64
	for _, end := range s.ends {
		sources = append(sources, &spilled{from: bufio.NewReaderSize(io.NewSectionReader(s.file, start, end-start), 64<<10)})
		start = end
	}
	var row format.Row
	return merge(append(sources, new(s.filling)), func(r record) error {
		row = format.Row{Key: r.key(), Value: r[r.keyEnd():], Deleted: r.deleted()}
		return visit(r.cell(), &row)
	})
}

// A source gives sorted records. Only the one that is visited has its value in memory, since values may be large and sources many.
type source interface {
	// next returns the next record, at least as far as its key.
	next() (record, error)
	// whole returns all of that record, in spare if it has to be read.
	whole(head record, spare *record) (record, error)
}

func (*batch) whole(head record, _ *record) (record, error) { return head, nil }

type spilled struct{ from *bufio.Reader }

func (s *spilled) next() (record, error) {
	header, err := s.from.Peek(headerBytes)
	if err != nil {
		return nil, err
	}
	return s.from.Peek(record(header).keyEnd())
}

func (s *spilled) whole(head record, spare *record) (record, error) {
	*spare = slices.Grow((*spare)[:0], head.size())[:head.size()]
	_, err := io.ReadFull(s.from, *spare)
	return *spare, err
}

// merge visits the records of sorted sources in order. Of equal ones, the earlier source's come first.
func merge(sources []source, visit func(record) error) error {
	type head struct {
		record
		source int
	}
	compare := func(a, b head) int {
		if a.cell() != b.cell() {
			return cmp.Compare(a.cell(), b.cell())
		}
		return cmp.Or(bytes.Compare(a.key(), b.key()), cmp.Compare(a.source, b.source))
	}
	// The heads are kept in falling order, so that the next to visit is the last.
	var heads []head
	advance := func(source int) error {
		r, err := sources[source].next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return spillError(err)
		}
		at, _ := slices.BinarySearchFunc(heads, head{r, source}, func(a, b head) int { return compare(b, a) })
		heads = slices.Insert(heads, at, head{r, source})
		return nil
	}
	for source := range sources {
		if err := advance(source); err != nil {
			return err
		}
	}
	var spare record
	for len(heads) > 0 {
		first := heads[len(heads)-1]
		heads = heads[:len(heads)-1]
		r, err := sources[first.source].whole(first.record, &spare)
		if err != nil {
			return spillError(err)
		}
		if err := visit(r); err != nil {
			return err
		}
		if err := advance(first.source); err != nil {
			return err
		}
	}
	return nil
}

// Close frees the temporary file.
func (s *Sorter) Close() {
	_ = s.writing.Wait() // Sorted has reported any failure that matters.
	if s.file != nil {
		_ = s.file.Close()
	}
}
