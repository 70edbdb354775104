package garbage

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/queue"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// A Log holds a table's records in order. The zero value is empty. A copy may be read once its queue is frozen.
type Log struct {
	// The records that are not held.
	records queue.Queue
	totals  Totals
	// When the first of them was removed, so that asking whether any is due takes no read.
	oldestMs    int64
	oldestStamp uint64
	held        []*wire.HeldGarbage
	heldSums    []uint64 // One for each of held.
}

// Totals count what a Log has. Files and Bytes include the held records. HeldFiles leaves out the mended ones.
type Totals struct{ Files, HeldFiles, Bytes uint64 }

// Resume returns the start of a Log that a snapshot had, to which Append or Open adds the rest.
func Resume(p *pager.Pager, collected uint64, held []*wire.HeldGarbage) Log {
	l := Log{records: queue.New(p, collected), held: held}
	for _, h := range held {
		l.heldSums = append(l.heldSums, sumOfHeld(h))
	}
	l.totals = l.Measure()
	return l
}

// Queue returns the records that are not held, for saving, moving and freezing them.
func (l *Log) Queue() *queue.Queue { return &l.records }

// AppendRoot packs what Open needs of a Log whose queue is saved.
func (l *Log) AppendRoot(b []byte) []byte {
	if b = l.records.AppendRoot(b); l.records.Len() == 0 {
		return b
	}
	b = binary.AppendUvarint(binary.AppendUvarint(b, l.totals.Files), l.totals.Bytes)
	return binary.AppendUvarint(binary.AppendVarint(b, l.oldestMs), l.oldestStamp)
}

// Open follows Resume, and reads no item.
func (l *Log) Open(root *runstore.Reader) {
	if l.records.Open(root); l.records.Len() > 0 {
		l.totals.Files, l.totals.Bytes, l.oldestMs, l.oldestStamp = root.Uvarint(), root.Uvarint(), root.Varint(), root.Uvarint()
	}
}

// Totals returns the running totals.
func (l *Log) Totals() Totals { return l.totals }

// Measure works the totals out from scratch.
func (l *Log) Measure() (t Totals) {
	for number, r := range l.Held {
		if !l.Mended(number) {
			t.HeldFiles += r.CountFiles()
		}
	}
	for r := range l.All {
		t.Files, t.Bytes = t.Files+r.CountFiles(), t.Bytes+r.Bytes
	}
	return t
}

// Digest returns the sum of the hashes of the records that are not held.
func (l *Log) Digest() uint64 { return l.records.Digest() }

// Collected returns the number of the last record that was deleted or held.
func (l *Log) Collected() uint64 { return l.records.Dropped() }

// Last returns the number of the last record.
func (l *Log) Last() uint64 { return l.records.Last() }

// SavedHeld returns the held records as a snapshot has them. They must not be changed.
func (l *Log) SavedHeld() []*wire.HeldGarbage {
	for i := range l.held {
		l.checkHeld(i)
	}
	return l.held
}

// Holds reports whether any record is held.
func (l *Log) Holds() bool { return len(l.held) > 0 }

// Mended reports whether a held record's cause has gone.
func (l *Log) Mended(number uint64) bool {
	i, found := slices.BinarySearchFunc(l.held, number, func(h *wire.HeldGarbage, n uint64) int { return cmp.Compare(h.GetNumber(), n) })
	return found && l.held[i].GetMended()
}

// Packed yields the numbers and the bytes of the records that are not held.
func (l *Log) Packed(yield func(uint64, string) bool) { l.records.All(yield) }

// PackedAfter is Packed for the records after a number.
func (l *Log) PackedAfter(number uint64) iter.Seq2[uint64, string] { return l.records.After(number) }

// Oldest returns the time and the stamp of the first record that is not held, if there is one.
func (l *Log) Oldest() (Record, bool) {
	return Record{RemovedMs: l.oldestMs, Stamp: l.oldestStamp}, l.records.Len() > 0
}

func (l *Log) noteOldest(packed string) {
	r := Parse(packed)
	l.oldestMs, l.oldestStamp = r.RemovedMs, r.Stamp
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

// PrefetchEnd precedes an Append.
func (l *Log) PrefetchEnd() { l.records.PrefetchEnd() }

// Append adds a packed record, which has so many files and bytes.
func (l *Log) Append(packed []byte, files, bytes uint64) {
	if l.records.Append(packed); l.records.Len() == 1 {
		l.noteOldest(string(packed))
	}
	l.totals.Files += files
	l.totals.Bytes += bytes
}

// NeedsOfCollect asks, within a Try, for all that Collect would read.
func (l *Log) NeedsOfCollect(through uint64) {
	if through > l.Collected() {
		l.records.Need(0, min(through, l.Last())+1)
	}
}

// Collect takes a collector's report: the held records that it freed are deleted, and so are the others up to a
// number, apart from those to hold. It shows deleted each record that leaves the log.
func (l *Log) Collect(report *wire.Collected, deleted func(Record)) {
	hold, freed := slices.Sorted(slices.Values(report.GetHold())), slices.Sorted(slices.Values(report.GetFreed()))
	mended := slices.Sorted(slices.Values(report.GetMended()))
	remove := func(r Record) {
		l.totals.Files -= r.CountFiles()
		l.totals.Bytes -= r.Bytes
		deleted(r)
	}
	var held []*wire.HeldGarbage
	var heldSums []uint64
	for i, h := range l.held {
		_, gone := slices.BinarySearch(freed, h.GetNumber())
		_, flips := slices.BinarySearch(mended, h.GetNumber())
		if h.GetMended() {
			_, flips = slices.BinarySearch(hold, h.GetNumber())
		}
		if gone || flips {
			l.checkHeld(i)
			r := Parse(string(h.GetRecord()))
			if !h.GetMended() {
				l.totals.HeldFiles -= r.CountFiles()
			}
			if gone {
				remove(r)
				continue
			}
			if h = (&wire.HeldGarbage{Number: h.GetNumber(), Record: h.GetRecord(), Mended: !h.GetMended()}); !h.GetMended() {
				l.totals.HeldFiles += r.CountFiles()
			}
		}
		held, heldSums = append(held, h), append(heldSums, l.heldSums[i])
	}
	before := l.Collected()
	l.records.Drop(report.GetThrough(), func(number uint64, packed string) {
		if _, stays := slices.BinarySearch(hold, number); !stays {
			remove(Parse(packed))
			return
		}
		h := &wire.HeldGarbage{Number: number, Record: []byte(packed)}
		held, heldSums = append(held, h), append(heldSums, sumOfHeld(h))
		l.totals.HeldFiles += Parse(packed).CountFiles()
	})
	l.held, l.heldSums = held, heldSums
	if l.Collected() > before {
		l.Packed(func(_ uint64, packed string) bool {
			l.noteOldest(packed)
			return false
		})
	}
}
