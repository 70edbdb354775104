package runstore

import (
	"math"
	"runtime"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Ten runs are ingested for each that lasts, and putting one in the tree costs two searches and a copy of its page.
// So a cell's newest runs first gather in a slab: a buffer that is found by hash and only appended to. Planning
// reads them there, and a job's inputs are a slice of it. The first change other than an append ends the slab, and
// only what is then left goes into the tree. So does a read that goes through the pages in order.
//
// A slab is no part of the replicated state. Replicas flush at different times, since they serve different reads,
// so their pages differ. Nothing that is logged or stored may depend on where a page ends.

const (
	// A shard has at most this many slabs. Beyond that the oldest is flushed.
	maxSlabs = 8192
	// A slab is flushed at this size.
	maxSlabBytes = 4 * MaxPageBytes
)

// A Slab holds the newest runs of one cell.
type Slab struct {
	list  *List
	cell  Cell
	hash  uint64
	index int // In the list's slabs.
	// The packed runs, and the position of the first.
	packed strings.Builder
	first  Position
	// The cell has no live run in the tree.
	whole      bool
	newestWins bool
	// What the next run needs of the cell's newest: its own number, and whether the two are a pair.
	nextNumber uint64
	counter    PairCounter

	older, newer *Slab
}

// Next returns the slab's cell, and the number that its next ingested run takes.
func (s *Slab) Next() (Cell, uint64) { return s.cell, s.nextNumber }

// Add appends a packed run, and returns what a PairCounter would count for it. It may end the slab.
func (s *Slab) Add(record []byte, position Position, bytes uint64, facts *Facts, fanIn int) (pairs int64, overlaidRows uint64) {
	switch {
	case s.packed.Len() == 0:
		s.first = position
	case s.packed.Cap()-s.packed.Len() < len(record):
		// Many cells get only one run, so room for a whole job's is made at the second.
		s.packed.Grow(max(len(record), min(maxSlabBytes, (len(record)+2)*fanIn)-2*s.packed.Cap()))
	}
	s.packed.Write(record)
	s.list.sum += xxhash.Sum64(record)
	s.nextNumber++
	s.counter.Pairs, s.counter.OverlaidRows = 0, 0
	s.counter.See(s.newestWins, s.cell, bytes, facts)
	pairs, overlaidRows = s.counter.Pairs, s.counter.OverlaidRows
	if s.packed.Len() >= maxSlabBytes {
		s.flush()
	}
	return pairs, overlaidRows
}

// around is List.Around for a cell that has a slab.
func (s *Slab) around(span Span, margin int, buf []Run) []Run {
	key := appendCell(make([]byte, 0, 64), s.cell)
	scan := cellScan{Span: span, runs: buf[:0], room: margin}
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

// slabs are those of one table.
type slabs struct {
	pool  *Pool
	table uint64
	all   []*Slab
}

// A Pool holds a shard's slabs from the oldest to the newest, and spare ones.
type Pool struct {
	// One map for all tables costs fewer cache misses than one for each. Of two cells with one hash, only one has a slab.
	byHash         map[uint64]*Slab
	oldest, newest *Slab
	spare          []*Slab
	runs           []Run // Scratch.
}

// NewPool returns an empty pool.
func NewPool() Pool { return Pool{byHash: map[uint64]*Slab{}} }

// Len returns the number of slabs in use.
func (p *Pool) Len() int { return len(p.byHash) }

// HashCell returns the key of a cell's slab.
func HashCell(table uint64, cell Cell) uint64 {
	const odd = 0x9e3779b97f4a7c15
	return (xxhash.Sum64String(cell.Partition)+table)*odd + uint64(cell.Window)
}

// slabOf returns a cell's slab, or nil.
func (l *List) slabOf(cell Cell) *Slab {
	if len(l.slabs.all) == 0 {
		return nil
	}
	if s := l.slabs.pool.byHash[HashCell(l.slabs.table, cell)]; s != nil && s.list == l && s.cell == cell {
		return s
	}
	return nil
}

// SlabFor returns the slab for a cell's next run. The caller must add one.
func (l *List) SlabFor(pool *Pool, table uint64, cell Cell, newestWins bool) *Slab {
	if s := l.slabOf(cell); s != nil {
		return s
	}
	hash := HashCell(table, cell)
	if other := pool.byHash[hash]; other != nil {
		other.flush()
	} else if len(pool.byHash) == maxSlabs {
		pool.oldest.flush()
	}
	if cell.Partition != l.label {
		l.label = strings.Clone(cell.Partition)
	}
	pool.runs = l.Around(Place{cell, math.MaxUint64}.Span(), 1, pool.runs)
	s := pool.take(hash)
	s.list, s.cell, s.index, s.whole = l, Cell{l.label, cell.Window}, len(l.slabs.all), len(pool.runs) == 0
	s.newestWins = newestWins
	if !s.whole {
		facts := pool.runs[0].Facts()
		s.nextNumber = facts.Last + 1
		s.counter.See(newestWins, s.cell, pool.runs[0].Bytes, &facts)
	}
	l.slabs = slabs{pool, table, append(l.slabs.all, s)}
	return s
}

// flush moves the slab's runs into the tree, and ends the slab.
func (s *Slab) flush() { s.end(s.packed.String()) }

// end puts some runs into the tree in the stead of the slab's.
func (s *Slab) end(packed string) {
	l, at := s.list, Place{s.cell, s.first}
	if packed != "" {
		l.put(at, at, packed)
	}
	own := &l.slabs
	last := own.all[len(own.all)-1]
	own.all[s.index], last.index = last, s.index
	own.all = own.all[:len(own.all)-1]
	own.pool.give(s)
}

// splice is List.Splice for runs that are all in the slab.
func (s *Slab) splice(first, last Place, packed string) {
	data, key := s.packed.String(), appendCell(make([]byte, 0, 64), s.cell)
	rest := cutAt(data, &first, key)
	tail := cutAt(rest, &Place{last.Cell, last.Position + 1}, key)
	s.list.sum -= sumRecords(rest[:len(rest)-len(tail)])
	s.end(data[:len(data)-len(rest)] + packed + tail)
}

// FlushCell flushes the slab of one cell.
func (l *List) FlushCell(cell Cell) {
	if s := l.slabOf(cell); s != nil {
		s.flush()
	}
}

// FlushIn flushes the slabs of some cells.
func (l *List) FlushIn(cells *tampv1.Cells) {
	// A flush moves the last slab into the place of the one that ends, so this goes from the end.
	for _, s := range slices.Backward(l.slabs.all) {
		if s.cell.In(cells) {
			s.flush()
		}
	}
}

// Flushed reports whether all the runs are in the tree.
func (l *List) Flushed() bool { return len(l.slabs.all) == 0 }

// FlushAll moves all the runs that are in slabs into the tree.
func (l *List) FlushAll() {
	for len(l.slabs.all) > 0 {
		l.slabs.all[0].flush()
	}
}

// take returns an empty slab, as the newest.
func (p *Pool) take(hash uint64) (s *Slab) {
	if n := len(p.spare); n > 0 {
		s, p.spare = p.spare[n-1], p.spare[:n-1]
	} else {
		s = &Slab{}
	}
	s.older = p.newest
	if s.older == nil {
		p.oldest = s
	} else {
		s.older.newer = s
	}
	p.newest, s.hash, p.byHash[hash] = s, hash, s
	return s
}

func (p *Pool) give(s *Slab) {
	if s.older == nil {
		p.oldest = s.newer
	} else {
		s.older.newer = s.newer
	}
	if s.newer == nil {
		p.newest = s.older
	} else {
		s.newer.older = s.older
	}
	delete(p.byHash, s.hash)
	*s = Slab{}
	p.spare = append(p.spare, s)
}

// Warm has the processor fetch the slabs of some cells' hashes, and the ends of their buffers, all at once.
func (p *Pool) Warm(hashes []uint64) {
	slabs := make([]*Slab, 0, 64)
	for _, hash := range hashes {
		if s := p.byHash[hash]; s != nil {
			slabs = append(slabs, s)
		}
	}
	var sum uint64
	for _, s := range slabs {
		sum += s.nextNumber + uint64(s.cell.Window) + uint64(s.counter.Pairs)
	}
	for _, s := range slabs {
		if packed := s.packed.String(); packed != "" {
			sum += uint64(packed[len(packed)-1])
		}
	}
	runtime.KeepAlive(sum) // Or the compiler would drop the loads.
}
