package runstore

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/prefetch"
)

// Ten runs are ingested for each that lasts, and putting one in the tree costs a search and a copy of its page.
// So a cell's newest runs first gather in a slab: a buffer that is found by hash. Ingests append to it, planning reads
// it, a job's inputs are a slice of it, and the job's output takes their place in a new buffer. Once a table has a few
// such merged slabs they are flushed into the tree together. A slab is also flushed once it is idle, and by
// a walk through the live list's pages. A checkpoint leaves it as it is, and has its runs in the root.
//
// A slab is no part of the replicated state. Replicas flush at different times, since only a leader plans,
// so their pages differ. Nothing that is logged or stored may depend on where a page ends.

const (
	// A slab is flushed at this size.
	maxSlabBytes = 4 * MaxPageBytes
	// A table's merged slabs are flushed when it has between so many, by how many it has in all. Jobs end out of order, so it takes several
	// pages of outputs for each page of the tree to get a few.
	fewestMergedSlabs, mostMergedSlabs = 64, 512
)

// A Slab holds the newest runs of one cell. It is never empty, except between SlabFor and Add.
type Slab struct {
	list *List
	cell Cell
	// The packed runs. Bytes that are written never change, since jobs share them.
	packed strings.Builder
	sum    uint64 // Of their hashes.
	// The cell's runs from this position on are in the slab, and the earlier ones in the tree.
	first Position
	// The record of the newest of those, if any is live. A change to them flushes the slab first.
	previous string
	// What the next run needs of the cell's newest: its own number, and whether the two are a pair.
	nextNumber uint64
	counter    PairCounter
	// Its runs have no more bytes than this.
	mostBytes uint64

	hash       uint64
	index      int32 // In the list's slabs.
	whole      bool  // The cell has no live run in the tree.
	newestWins bool
	merged     bool // It is among the list's merged slabs.
	used       bool // It has had a run since the pool last looked for a slab to flush.
}

// slabs are those of one table.
type slabs struct {
	pool  *Pool
	table uint64
	sum   uint64 // Of all their sums.
	// How large the last slab had grown when it was merged or was found idle. The next is given that much room.
	usualBytes int
	all        []*Slab
	// The window of each, so that a listing of a few need not visit every slab.
	windows []int64
	// Those that have a job's output.
	merged []*Slab
}

// slabRuns is what a slab held at some time.
type slabRuns struct {
	first  Place // At or before its first run, and after the cell's runs in the tree.
	packed string
	sum    uint64
}

func appendRunsOf(runs []slabRuns, slabs []*Slab) []slabRuns {
	for _, s := range slabs {
		runs = append(runs, slabRuns{Place{s.cell, s.first}, s.packed.String(), s.sum})
	}
	return runs
}

// Next returns the slab's cell, and the number that its next ingested run takes.
func (s *Slab) Next() (Cell, uint64) { return s.cell, s.nextNumber }

// follow makes a run the cell's newest.
func (s *Slab) follow(run *Run) {
	facts := run.Facts()
	s.nextNumber, s.counter = facts.Last+1, PairCounter{}
	s.counter.See(s.newestWins, s.cell, run.Bytes, &facts)
}

// Add appends a run, from what AppendHead has packed and its packed files. It returns what a PairCounter would count for it. It may end the slab.
func (s *Slab) Add(head []byte, files string, position Position, bytes uint64, facts *Facts) (pairs int64, overlaidRows uint64) {
	if s.packed.Len() == 0 {
		s.first = position
	}
	length := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), uint64(len(head)+len(files)))
	start, size := s.packed.Len(), len(length)+len(head)+len(files)
	if s.packed.Cap()-start < size {
		s.grow(size)
	}
	s.packed.Write(length)
	s.packed.Write(head)
	s.packed.WriteString(files)
	hash := xxhash.Sum64String(s.packed.String()[start:])
	s.sum, s.list.sum, s.list.slabs.sum = s.sum+hash, s.list.sum+hash, s.list.slabs.sum+hash
	s.nextNumber++
	s.addBytes(bytes)
	s.used = true
	s.counter.Pairs, s.counter.OverlaidRows = 0, 0
	s.counter.See(s.newestWins, s.cell, bytes, facts)
	pairs, overlaidRows = s.counter.Pairs, s.counter.OverlaidRows
	if s.packed.Len() >= maxSlabBytes {
		s.list.slabs.usualBytes = s.packed.Len()
		s.list.flush(s)
	}
	return pairs, overlaidRows
}

