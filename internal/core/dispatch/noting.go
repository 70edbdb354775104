package dispatch

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/runstore"
)

// Once a scan has met this many cells that only wait for time, another goes ahead of it to those whose time has come.
const maxEarlyCells = 256

// noteRuns is the visitor that derives a cell's hints and timer.
func (d *Dispatcher) noteRuns(s *scan, runs []seenRun, endsCell bool) (work int) {
	t, beginsCell := s.table, !s.inCell
	if beginsCell && endsCell && settled(t.Table, runs) {
		oldest := oldestTombstoneMs(t.Table, runs)
		if oldest == runstore.Never {
			return 0
		}
		c := d.scannedCell(t, runs, true)
		c.tombstoneMs = min(c.tombstoneMs, oldest)
		if d.purgeDue(t, c) {
			d.makeReady(t, c)
		} else {
			d.setTimer(t, c)
		}
		return cellWork
	}
	c := d.scannedCell(t, runs, endsCell)
	// The scan derives its hints afresh, and they must not count twice.
	for beginsCell && len(c.hints) > 0 {
		t.dropHint(c)
	}
	if beginsCell {
		s.waitingRuns, s.foundRuns, s.arrivals = 0, false, arrivals{}
	}
	c.spaceUntried, c.quietUntried = true, true
	for i := range runs {
		run, oldest := &runs[i], beginsCell && i == 0
		if run.Tombstones.NeedPurge(oldest) {
			c.tombstoneMs = min(c.tombstoneMs, run.TombstoneMs)
		}
		if !oldest {
			d.hintAtPair(t, c, s, run)
		}
		s.lastNumber, s.lastBytes = run.First, run.Bytes
		s.arrivals.note(run, d.ageMs())
		if !run.Full && !t.Reserved(run.Position) && !t.tentative.Has(run.Position) {
			s.waitingRuns++
		}
	}
	if len(c.hints) > 0 && d.countFound(c, s.waitingRuns) {
		s.foundRuns = true
	}
	if endsCell && s.foundRuns {
		d.keepLastRate(c, &s.arrivals)
	}
	hasBlock := slices.ContainsFunc(c.hints[:min(len(c.hints), maxRunsAtRest)], hint.isBlock)
	if hasBlock {
		t.noteLatest(c)
	}
	if d.needsLook(t, c) {
		d.makeReady(t, c)
		if forced := t.Forced(runs[0].Place); beginsCell && (forced || d.quiet(t, c)) && !hasBlock {
			t.setReadyBytes(c, restlessBytes(t.Table, runs, forced))
		}
	} else {
		d.setTimer(t, c)
	}
	if hasBlock || (s.recent && len(c.hints) > 0) || (s.goal == dueWork && d.quiet(t, c)) {
		d.noteFresh(t, c)
	}
	if s.goal == anyWork && len(c.hints) == 0 && !d.quiet(t, c) {
		if s.early++; s.early == maxEarlyCells {
			d.later.add(t.ID(), d.ageMs(), true)
		}
	}
	return cellWork + runWork*len(runs)
}

// sparesDeepCell reports whether a scan need not read a cell of many runs, since the leader has its hints.
func (d *Dispatcher) sparesDeepCell(s *scan, key catalog.Cell) bool {
	t, c := s.table, s.table.known[key]
	if c == nil || (s.goal != dueWork && s.goal != futureWork) {
		return false
	}
	if t.NewestWins() {
		c.tombstoneMs = runstore.LongAgo // It may have had some before the leader last forgot it.
		d.makeReady(t, c)
	}
	return true
}

// scannedCell returns the cell of some runs. The scan will see all its tombstones, so a new one starts with none.
func (d *Dispatcher) scannedCell(t *table, runs []seenRun, endsCell bool) *cell {
	newest := &runs[len(runs)-1]
	c := t.known[newest.Cell]
	if c == nil {
		facts := newest.Facts
		if !endsCell {
			facts, _ = t.Newest(newest.Cell)
		}
		c = d.addCell(t, newest.Cell)
		c.nextNumber, c.arrivedMs = facts.Last+1, facts.ArrivedMs
	}
	return c
}

// hintAtPair adds the hint for a run and the one that the scan saw before it.
func (d *Dispatcher) hintAtPair(t *table, c *cell, s *scan, run *seenRun) {
	// Only a block with two runs can have work, and the smallest that has these two is where to start.
	fanIn := uint64(t.Spec().GetPolicy().GetFanIn())
	h := hint{position: run.Position, number: run.First, size: commonBlock(s.lastNumber, run.First, fanIn)}
	if h.size > fanIn && t.hasHintFor(c, s.lastNumber, fanIn) {
		return // That hint leads to this block too.
	}
	// A block counts towards holding writers back only if it is sure to merge, on any worker.
	if h.size == fanIn && s.lastBytes <= 2*run.Bytes && !run.Full {
		h.bytes = run.Bytes * fanIn
	}
	d.hintOnce(t, c, h)
}

// needsLook reports whether a cell may have a merge now that no hint leads to.
func (d *Dispatcher) needsLook(t *table, c *cell) bool {
	return d.quiet(t, c) || pressed(t.Table) || mayWasteSpace(t.Table) || t.Forced(catalog.Place{Cell: c.Cell}) || d.purgeDue(t, c)
}

// hasHintFor reports whether the cell's last hint is for the block of a size that holds a number.
func (*table) hasHintFor(c *cell, number, size uint64) bool {
	n := len(c.hints)
	return n > 0 && c.hints[n-1].size == size && c.hints[n-1].number/size == number/size
}
