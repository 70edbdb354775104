// Package queue keeps numbered records in order, most of them in segments.
//
// New records are packed side by side in strings, which hold no pointers for Go's collector to follow. Save moves those
// to the disk, after which a queue of any length takes a few hundred bytes of memory. Appending never reads.
//
// # Invariants
//
//   - Records are numbered from 1, a number never changes, and records leave only from the front.
//   - Each record has a sum of its number and its bytes, which is checked whenever it is handed out. One flipped bit
//     could otherwise turn the name of a removed file into that of a live one.
//   - Bytes that were written never change, and slices are only appended to or replaced. So a copy is a snapshot: see Freeze.
package queue

import (
	"encoding/binary"
	"iter"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/prefetch"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/segment"
)

const (
	// Records are read and freed a chunk at a time.
	maxChunkBytes = 64 << 10
	sumBytes      = 4
)

// A Queue belongs to its pager's goroutine. The zero Queue is empty, and can only be read.
type Queue struct {
	// The end of builder, whose start may have been dropped.
	tail    string
	builder strings.Builder
	// The numbers of the last record that was taken off the front, and of the last of all.
	dropped, last uint64
	sum           uint64
	pager         *pager.Pager // Nil in a frozen one, which has view instead.
	view          pager.View
	caches        bool
	// The oldest records are under saved, the next in chunks, and the newest in tail.
	saved  []branch
	chunks []chunk
}

// A chunk has records, each between its length and its sum.
type chunk struct {
	records string
	last    uint64
}

// New returns an empty Queue, from which so many records have been dropped.
func New(p *pager.Pager, dropped uint64) Queue {
	return Queue{pager: p, dropped: dropped, last: dropped}
}

// Freeze makes a copy of a Queue one that any goroutine may read, and nobody may change. If a read of the disk
// fails, it panics with a pager.ReadError.
func (q *Queue) Freeze(view pager.View) { q.pager, q.view = nil, view }

// Cache follows Freeze, for a reader whose records others will soon need too.
func (q *Queue) Cache() { q.caches = true }

// Pager returns the one that New was given.
func (q *Queue) Pager() *pager.Pager { return q.pager }

func (q *Queue) get(at segment.Ref) string {
	switch {
	case q.pager != nil:
		return q.pager.Get(at)
	case q.caches:
		return q.view.Read(at)
	}
	return q.view.ReadOnce(at)
}

// Dropped returns the number of the last record that has left.
func (q *Queue) Dropped() uint64 { return q.dropped }

// Last returns the number of the last record that was appended.
func (q *Queue) Last() uint64 { return q.last }

// Len counts the records.
func (q *Queue) Len() uint64 { return q.last - q.dropped }

// Digest returns the sum of the records' hashes.
func (q *Queue) Digest() uint64 { return q.sum }

// PrefetchEnd precedes an Append.
func (q *Queue) PrefetchEnd() {
	const usualRecordBytes = 512
	prefetch.After(q.tail, usualRecordBytes)
}

// Append adds a copy of a record.
func (q *Queue) Append(record []byte) {
	length := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), uint64(len(record)))
	size := len(length) + len(record) + sumBytes
	if q.builder.Cap()-q.builder.Len() < size {
		// Each chunk is half of the unsaved records, so that a quiet table wastes little and a busy one seldom allocates.
		unsaved := int(min(q.last-q.savedThrough(), maxChunkBytes)) * size
		q.endChunk()
		q.builder.Grow(max(size, min(unsaved/2, maxChunkBytes)))
	}
	hash := xxhash.Sum64(record)
	q.last, q.sum = q.last+1, q.sum+hash
	q.builder.Write(length)
	q.builder.Write(record)
	q.builder.Write(binary.LittleEndian.AppendUint32(length[:0], sumOf(q.last, hash)))
	q.tail = q.builder.String()[q.builder.Len()-len(q.tail)-size:]
	q.pager.AddDirty(size)
}

func (q *Queue) endChunk() {
	if q.tail != "" {
		q.chunks = append(q.chunks, chunk{q.tail, q.last})
	}
	q.tail = "" // An empty part of a string still holds all of it.
	q.builder.Reset()
}

func sumOf(number, hash uint64) uint32 { return uint32(hash + number + number>>32) }

// readChecked takes the next record of a chunk.
func readChecked(r *runstore.Reader, number uint64) (record string, hash uint64) {
	record = r.Text()
	hash = xxhash.Sum64String(record)
	intact.Check("a table's records of removed files", uint64(sumOf(number, hash)), uint64(r.Fixed32()))
	return record, hash
}

// All yields the records and their numbers.
func (q *Queue) All(yield func(uint64, string) bool) { q.After(0)(yield) }

// After is All for the records after a number. It reads a chunk only when it needs its first record.
func (q *Queue) After(number uint64) iter.Seq2[uint64, string] {
	return func(yield func(uint64, string) bool) {
		q.each(number, func(number uint64, record string, _ uint64) bool { return yield(number, record) })
	}
}

func (q *Queue) each(after uint64, yield func(number uint64, record string, hash uint64) bool) {
	after = max(after, q.dropped)
	eachIn := func(number uint64, records string) bool {
		for r := runstore.NewReader(records); r.More(); {
			if number++; number <= after {
				r.Text()
				r.Fixed32()
			} else if record, hash := readChecked(&r, number); !yield(number, record, hash) {
				return false
			}
		}
		return true
	}
	if !q.eachSavedChunk(q.saved, after, eachIn) {
		return
	}
	before := q.savedThrough()
	for _, c := range q.chunks {
		if c.last > after && !eachIn(before, c.records) {
			return
		}
		before = c.last
	}
	eachIn(before, q.tail)
}

// Drop takes the records up to a number off the front, and first shows each to left, which may append.
func (q *Queue) Drop(through uint64, left func(number uint64, record string)) {
	if through = min(through, q.last); through <= q.dropped {
		return
	}
	before := *q
	before.each(0, func(number uint64, record string, hash uint64) bool {
		q.sum -= hash
		left(number, record)
		return number < through
	})
	q.dropUnsaved(through)
	q.dropSaved(through)
	q.dropped = through
}

func (q *Queue) dropUnsaved(through uint64) {
	number := q.savedThrough()
	if through <= number {
		return
	}
	cut := func(records string) string {
		r := runstore.NewReader(records)
		for ; number < through && r.More(); number++ {
			r.Text()
			r.Fixed32()
		}
		q.pager.AddDirty(len(r.Rest()) - len(records))
		return r.Rest()
	}
	var rest []chunk
	for _, c := range q.chunks {
		if c.records = cut(c.records); c.records != "" {
			rest = append(rest, c)
		}
	}
	if q.chunks, q.tail = rest, cut(q.tail); q.tail == "" {
		q.endChunk()
	}
}
