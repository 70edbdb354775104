package dispatch

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/rules"
)

// While a block waits for a slot, its neighbours fill. Merging each of them, and then their outputs, rewrites every row twice,
// and the second of those jobs is as large as one that merged them all at once. So a block that has waited takes them along.

const (
	// A job starts within this time while any slot is idle.
	widenAfter = time.Second
	// This is the highest fan-in, so any merger must manage it.
	maxWideRuns = 100
)

// widen returns the most runs that can take the place of a merge by the rule of tiers. They last until the next look.
func (p *picker) widen(h hint, runs []seenRun) []seenRun {
	fanIn, next := p.table.FanIn(), p.cell.nextNumber
	number, first, n := runs[0].First, runs[0].Position, len(runs)
	size := commonBlock(number, runs[n-1].First, fanIn)
	if p.now-h.since < widenAfter && !p.hasPriority() || next <= size || n >= maxWideRuns {
		return runs
	}
	view := p.look(first, maxWideRuns) // No block that fits can reach beyond it.
	at := slices.IndexFunc(view, func(r seenRun) bool { return r.Position == first })
	end := at + n
	for inner, outer := size, size*fanIn; inner < next; inner, outer = outer, outer*fanIn {
		from := number / outer * outer
		wideAt, wideEnd, complete := at, end, from+outer <= next
		// In a block that is still filling, what has merged already would be rewritten once more for nothing.
		for wideAt > 0 && complete && view[wideAt-1].First >= from {
			wideAt--
		}
		for wideEnd < len(view) && view[wideEnd].First < from+outer && (complete || view[wideEnd].Last+1-view[wideEnd].First < size) {
			wideEnd++
		}
		for wideAt < at && p.firstOutweighs(view[wideAt:wideEnd], 2) {
			wideAt++
		}
		if !p.fitsOneJob(view[wideAt:wideEnd]) {
			break
		}
		if at, end = wideAt, wideEnd; !complete {
			break
		}
	}
	return view[at:end]
}

// hasPriority reports whether a cell may get its slots at once although they are scarce, which is when wide jobs matter:
// its writers have lately been slowed, or it has been deep for longer than idle workers would have let it be.
func (p *picker) hasPriority() bool {
	deep := p.cell.deep
	return p.slowedLately(p.table.Table) || deep != nil && p.table.commits > 0 && p.now-deep.since >= promptWait
}

// fitsOneJob reports whether some runs are free, and could merge without being cut, which would rewrite them twice after all.
func (p *picker) fitsOneJob(runs []seenRun) bool {
	packedBytes := 0
	for i := range runs {
		if r := &runs[i]; r.held || r.divides || r.forCutters {
			return false
		}
		packedBytes += runs[i].PackedBytes()
	}
	return len(runs) <= maxWideRuns && weightOf(runs).Bytes/2 <= p.policy().GetFullRunBytes() && packedBytes <= rules.MaxJobPackedBytes/2
}

// dropHintsOf drops a cell's first hints, for as long as they are for smallest blocks that a merge has taken.
func (t *table) dropHintsOf(c *cell, runs []seenRun) {
	first, last := runs[0].First, runs[len(runs)-1].Last
	for len(c.hints) > 0 {
		h := c.hints[0]
		if from := h.number / h.size * h.size; h.size != t.FanIn() || from < first || from+h.size-1 > last {
			return
		}
		t.dropHint(c)
	}
}