func (s *Slab) addBytes(bytes uint64) { s.mostBytes += min(bytes, math.MaxUint64-s.mostBytes) }

// grow makes room for a record, and for as many more as are likely.
func (s *Slab) grow(recordBytes int) {
	const usualRunsOfAJob = 10
	want := min(s.list.slabs.usualBytes, maxSlabBytes+MaxPageBytes) // One huge run is no guide to other cells.
	if s.packed.Len() > 0 {
		// Many cells get only one run, so without a better guide room for a whole job's is made at the second.
		want = max(want, min(maxSlabBytes, (recordBytes+2)*usualRunsOfAJob))
	}
	s.packed.Grow(max(recordBytes, want-2*s.packed.Cap())) // Grow adds twice the capacity to what it is asked for.
}

// around is List.Around for a cell that has a slab.
func (s *Slab) around(span Span, margin int, buf []Run) []Run {
	key := appendCell(make([]byte, 0, 64), s.cell)
	scan := cellScan{Span: span, runs: buf[:0], room: margin}
	if span.First >= s.first && margin > 0 && !s.whole {
		scan.add(&page{data: s.previous}, key)
	}
	scan.add(&page{data: s.packed.String()}, key)
	if s.whole || (span.First >= s.first && countBefore(scan.runs, span.First) >= margin) {
		return scan.runs
	}
	scan.runs = s.list.aroundInPages(span, margin, scan.runs)
	for i := range scan.runs {
		scan.runs[i].pageRest = scan.runs[i].Record // What follows in the page may not be the cell's next run.
	}
	scan.room = margin - (len(scan.runs) - countThrough(scan.runs, span.Last))
	scan.add(&page{data: s.packed.String()}, key)
	return scan.runs
}

// splice is List.Splice for runs that are all in the slab.
func (s *Slab) splice(first, last Place, packed string) {
	l, data, key := s.list, s.packed.String(), appendCell(make([]byte, 0, 64), s.cell)
	rest := cutAt(data, &first, key)
	head, tail := data[:len(data)-len(rest)], cutAt(rest, &Place{last.Cell, last.Position + 1}, key)
	gone, kept := sumRecords(rest[:len(rest)-len(tail)]), sumRecords(head)+sumRecords(tail)
	checkSum(gone+kept, s.sum)
	l.sum, s.sum = l.sum-gone, kept+sumRecords(packed)
	l.slabs.sum += s.sum - gone - kept
	l.slabs.learnSize(data)
	for run := range Each(packed) {
		s.addBytes(run.Bytes)
	}

	s.packed.Reset()
	s.packed.Grow(len(head) + len(packed) + len(tail))
	for _, piece := range [...]string{head, packed, tail} {
		s.packed.WriteString(piece)
	}
	if s.packed.Len() == 0 {
		l.release(s)
		return
	}
	if tail == "" {
		s.follow(new(First(lastRecord(s.packed.String()))))
	}
	l.noteMerged(s)
}

// ReplaceCell puts one packed run in the place of a cell's runs, if those are all in its slab and are these very bytes, which the caller has checked.
func (l *List) ReplaceCell(cell Cell, checked string, record []byte) (run Run, replaced bool) {
	s := l.slabOf(cell)
	if s == nil || !s.whole || s.packed.String() != checked {
		return Run{}, false
	}
	change := xxhash.Sum64(record) - s.sum
	s.sum, l.sum, l.slabs.sum = s.sum+change, l.sum+change, l.slabs.sum+change
	l.slabs.learnSize(checked)
	s.packed.Reset()
	s.packed.Write(record)
	run = First(s.packed.String())
	s.mostBytes = run.Bytes
	s.follow(&run)
	l.noteMerged(s)
	return run, true
}

// learnSize allows for records that differ a little.
func (own *slabs) learnSize(merged string) { own.usualBytes = len(merged) + len(merged)/16 }

func (l *List) noteMerged(s *Slab) {
	if !s.merged {
		s.merged, l.slabs.merged = true, append(l.slabs.merged, s)
	}
	if len(l.slabs.merged) >= min(max(len(l.slabs.all)/16, fewestMergedSlabs), mostMergedSlabs) {
		l.flushMerged()
	}
}

