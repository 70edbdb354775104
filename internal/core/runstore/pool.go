package runstore

import (
	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/flatmap"
	"github.com/quarrystone/tamp/internal/core/prefetch"
)

const (
	// A shard may have from so many slabs to so many, by its memory. Beyond that, some that have been idle are flushed.
	leastSlabLimit, mostSlabLimit = 8192, 65536
	// Flushing this many takes under a millisecond.
	slabsPerStep = 256
)

// A Pool holds the slabs of all a shard's tables. The zero value is empty.
type Pool struct {
	// One map for all tables costs fewer cache misses than one for each. Of two cells with one hash, only one has a slab.
	byHash flatmap.Map[uint64, *Slab]
	spare  []*Slab
	// Every slab ever made, and the next of them to look at when one must be flushed. This is the CLOCK algorithm.
	all     []*Slab
	limit   int
	hand    int
	toSweep int   // How many more slabs the sweep looks at.
	runs    []Run // Scratch.
	unsaved []uint64
}

// TakeUnsaved returns the tables whose trees were saved until a flush, since the last call. A flush needs no change to its table.
func (p *Pool) TakeUnsaved() (tables []uint64) {
	tables, p.unsaved = p.unsaved, nil
	return tables
}

// Len returns the number of slabs in use.
func (p *Pool) Len() int { return p.byHash.Len() }

// Allow lets the slabs take about so much memory. The limit on those that exist never falls.
func (p *Pool) Allow(bytes uint64) {
	const usualSlabBytes = 2 << 10
	p.limit = int(min(bytes/usualSlabBytes, mostSlabLimit))
}

// Has reports whether the cell with this HashCell has a slab, unless another cell has the same hash.
func (p *Pool) Has(cellHash uint64) bool { return p.byHash.Get(cellHash) != nil }

// HashCell returns the key of a cell's slab, which is never 0.
func HashCell(table uint64, cell Cell) uint64 {
	const odd = 0x9e3779b97f4a7c15
	return max(1, (xxhash.Sum64String(cell.Partition)+table)*odd+uint64(cell.Window))
}

// take returns an empty slab that belongs to no list yet.
func (p *Pool) take(hash uint64) *Slab {
	if other := p.byHash.Get(hash); other != nil {
		other.list.flush(other)
	}
	if len(p.spare) == 0 && len(p.all) < max(p.limit, leastSlabLimit) {
		s := &Slab{}
		p.all, p.spare = append(p.all, s), append(p.spare, s)
	}
	for len(p.spare) == 0 {
		p.flushIdle(slabsPerStep)
	}
	s := p.spare[len(p.spare)-1]
	p.spare, s.hash = p.spare[:len(p.spare)-1], hash
	p.byHash.Set(hash, s)
	return s
}

// BeginSweep has the next steps look at every slab once. A slab that gets no run between two sweeps is flushed, since
// its spare room is then wasted.
func (p *Pool) BeginSweep() { p.toSweep = len(p.all) }

// Sweep takes a step of the sweep, if one is under way.
func (p *Pool) Sweep() {
	if n := min(p.toSweep, slabsPerStep); n > 0 {
		p.toSweep -= n
		p.flushIdle(n)
	}
}

// flushIdle moves the hand past some slabs, and flushes those that have had no run since it last passed them.
func (p *Pool) flushIdle(slabs int) {
	// The slabs of one table's neighbouring cells often lie side by side, and flushing those together costs far less.
	idle := make([]*Slab, 0, slabsPerStep)
	flush := func() {
		if len(idle) > 0 {
			idle[0].list.flushIdle(idle)
			idle = idle[:0]
		}
	}
	for range slabs {
		s := p.all[p.hand]
		p.hand = (p.hand + 1) % len(p.all)
		switch {
		case s.list == nil || s.used:
		case s.merged:
			s.list.flushMerged()
		default:
			if len(idle) > 0 && idle[0].list != s.list {
				flush()
			}
			idle = append(idle, s)
		}
		s.used = false
	}
	flush()
}

func (p *Pool) give(s *Slab) {
	p.byHash.Delete(s.hash)
	*s = Slab{}
	p.spare = append(p.spare, s)
}

// A SlabFetch prefetches a cell's slab. Each step needs what the one before it asked for, so a caller takes each
// step for many cells before the next.
type SlabFetch struct {
	hash uint64
	slab *Slab
}

// FetchOf takes no step yet.
func FetchOf(table uint64, cell Cell) SlabFetch { return SlabFetch{hash: HashCell(table, cell)} }

// FetchSlot is the first step.
func (p *Pool) FetchSlot(f *SlabFetch) { p.byHash.Prefetch(f.hash) }

// CellHash returns the cell's HashCell.
func (f *SlabFetch) CellHash() uint64 { return f.hash }

// FetchSlab is the second step.
func (p *Pool) FetchSlab(f *SlabFetch) {
	f.slab = p.byHash.Get(f.hash)
	prefetch.Object(f.slab)
}

// FetchRoom is the last step before a run of about this size is added.
func (f *SlabFetch) FetchRoom(bytes int) {
	if s := f.slab; s != nil {
		prefetch.String(s.cell.Partition)
		prefetch.After(s.packed.String(), min(bytes, MaxPageBytes))
	}
}

// FetchRuns is the last step before the runs are read.
func (f *SlabFetch) FetchRuns() {
	if f.slab != nil {
		f.slab.prefetchRuns()
	}
}

func (s *Slab) prefetchRuns() {
	prefetch.String(s.cell.Partition)
	Prefetch(s.packed.String())
}
