package dispatch

import (
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// One step of the loop does this much work, which takes under a millisecond. Reading a run counts as 1.
	scanStepWork = 4096
	// Tables take turns of this much, so that a huge one keeps no other waiting.
	scanTurnWork = 1024
	// Noting a cell that is not at rest, or a run in it, counts as this much more.
	cellWork, runWork = 24, 2
	// A cell with more runs than this is not taken to be at rest.
	maxRunsAtRest = 64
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
	// recent says that its one cell has lately changed, and fellQuiet that it has just fallen quiet.
	recent, fellQuiet bool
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
	for _, jobs := range t.waiting {
		for _, w := range jobs.items {
			delete(d.retries.due, w.ID)
		}
	}
	t.count(workload{jobs: t.ready.jobs, jobBytes: t.ready.jobBytes}.negated())
	t.waiting, t.asideCells, t.isAside = newWaitingJobs(), nil, nil
	// The scan brings each cell up to date, which costs far less than making them all again. But hints are
	// for blocks of one fan-in.
	if fanIn := of.Spec().GetPolicy().GetFanIn(); !planned(of) || fanIn != t.fanIn {
		d.timers.remove(t)
		d.cellTimers -= t.timers.len()
		t.count(t.ready.negated())
		if len(t.known) > 0 {
			clear(d.cache)
		}
		t.cells, t.fanIn = newCells(), fanIn
	}
	if of.Dropped() {
		t.format.tentative -= t.unsettled
		t.format.queue.remove(t)
		delete(d.tables, of.ID())
	} else if of.WorkKind() != t.format.name {
		t.moveTo(d.formatOf(of))
	}
}

func (d *Dispatcher) scanning(t *catalog.Table) bool {
	return slices.ContainsFunc(d.scans, func(s *scan) bool { return s.table == t })
}

func (d *Dispatcher) scanStep() {
	if len(d.scans) == 0 {
		d.quietSoon = nil
	}
	d.scanQuiet()
	for left := scanStepWork; left > 0 && len(d.scans) > 0; {
		s := d.scans[0]
		work, done := d.scanTurn(s)
		d.scans[0] = nil
		d.scans, left = d.scans[1:], left-max(work, cellWork)
		if !done {
			d.scans = append(d.scans, s)
		}
	}
}

// scanTurn gathers each cell's runs before it notes anything of them, since most cells of a large table are at rest.
func (d *Dispatcher) scanTurn(s *scan) (work int, done bool) {
	runs := d.view[:0]
	defer func() { d.view = runs }()
	for run := range s.table.StoredFrom(s.next) {
		if n := len(runs); n > 0 && (run.Cell != runs[0].Cell || n == maxRunsAtRest) {
			work += d.scanRuns(s, runs, run.Cell != runs[0].Cell)
			runs = runs[:0]
		}
		if len(runs) == 0 && work >= scanTurnWork {
			s.next = run.Place
			return work, false
		}
		work++
		if run.In(s.cells) {
			if s.table.Live(run) {
				runs = append(runs, seenRun{Run: *run, Facts: run.Facts()})
			}
		} else if s.cells.Partition != nil {
			break // It is past the last window of the only partition.
		}
	}
	return work + d.scanRuns(s, runs, true), true
}

// scanRuns takes the next runs of one cell, and returns the work that they were.
func (d *Dispatcher) scanRuns(s *scan, runs []seenRun, endsCell bool) (work int) {
	if len(runs) == 0 {
		return 0
	}
	beginsCell := s.lastBytes == 0 || s.lastCell != runs[0].Cell
	if beginsCell && endsCell && settled(s.table, runs) {
		oldest := oldestTombstoneMs(s.table, runs)
		if oldest == runstore.Never {
			return 0
		}
		t := d.table(s.table)
		c := t.scannedCell(runs, true)
		c.tombstoneMs = min(c.tombstoneMs, oldest)
		if d.purgeDue(t, c) {
			d.makeReady(t, c)
		} else {
			d.setTimer(t, c)
		}
		return cellWork
	}
	t := d.table(s.table)
	c := t.scannedCell(runs, endsCell)
	if s.cell != c {
		// The scan derives its hints afresh, and they must not count twice.
		s.cell = c
		for len(c.hints) > 0 {
			t.dropHint(c)
		}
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
		s.lastCell, s.lastNumber, s.lastBytes = run.Cell, run.First, run.Bytes
	}
	if slices.ContainsFunc(c.hints, hint.isBlock) {
		t.noteLatest(c)
		d.noteFresh(t, c)
	} else if s.recent && len(c.hints) > 0 {
		d.noteFresh(t, c)
	}
	if d.needsLook(t, c) {
		if d.makeReady(t, c); s.fellQuiet {
			d.noteFresh(t, c)
		}
		if forced := t.Forced(runs[0].Place); beginsCell && (forced || d.quiet(t, c)) && !slices.ContainsFunc(c.hints, hint.isBlock) {
			t.setReadyBytes(c, restlessBytes(t.Table, runs, forced))
		}
	} else {
		d.setTimer(t, c)
	}
	return cellWork + runWork*len(runs)
}

// scannedCell returns the cell of some runs. The scan will see all its tombstones, so a new one starts with none.
func (t *table) scannedCell(runs []seenRun, endsCell bool) *cell {
	newest := &runs[len(runs)-1]
	c := t.known[newest.Cell]
	if c == nil {
		facts := newest.Facts
		if !endsCell {
			facts, _ = t.Newest(newest.Cell)
		}
		c = t.addCell(newest.Cell)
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
