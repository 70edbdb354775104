package runstore

import (
	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/flatmap"
	"github.com/quarrystone/tamp/internal/core/prefetch"
)

// A shard has at most this many slabs. Beyond that, one that has been idle is flushed.
const maxSlabs = 8192

// A Pool holds the slabs of all a shard's tables. The zero value is empty.
type Pool struct {
	// One map for all tables costs fewer cache misses than one for each. Of two cells with one hash, only one has a slab.
	byHash flatmap.Map[uint64, *Slab]
	spare  []*Slab
	// Every slab ever made, and the next of them to look at when one must be flushed. This is the CLOCK algorithm.
	all  []*Slab
	hand int
	runs []Run // Scratch.
}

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
	if len(p.spare) == 0 {
		p.makeSpare()
	}
	s := p.spare[len(p.spare)-1]
	p.spare, s.hash = p.spare[:len(p.spare)-1], hash
	p.byHash.Set(hash, s)
	return s
}

// makeSpare makes a new slab, or else flushes some that have been idle.
func (p *Pool) makeSpare() {
	if len(p.all) < maxSlabs {
		s := &Slab{}
		p.all, p.spare = append(p.all, s), append(p.spare, s)
		return
	}
	// A bulk ingest leaves the slabs of neighbouring cells side by side, and flushing those together costs far less.
	const most = 64
	idle := make([]*Slab, 0, most)
	for len(idle) < most {
		s := p.all[p.hand]
		if len(idle) > 0 && (s.used || s.list != idle[0].list) {
			break
		}
		if !s.used {
			idle = append(idle, s)
		}
		s.used, p.hand = false, (p.hand+1)%len(p.all)
	}
	l := idle[0].list
	if !idle[0].merged {
		l.slabs.usualBytes = idle[0].packed.Len()
	}
	l.flush(idle...)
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

// FetchSlot is the first step.
func (p *Pool) FetchSlot(table uint64, cell Cell) SlabFetch {
	hash := HashCell(table, cell)
	p.byHash.Prefetch(hash)
	return SlabFetch{hash: hash}
}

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
