package catalog

import (
	"math"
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
	maxSlabBytes = 4 * maxPageBytes
)

type slab struct {
	list  *runList
	cell  Cell
	hash  uint64
	index int // In the list's slabs.
	// The packed runs, and the position of the first.
	packed strings.Builder
	first  uint64
	// The cell has no live run in the tree.
	whole bool
	// What the next run needs of the cell's newest: its own number, and whether the two are a pair.
	nextNumber uint64
	counter    pairCounter

	older, newer *slab
}

// add appends a packed run. Many cells get only one, so room for a whole job's is made at the second.
func (s *slab) add(record []byte, position uint64, fanIn int) {
	switch {
	case s.packed.Len() == 0:
		s.first = position
	case s.packed.Cap()-s.packed.Len() < len(record):
		s.packed.Grow(max(len(record), min(maxSlabBytes, (len(record)+2)*fanIn)-2*s.packed.Cap()))
	}
	s.packed.Write(record)
}

// around is runList.around for a cell that has a slab.
func (s *slab) around(span Span, margin int, buf []Run) []Run {
	key := appendCell(make([]byte, 0, 64), s.cell)
	scan := cellScan{Span: span, runs: buf[:0], room: margin}
	scan.add(&page{data: s.packed.String()}, key)
	if s.whole || (span.First >= s.first && countBefore(scan.runs, span.First) >= margin) {
		return scan.runs
	}
	scan.runs = s.list.aroundInPages(span, margin, scan.runs)
	for i := range scan.runs {
		scan.runs[i].pageRest = scan.runs[i].record // What follows in the page may not be the cell's next run.
	}
	scan.room = margin - (len(scan.runs) - countThrough(scan.runs, span.Last))
	scan.add(&page{data: s.packed.String()}, key)
	return scan.runs
}

// slabs are those of one table.
type slabs struct {
	pool  *slabPool
	table uint64
	all   []*slab
}

// A slabPool holds a shard's slabs from the oldest to the newest, and spare ones.
type slabPool struct {
	// One map for all tables costs fewer cache misses than one for each. Of two cells with one hash, only one has a slab.
	byHash         map[uint64]*slab
	oldest, newest *slab
	spare          []*slab
}

func hashCell(table uint64, cell Cell) uint64 {
	return mix(table, uint64(cell.Window), xxhash.Sum64String(cell.Partition))
}

// slabOf returns a cell's slab, or nil.
func (l *runList) slabOf(cell Cell) *slab {
	if len(l.slabs.all) == 0 {
		return nil
	}
	if s := l.slabs.pool.byHash[hashCell(l.slabs.table, cell)]; s != nil && s.list == l && s.cell == cell {
		return s
	}
	return nil
}

// slabFor returns the slab for a cell's next run. The caller must add one.
func (c *Catalog) slabFor(t *Table, cell Cell) *slab {
	l, pool := &t.runs, &c.slabPool
	if s := l.slabOf(cell); s != nil {
		return s
	}
	hash := hashCell(t.table, cell)
	if other := pool.byHash[hash]; other != nil {
		other.flush()
	} else if len(pool.byHash) == maxSlabs {
		pool.oldest.flush()
	}
	if cell.Partition != l.label {
		l.label = strings.Clone(cell.Partition)
	}
	c.runs = l.around(Place{cell, math.MaxUint64}.Span(), 1, c.runs)
	s := pool.take(hash)
	s.list, s.cell, s.index, s.whole = l, Cell{l.label, cell.Window}, len(l.slabs.all), len(c.runs) == 0
	if !s.whole {
		facts := c.runs[0].Facts()
		s.nextNumber = facts.Last + 1
		s.counter.see(&t.tableState, s.cell, c.runs[0].Bytes, &facts)
	}
	l.slabs = slabs{pool, t.table, append(l.slabs.all, s)}
	return s
}

// flush moves the slab's runs into the tree, and ends the slab.
func (s *slab) flush() { s.end(s.packed.String()) }

// end puts some runs into the tree in the stead of the slab's.
func (s *slab) end(packed string) {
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

// splice is runList.splice for runs that are all in the slab.
func (s *slab) splice(first, last Place, packed string) {
	data, key := s.packed.String(), appendCell(make([]byte, 0, 64), s.cell)
	rest := cutAt(data, &first, key)
	tail := cutAt(rest, &Place{last.Cell, last.Position + 1}, key)
	s.list.sum -= sumRecords(rest[:len(rest)-len(tail)])
	s.end(data[:len(data)-len(rest)] + packed + tail)
}

func (l *runList) flushCell(cell Cell) {
	if s := l.slabOf(cell); s != nil {
		s.flush()
	}
}

// flushIn flushes the slabs of some cells.
func (l *runList) flushIn(cells *tampv1.Cells) {
	// A flush moves the last slab into the place of the one that ends, so this goes from the end.
	for _, s := range slices.Backward(l.slabs.all) {
		if s.cell.In(cells) {
			s.flush()
		}
	}
}

func (l *runList) flushAll() {
	for len(l.slabs.all) > 0 {
		l.slabs.all[0].flush()
	}
}

// take returns an empty slab, as the newest.
func (p *slabPool) take(hash uint64) (s *slab) {
	if n := len(p.spare); n > 0 {
		s, p.spare = p.spare[n-1], p.spare[:n-1]
	} else {
		s = &slab{}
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

func (p *slabPool) give(s *slab) {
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
	*s = slab{}
	p.spare = append(p.spare, s)
}
