package catalog

import (
	"math"
)

// Ten runs are ingested for each that lasts, and putting one in the tree costs two searches and a copy of its page.
// So a cell's newest runs first gather in a slab: a buffer that is found by hash and only appended to. Whatever
// reads a cell first flushes its slab into the tree, all at once.
//
// A slab is no part of the replicated state. Replicas flush at different times, since they serve different reads,
// so their pages differ. Nothing that is logged or stored may depend on where a page ends.

const (
	// A shard has at most this many slabs. Beyond that the oldest is flushed.
	maxSlabs = 2048
	// A slab is flushed at this size, and its buffer is not reused if it has grown to twice that.
	maxSlabBytes = 2 * maxPageBytes
)

type slab struct {
	list  *runList
	cell  Cell
	index int // In the list's slabs.
	// The packed runs, and the position of the first.
	packed []byte
	first  uint64
	// What the next run needs of the cell's newest: its own number, and whether the two are a pair.
	nextNumber uint64
	counter    pairCounter

	older, newer *slab
}

// slabs are those of one table.
type slabs struct {
	pool   *slabPool
	byCell map[Cell]*slab
	all    []*slab
}

// A slabPool holds a shard's slabs from the oldest to the newest, and spare ones.
type slabPool struct {
	oldest, newest *slab
	count          int
	spare          []*slab
}

// slabOf returns the slab for a cell's next run. The caller must add one.
func (c *Catalog) slabOf(t *Table, cell Cell) *slab {
	if s := t.runs.slabs.byCell[cell]; s != nil {
		return s
	}
	pool := &c.slabPool
	if pool.count == maxSlabs {
		pool.oldest.flush()
	}
	s := pool.take()
	s.list, s.cell = &t.runs, cell.Detached()
	c.runs = t.runs.around(Place{cell, math.MaxUint64}.Span(), 1, c.runs)
	if len(c.runs) > 0 {
		facts := c.runs[0].Facts()
		s.nextNumber = facts.Last + 1
		s.counter.see(&t.tableState, s.cell, c.runs[0].Bytes, &facts)
	}
	own := &t.runs.slabs
	if own.byCell == nil {
		own.pool, own.byCell = pool, map[Cell]*slab{}
	}
	s.index = len(own.all)
	own.byCell[s.cell], own.all = s, append(own.all, s)
	return s
}

// flush moves the slab's runs into the tree, and ends the slab.
func (s *slab) flush() {
	l, at := s.list, Place{s.cell, s.first}
	l.put(at, at, string(s.packed))
	own := &l.slabs
	last := own.all[len(own.all)-1]
	own.all[s.index], last.index = last, s.index
	own.all = own.all[:len(own.all)-1]
	delete(own.byCell, s.cell)
	own.pool.give(s)
}

func (l *runList) flushCell(cell Cell) {
	if s := l.slabs.byCell[cell]; s != nil {
		s.flush()
	}
}

func (l *runList) flushAll() {
	for len(l.slabs.all) > 0 {
		l.slabs.all[0].flush()
	}
}

// take returns an empty slab, as the newest.
func (p *slabPool) take() (s *slab) {
	if n := len(p.spare); n > 0 {
		s, p.spare = p.spare[n-1], p.spare[:n-1]
	} else {
		s = &slab{}
	}
	if s.older = p.newest; s.older == nil {
		p.oldest = s
	} else {
		s.older.newer = s
	}
	p.newest = s
	p.count++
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
	p.count--
	if cap(s.packed) < 2*maxSlabBytes {
		*s = slab{packed: s.packed[:0]}
		p.spare = append(p.spare, s)
	}
}
