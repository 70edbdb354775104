package garbage

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/legacy/level2/runstore"
	"github.com/quarrystone/tamp/internal/legacy/level2/wire"
)

// Collected records are freed a chunk at a time.
const maxChunkBytes = 64 << 10

// A Log holds a table's records in order. The zero value is empty. A copy may be read, but not changed.
type Log struct {
	// The records that are not held, each between its length and its sum. The tail is the end of builder, whose start may have been collected.
	chunks  []string
	tail    string
	builder strings.Builder
	// The numbers of the last record that was taken off the front, and of the last of all.
	collected, last uint64
	held            []*wire.HeldGarbage
	heldSums        []uint32 // One for each of held.
	totals          Totals
	sum             uint64
}

// Totals count what a Log has. Files and Bytes include the held records.
type Totals struct{ Files, HeldFiles, Bytes uint64 }

// Resume returns the start of a Log that a snapshot had, to which Append adds the rest.
func Resume(collected uint64, held []*wire.HeldGarbage) Log {
	l := Log{collected: collected, last: collected, held: held}
	for _, h := range held {
		l.heldSums = append(l.heldSums, sumOfHeld(h))
	}
	l.totals = l.Measure()
	return l
}

// Totals returns the running totals.
func (l *Log) Totals() Totals { return l.totals }

// Measure works the totals out from scratch.
func (l *Log) Measure() (t Totals) {
	for _, r := range l.Held {
		t.HeldFiles += r.CountFiles()
	}
	for r := range l.All {
		t.Files, t.Bytes = t.Files+r.CountFiles(), t.Bytes+r.Bytes
	}
	return t
}

// Collected returns the number of the last record that was deleted or held.
func (l *Log) Collected() uint64 { return l.collected }

// Last returns the number of the last record.
func (l *Log) Last() uint64 { return l.last }

// SavedHeld returns the held records as a snapshot has them. They must not be changed.
func (l *Log) SavedHeld() []*wire.HeldGarbage {
	for i := range l.held {
		l.checkHeld(i)
	}
	return l.held
}

// Holds reports whether any record is held.
func (l *Log) Holds() bool { return len(l.held) > 0 }

// Packed yields the numbers and the bytes of the records that are not held.
func (l *Log) Packed(yield func(uint64, string) bool) {
	number := l.collected
	for i := 0; i <= len(l.chunks); i++ {
		r := runstore.NewReader(l.tail)
		if i < len(l.chunks) {
			r = runstore.NewReader(l.chunks[i])
		}
		for r.More() {
			number++
			if packed, _ := readChecked(&r, number); !yield(number, packed) {
				return
			}
		}
	}
}

// Oldest returns the first record that is not held, if there is one.
func (l *Log) Oldest() (Record, bool) {
	for _, packed := range l.Packed {
		return Parse(packed), true
	}
	return Record{}, false
}

// Held yields the held records and their numbers.
func (l *Log) Held(yield func(uint64, Record) bool) {
	for i, h := range l.held {
		l.checkHeld(i)
		if !yield(h.GetNumber(), Parse(string(h.GetRecord()))) {
			return
		}
	}
}

// All yields every record, held or not.
func (l *Log) All(yield func(Record) bool) {
	for _, r := range l.Held {
		if !yield(r) {
			return
		}
	}
	l.Packed(func(_ uint64, packed string) bool { return yield(Parse(packed)) })
}

// Append adds a packed record, which has so many files and bytes.
func (l *Log) Append(packed []byte, files, bytes uint64) {
	length := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), uint64(len(packed)))
	size := len(length) + len(packed) + sumBytes
	if l.builder.Cap()-l.builder.Len() < size {
		if l.tail != "" {
			l.chunks, l.tail = append(l.chunks, l.tail), ""
		}
		// Each chunk is a quarter of the waiting records, so that a quiet table wastes little and a busy one seldom allocates.
		waiting := int(min(l.last-l.collected, maxChunkBytes)) * size
		l.builder.Reset()
		l.builder.Grow(max(size, min(waiting/4, maxChunkBytes)))
	}
	hash := xxhash.Sum64(packed)
	l.builder.Write(length)
	l.builder.Write(packed)
	l.builder.Write(binary.LittleEndian.AppendUint32(length[:0], sumOf(l.last+1, hash)))
	l.tail = l.builder.String()[l.builder.Len()-len(l.tail)-size:]
	l.last++
	l.sum += hash
	l.totals.Files += files
	l.totals.Bytes += bytes
}

// Collect takes a collector's report: the held records that it freed are deleted, and so are the others up to a
// number, apart from those to hold. It shows deleted each record that leaves the log.
func (l *Log) Collect(report *wire.Collected, deleted func(Record)) {
	hold, freed := slices.Sorted(slices.Values(report.GetHold())), slices.Sorted(slices.Values(report.GetFreed()))
	remove := func(r Record) {
		l.totals.Files -= r.CountFiles()
		l.totals.Bytes -= r.Bytes
		deleted(r)
	}
	var held []*wire.HeldGarbage
	var heldSums []uint32
	for i, h := range l.held {
		if _, gone := slices.BinarySearch(freed, h.GetNumber()); !gone {
			held, heldSums = append(held, h), append(heldSums, l.heldSums[i])
			continue
		}
		l.checkHeld(i)
		r := Parse(string(h.GetRecord()))
		l.totals.HeldFiles -= r.CountFiles()
		remove(r)
	}
	l.trim(report.GetThrough(), func(number uint64, packed string) {
		if _, stays := slices.BinarySearch(hold, number); !stays {
			remove(Parse(packed))
			return
		}
		h := &wire.HeldGarbage{Number: number, Record: []byte(packed)}
		held, heldSums = append(held, h), append(heldSums, sumOfHeld(h))
		l.totals.HeldFiles += Parse(packed).CountFiles()
	})
	l.held, l.heldSums = held, heldSums
}

// trim takes the records up to a number off the front, and yields them.
func (l *Log) trim(through uint64, yield func(uint64, string)) {
	cut := func(chunk string) string {
		r := runstore.NewReader(chunk)
		for l.collected < through && r.More() {
			l.collected++
			packed, hash := readChecked(&r, l.collected)
			l.sum -= hash
			yield(l.collected, packed)
		}
		return r.Rest()
	}
	kept := make([]string, 0, len(l.chunks))
	for _, chunk := range l.chunks {
		if rest := cut(chunk); rest != "" {
			kept = append(kept, rest)
		}
	}
	l.chunks, l.tail = kept, cut(l.tail)
	if l.tail == "" {
		l.tail = "" // An empty part of a string still holds all of it.
		l.builder.Reset()
	}
}
