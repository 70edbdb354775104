package dispatch

import (
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// One step of the loop reads this many runs, which takes under a millisecond.
	scanStepRuns = 256
	// Tables take turns of this many, so that a huge one keeps no other waiting.
	scanTurnRuns = 128
)

// A scan derives hints and timers from a table's runs, a few at a time. What changes meanwhile is reported by the
// catalog as usual, so it does not matter whether the scan sees that too.
type scan struct {
	table *catalog.Table
	cells *tampv1.Cells
	next  catalog.Place
	// The last run that it saw.
	lastCell   catalog.Cell
	lastNumber uint64
	lastBytes  uint64
	cell       *cell
}

func onlyCell(c catalog.Cell) *tampv1.Cells {
	return &tampv1.Cells{Partition: new(c.Partition), MinWindow: new(c.Window), MaxWindow: new(c.Window)}
}

// startScan scans some cells, or all if that is nil.
func (d *Dispatcher) startScan(t *catalog.Table, cells *tampv1.Cells) {
	if s := newScan(t, cells); s != nil {
		d.scans = append(d.scans, s)
	}
}

// newScan returns nil if there is nothing to find.
func newScan(t *catalog.Table, cells *tampv1.Cells) *scan {
	if !planned(t) || t.Bytes() == 0 {
		return nil
	}
	s := &scan{table: t, cells: cells}
	if cells == nil {
		s.cells = &tampv1.Cells{}
	}
	s.next.Partition, s.next.Window = s.cells.GetPartition(), math.MinInt64
	if s.cells.MinWindow != nil {
		s.next.Window = s.cells.GetMinWindow()
	}
	return s
}

// Forced implements catalog.Observer.
func (d *Dispatcher) Forced(t *catalog.Table, cells *tampv1.Cells) { d.startScan(t, cells) }

// TableChanged implements catalog.Observer. It starts to derive the table's work afresh. The catalog goes on to
// report each of its waiting jobs.
func (d *Dispatcher) TableChanged(of *catalog.Table) {
	d.scans = slices.DeleteFunc(d.scans, func(s *scan) bool { return s.table == of })
	d.startScan(of, nil)
	t := d.tables[of.ID()]
	if t == nil {
		return
	}
	for _, w := range slices.Concat(t.plainJobs.items, t.cutJobs.items) {
		delete(d.retries.due, w.ID)
	}
	t.count(workload{jobs: t.ready.jobs, jobBytes: t.ready.jobBytes}.negated())
	t.waitingJobs, t.asideCells, t.isAside = newWaitingJobs(), nil, nil
	// The scan brings each cell up to date, which costs far less than making them all again. But hints are
	// for blocks of one fan-in.
	if fanIn := of.Spec().GetPolicy().GetFanIn(); !planned(of) || fanIn != t.fanIn {
		d.timers.remove(t)
		t.count(t.ready.negated())
		t.cells, t.fanIn = newCells(), fanIn
	}
	if of.Dropped() {
		t.format.tentative -= t.unsettled
		t.format.queue.remove(t)
		delete(d.tables, of.ID())
	}
}

func (d *Dispatcher) scanning(t *catalog.Table) bool {
	return slices.ContainsFunc(d.scans, func(s *scan) bool { return s.table == t })
}

func (d *Dispatcher) scanStep() {
	for left := scanStepRuns; left > 0 && len(d.scans) > 0; {
		s := d.scans[0]
		read, done := d.scanTurn(s)
		d.scans[0] = nil
		d.scans, left = d.scans[1:], left-read-1
		if !done {
			d.scans = append(d.scans, s)
		}
	}
}

func (d *Dispatcher) scanTurn(s *scan) (read int, done bool) {
	for run := range s.table.StoredFrom(s.next) {
		if read == scanTurnRuns {
			s.next = run.Place
			return read, false
		}
		read++
		if run.In(s.cells) {
			if s.table.Live(run) {
				d.scanRun(s, run)
			}
		} else if s.cells.Partition != nil {
			break // It is past the last window of the only partition.
		}
	}
	return read, true
}

func (d *Dispatcher) scanRun(s *scan, run *catalog.Run) {
	facts, oldest := run.Facts(), s.lastBytes == 0 || s.lastCell != run.Cell
	previousNumber, previousBytes := s.lastNumber, s.lastBytes
	s.lastCell, s.lastNumber, s.lastBytes = run.Cell, facts.First, run.Bytes
	if oldest && !facts.Tombstones.NeedPurge(true) {
		return
	}
	t := d.table(s.table)
	c, known := t.findCell(run.Cell)
	if !known {
		c.tombstoneMs = runstore.Never // The scan will see them all.
	}
	if s.cell != c {
		// The scan derives its hints afresh, and they must not count twice.
		s.cell = c
		for len(c.hints) > 0 {
			t.dropHint(c)
		}
	}
	c.spaceUntried, c.quietUntried = true, true
	c.tombstoneMs = min(c.tombstoneMs, facts.TombstoneMs)
	if d.needsLook(t, c) {
		d.makeReady(t, c)
	} else {
		d.setTimer(t, c)
	}
	if oldest {
		return
	}
	// Only a block with two runs can have work, and the smallest that has these two is where to start.
	fanIn := uint64(t.Spec().GetPolicy().GetFanIn())
	h := hint{position: run.Position, number: facts.First, size: commonBlock(previousNumber, facts.First, fanIn)}
	if h.size > fanIn && t.hasHintFor(c, previousNumber, fanIn) {
		return // That hint leads to this block too.
	}
	// A block counts towards holding writers back only if it is sure to merge, on any worker.
	if h.size == fanIn && previousBytes <= 2*run.Bytes && !facts.Full {
		h.bytes = run.Bytes * fanIn
	}
	d.hintOnce(t, c, h)
}

// needsLook reports whether a cell may have a merge now that no hint leads to.
func (d *Dispatcher) needsLook(t *table, c *cell) bool {
	policy := t.Spec().GetPolicy()
	return c.arrivedMs+int64(policy.GetQuietMs()) <= d.ageMs() || pressed(t.Table) || mayWasteSpace(t.Table) || t.Forced(catalog.Place{Cell: c.Cell}) ||
		(c.tombstoneMs != runstore.Never && purgeDueMs(policy, c.tombstoneMs) <= d.ageMs())
}

// hasHintFor reports whether the cell's last hint is for the block of a size that holds a number.
func (*table) hasHintFor(c *cell, number, size uint64) bool {
	n := len(c.hints)
	return n > 0 && c.hints[n-1].size == size && c.hints[n-1].number/size == number/size
}
