package dispatch

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
)

// The picker's rule of tiers. A cell numbers its ingested runs, and a block is an aligned range of those numbers whose size
// is a power of the fan-in.

// A divided block is looked at for this many times the runs of a merge. Any sides beyond that wait for quiet.
const dividedReach = 8

// commonBlock returns the size of the smallest block that holds two numbers.
func commonBlock(a, b, fanIn uint64) uint64 {
	size := fanIn
	for a/size != b/size {
		size *= fanIn
	}
	return size
}

// largestBlockEndingAt returns the size of the largest block that is complete once a cell has had some ingests.
func largestBlockEndingAt(ingests, fanIn uint64) uint64 {
	size := uint64(1)
	for ingests%(size*fanIn) == 0 {
		size *= fanIn
	}
	return size
}

// smallestSharedBlock returns the size of the smallest block in which a run starts, and that it does not fill.
func smallestSharedBlock(run *catalog.Facts, fanIn uint64) uint64 {
	size := fanIn
	for run.First%size == 0 && run.Last+1-run.First >= size {
		size *= fanIn
	}
	return size
}

// waitsForNext reports whether a job holds the first of some runs, and that is in the block of a number and cannot divide it.
// The block can then merge only after that job has ended, which brings it up again.
func waitsForNext(t *catalog.Table, next []catalog.Run, number, size uint64) bool {
	if len(next) == 0 || !t.Reserved(next[0].Position) {
		return false
	}
	run, facts := &next[0], next[0].Facts()
	mayDivide := t.Quarantined(run.Position) || t.Fenced(catalog.Span{Cell: run.Cell, First: 1, Last: run.Position}) || facts.Full || t.TooLarge(run.Bytes, run.PackedBytes())
	return !mayDivide && facts.First/size == number/size
}

// tiers returns a merge in the smallest complete block around a hint that has one. It also reports whether that
// is all of a smallest block, which holds up every larger one.
func (p *picker) tiers(h hint) (runs []seenRun, all bool) {
	fanIn := uint64(p.policy().GetFanIn())
	if h.blockStart != 0 {
		// Most merges are of a block that has just filled. Reading only its own runs is half the work.
		from := h.number / fanIn * fanIn
		block := p.lookAround(h.blockStart, h.position, 0)
		if len(block) == int(fanIn) && block[0].First == from && !slices.ContainsFunc(block, func(r seenRun) bool { return r.held || r.divides }) {
			if runs := p.trim(block); runs != nil {
				return runs, true
			}
		}
	}
	var view []seenRun
	margin, reach := 0, widest(p.policy())
	if _, _, quarantined := p.table.JobCounts(); h.endsBlock && (p.cell.divided || quarantined > 0) {
		reach *= dividedReach
	}
	for size := h.size; (h.number/size+1)*size <= p.cell.nextNumber; size *= fanIn {
		if want := int(min(size, uint64(reach))); want > margin {
			view, margin = p.look(h.position, want), want
		}
		from := h.number / size * size
		block := within(view, from, size)
		whole := len(block)
		block = p.withoutCutEnds(block, view, h.position, margin, from, size)
		runs, held := p.inBlock(block, from, size)
		if runs != nil {
			return runs, size == fanIn && !slices.ContainsFunc(block, func(r seenRun) bool { return r.divides })
		}
		// A larger block could only find the same, unless a run divides the two.
		if (held || len(block) < whole) && !slices.ContainsFunc(view, func(r seenRun) bool { return r.divides }) {
			break
		}
	}
	return nil, false
}

// within returns the runs that start in a block.
func within(runs []seenRun, from, size uint64) []seenRun {
	first := 0
	for first < len(runs) && runs[first].First < from {
		first++
	}
	end := first
	for end < len(runs) && runs[end].First < from+size {
		end++
	}
	return runs[first:end]
}

// withoutCutEnds leaves out a block's first or last stretch if it may go on beyond the view.
func (*picker) withoutCutEnds(block, view []seenRun, position catalog.Position, margin int, from, size uint64) []seenRun {
	if len(block) == 0 {
		return nil
	}
	first, last := &view[0], &view[len(view)-1]
	if len(view) >= margin && view[margin-1].Position < position && first.First > from {
		for len(block) > 0 && !block[0].divides {
			block = block[1:]
		}
	}
	if len(view) >= margin && view[len(view)-margin].Position > position && last.Last+1 < from+size {
		for len(block) > 0 && !block[len(block)-1].divides {
			block = block[:len(block)-1]
		}
	}
	return block
}

// inBlock returns the next merge among a complete block's runs. It also reports whether a job holds any of them.
func (p *picker) inBlock(block []seenRun, from, size uint64) (runs []seenRun, anyHeld bool) {
	for len(block) > 0 && runs == nil {
		end := slices.IndexFunc(block, func(r seenRun) bool { return r.divides })
		if end < 0 {
			end = len(block)
		}
		if slices.ContainsFunc(block[:end], func(r seenRun) bool { return r.held }) {
			anyHeld = true
		} else {
			runs = p.innermost(block[:end], from, size)
		}
		block = block[min(end+1, len(block)):]
	}
	return runs, anyHeld
}

// innermost returns the next merge among free runs of a complete block. Its smaller blocks go first.
func (p *picker) innermost(runs []seenRun, from, size uint64) []seenRun {
	if len(runs) < 2 {
		return nil
	}
	if inner := size / uint64(p.policy().GetFanIn()); inner > 1 {
		for rest := runs; len(rest) > 0; {
			at := from + (rest[0].First-from)/inner*inner
			block := within(rest, at, inner)
			if found := p.innermost(block, at, inner); found != nil {
				return found
			}
			rest = rest[len(block):]
		}
	}
	return p.trim(runs)
}