// slabOf returns a cell's slab, or nil.
func (l *List) slabOf(cell Cell) *Slab {
	if len(l.slabs.all) == 0 {
		return nil
	}
	if s := l.slabs.pool.byHash.Get(HashCell(l.slabs.table, cell)); s != nil && s.list == l && s.cell == cell {
		return s
	}
	return nil
}

// HasSlab reports whether a cell's next run needs no read. The page in which a slab belongs was read when that was made,
// and TouchSlabs keeps it in memory.
func (l *List) HasSlab(cell Cell) bool { return l.slabOf(cell) != nil }

// IsSurelyUnder reports whether a cell's slab shows that its live runs have fewer bytes than some.
func (l *List) IsSurelyUnder(cell Cell, bytes uint64) bool {
	s := l.slabOf(cell)
	return s != nil && s.whole && s.mostBytes < bytes
}

// TouchSlabs tries to read all that it takes to flush up to so many slabs. It goes from the last to the first, and returns how many are
// left, which the next call is given. The first is given more than there are. Slabs may come and go between calls.
func (l *List) TouchSlabs(left, slabs int) int {
	for left = min(left, len(l.slabs.all)); left > 0 && slabs > 0; left, slabs = left-1, slabs-1 {
		s := l.slabs.all[left-1]
		l.Try(func() { l.touchPages(Place{s.cell, s.first}.Span()) })
	}
	return left
}

// SlabCount returns the number of slabs.
func (l *List) SlabCount() int { return len(l.slabs.all) }

// SlabFor returns the slab for a cell's next run. The caller must add one.
func (l *List) SlabFor(pool *Pool, table uint64, cell Cell, newestWins bool) *Slab {
	if s := l.slabOf(cell); s != nil {
		return s
	}
	s := pool.take(HashCell(table, cell))
	if cell.Partition != l.label {
		l.label = strings.Clone(cell.Partition)
	}
	s.cell, s.newestWins = Cell{l.label, cell.Window}, newestWins
	pool.runs = l.Around(Place{cell, math.MaxUint64}.Span(), 1, pool.runs)
	s.whole = len(pool.runs) == 0
	if !s.whole {
		s.previous = pool.runs[0].Record
		s.follow(&pool.runs[0])
	}
	own := &l.slabs
	s.list, s.index = l, int32(len(own.all))
	own.pool, own.table, own.all, own.windows = pool, table, append(own.all, s), append(own.windows, cell.Window)
	return s
}

// release ends a slab whose runs are in the tree, or are gone.
func (l *List) release(s *Slab) {
	own, last := &l.slabs, len(l.slabs.all)-1
	own.all[last].index, own.sum = s.index, own.sum-s.sum
	own.all[s.index], own.windows[s.index] = own.all[last], own.windows[last]
	own.all, own.windows = own.all[:last], own.windows[:last]
	if s.merged {
		i := slices.Index(own.merged, s)
		own.merged = slices.Delete(own.merged, i, i+1)
	}
	own.pool.give(s)
}

// flush moves the runs of some slabs into the tree, and ends the slabs.
func (l *List) flush(slabs ...*Slab) {
	if len(slabs) == 0 {
		return
	}
	if l.TreeSaved() && l.pages.pager.HasDisk() {
		l.slabs.pool.unsaved = append(l.slabs.pool.unsaved, l.slabs.table)
	}
	l.pages.pager.Insist(func() { l.insert(appendRunsOf(make([]slabRuns, 0, len(slabs)), slabs)) })
	for _, s := range slabs {
		l.release(s)
	}
}

// flushIdle also learns how much room the table's slabs need.
func (l *List) flushIdle(slabs []*Slab) {
	l.slabs.usualBytes = slabs[0].packed.Len()
	l.flush(slabs...)
}

// FlushCell flushes the slab of one cell.
func (l *List) FlushCell(cell Cell) {
	if s := l.slabOf(cell); s != nil {
		l.flush(s)
	}
}

// flushMerged flushes the slabs that have a job's output.
func (l *List) flushMerged() {
	for _, s := range l.slabs.merged {
		prefetch.Object(s)
	}
	for _, s := range l.slabs.merged {
		s.merged = false
		s.prefetchRuns()
	}
	merged := l.slabs.merged
	l.slabs.merged = merged[:0]
	l.flush(merged...)
}

// FlushAll moves all the runs that are in slabs into the tree.
func (l *List) FlushAll() { l.flush(slices.Clone(l.slabs.all)...) }
