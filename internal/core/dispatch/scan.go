package dispatch

import (
	"math"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The catalog's index sums up the unrest of each range of cells. A scan reads only the ranges that it wants by that, and
// notes their cells (noting.go). Of the others it keeps just the time at which the first will be wanted (later.go).

const (
	// One step of the loop does this much work, which takes under a millisecond. Reading a run counts as 1.
	scanStepWork = 4096
	// Tables take turns of this much, so that a huge one keeps no other waiting.
	scanTurnWork = 1024
	// Noting a cell that is not at rest, or a run in it, counts as this much more.
	cellWork, runWork = 24, 2
	// Asking the index counts as this much, and is done again after so many runs that were read in vain.
	skipWork = 32
	// A cell with more runs than this is not taken to be at rest.
	maxRunsAtRest = 64
	// No further scan has a turn while this many wait for the disk.
	maxReadingScans = 64
	// No further table's scan begins by itself while this many wait for a turn.
	maxOpenScans = 4096
)

// A scanGoal says which cells a scan wants.
type scanGoal uint8

const (
	// Those that may have a merge now. Only its runs tell whether a cell that is not yet quiet has a complete block.
	anyWork scanGoal = iota
	// The same, for a worker that honours cut keys, of those that have full runs.
	workForCutters
	// Those to which time soon brings a merge.
	dueWork
	// Those to which time ever does.
	futureWork
	// Those that an operator's merge has yet to change.
	forcedWork
)

var allCells = &tampv1.Cells{}

// A cellRange is the cells from one to another, both included, or to the table's end.
type cellRange struct {
	first, last catalog.Cell
	toEnd       bool
}

func (r cellRange) endsBefore(c catalog.Cell) bool { return !r.toEnd && r.last.Compare(c) < 0 }

func rangeOf(cells *tampv1.Cells) cellRange {
	minWindow, maxWindow := runstore.WindowsOf(cells)
	return cellRange{
		catalog.Cell{Partition: cells.GetPartition(), Window: minWindow},
		catalog.Cell{Partition: cells.GetPartition(), Window: maxWindow},
		cells.Partition == nil,
	}
}

// A scan derives hints and timers from a table's runs, a few at a time. What changes meanwhile is reported by the
// catalog as usual, so it does not matter whether the scan sees that too.
type scan struct {
	table *table
	era   int // The table's, when it began.
	goal  scanGoal
	cellRange
	cells *tampv1.Cells
	// The position up to which merges are forced there.
	forced catalog.Position
	// Its one cell has lately changed.
	recent    bool
	ofBacklog bool

	next catalog.Place
	// Set while it is in the middle of a cell, with the last run that it saw.
	inCell     bool
	lastNumber uint64
	lastBytes  uint64
	// How many of that cell's runs so far wait for a slot, whether those are more than the leader had counted, and how fast they came.
	waitingRuns int
	foundRuns   bool
	arrivals    arrivals
	// How many cells it has noted that only wait for time.
	early int
}

// scans are those of one table.
type scans struct {
	// A change of policy starts an era, and ends the scans of the one before.
	era                 int
	openScans, dueScans int
	// These wait until the table has few ready cells.
	pausedScans []*scan
}

func newScan(t *table, goal scanGoal, r cellRange) *scan {
	s := &scan{table: t, era: t.era, goal: goal, cellRange: r, cells: allCells, next: catalog.Place{Cell: r.first}}
	if goal == workForCutters || r.first == r.last {
		s.forced = lastForced(t)
	}
	return s
}

func lastForced(t *table) catalog.Position {
	if forced := t.ForcedMerges(); len(forced) > 0 {
		return catalog.Position(forced[len(forced)-1].GetThrough())
	}
	return 0
}

func (d *Dispatcher) startScan(s *scan) {
	s.count(+1)
	d.scans = append(d.scans, s)
}

func (s *scan) count(sign int) {
	if s.table.openScans += sign; s.goal == dueWork {
		s.table.dueScans += sign
	}
}

// scanCell finds the work of a cell that has lately changed.
func (d *Dispatcher) scanCell(t *table, c catalog.Cell) {
	s := newScan(t, anyWork, cellRange{first: c, last: c})
	s.recent = true
	d.startScan(s)
}

// scanTable finds all of a table's work. One that has none yet needs no state, and may stay asleep.
func (d *Dispatcher) scanTable(of *catalog.Table) {
	if !of.Restless() {
		return
	}
	u, sieve := of.Unrest(), d.newSieve(of, anyWork, 0)
	if sieve.wants(u) {
		d.startScan(newScan(d.table(d.catalog.Awake(of)), anyWork, rangeOf(allCells)))
	}
	d.leave(&sieve, rangeOf(allCells))
	d.scanAllForced(of)
}

func (d *Dispatcher) scanAllForced(of *catalog.Table) {
	for _, f := range of.ForcedMerges() {
		if through := catalog.Position(f.GetThrough()); of.Unrest().Forcible <= through {
			d.scanForced(d.catalog.Awake(of), f.GetCells(), through)
		}
	}
}

// Forced implements catalog.Observer.
func (d *Dispatcher) Forced(of *catalog.Table, cells *tampv1.Cells) {
	if of.Planned() {
		d.scanForced(of, cells, math.MaxUint64-1)
	}
}

func (d *Dispatcher) scanForced(of *catalog.Table, cells *tampv1.Cells, through catalog.Position) {
	s := newScan(d.table(of), forcedWork, rangeOf(cells))
	s.cells, s.forced = cells, through
	d.startScan(s)
}

// TableChanged implements catalog.Observer. It starts to derive the table's work afresh. The catalog goes on to
// report each of its waiting jobs.
func (d *Dispatcher) TableChanged(of *catalog.Table) {
	d.later.remove(of.ID())
	d.dropBacklog(of.ID())
	for _, f := range d.formats {
		f.aside.Delete(of.ID())
	}
	if t := d.tables[of.ID()]; t != nil {
		d.reset(t)
	}
	d.scanTable(of)
}

func (d *Dispatcher) reset(t *table) {
	for _, jobs := range t.waiting {
		for _, w := range jobs.items {
			delete(d.retries.due, w.ID)
		}
	}
	t.count(workload{jobs: t.ready.jobs, jobBytes: t.ready.jobBytes}.negated())
	t.waiting, t.scans = newWaitingJobs(), scans{era: t.era + 1}
	// The scan brings each cell up to date, and jobs go on meanwhile. But hints are for blocks of one fan-in.
	if fanIn := t.Spec().GetPolicy().GetFanIn(); !t.Planned() || fanIn != t.fanIn {
		d.forgetCells(t)
		t.fanIn = fanIn
	}
	if t.Dropped() {
		t.format.tentative -= t.unsettled
		d.forgetTable(t)
	} else if t.WorkKind() != t.format.name {
		t.moveTo(d.formatOf(t.Table))
	}
}

// scanning reports whether the leader may have yet to find some of a table's cells.
func (d *Dispatcher) scanning(t *table) bool {
	return t.openScans > 0 || t.backlog != nil || (d.walking && d.walked < t.ID() && t.Restless())
}

func (d *Dispatcher) canScan() bool {
	return (d.walking || len(d.scans) > 0) && len(d.reading) < maxReadingScans
}

// walkTables starts the scans of some more of the tables that a new leader finds restless.
func (d *Dispatcher) walkTables() {
	left := min(scanStepWork/cellWork, maxOpenScans-len(d.scans))
	if !d.walking || left <= 0 {
		return
	}
	for t := range d.catalog.RestlessAfter(d.walked) {
		d.scanTable(t)
		if d.walked, left = t.ID(), left-1; left == 0 {
			return
		}
	}
	d.walking = false
}

func (d *Dispatcher) scanStep() {
	d.walkTables()
	d.scanWhatIsDue()
	d.reviveTables()
	left := scanStepWork
	// Those that wait for the disk go first, or what they have read might leave memory again.
	for n := len(d.reading); n > 0 && left > scanTurnWork; n-- {
		left -= d.giveTurn(popFirst(&d.reading))
	}
	for left > 0 && len(d.scans) > 0 && len(d.reading) < maxReadingScans {
		left -= d.giveTurn(popFirst(&d.scans))
	}
}

func popFirst[T any](queue *[]*T) *T {
	first := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return first
}

func (d *Dispatcher) giveTurn(s *scan) (work int) {
	switch t := s.table; {
	case s.era != t.era:
		return 1
	case !s.recent && d.hasEnoughReady(t):
		t.pausedScans = append(t.pausedScans, s)
		return 1
	}
	ready := s.table.turns.len
	work, end := d.scanTurn(s, d.noteRuns)
	switch end {
	case scanGoesOn:
		d.scans = append(d.scans, s)
	case scanReads:
		d.reading = append(d.reading, s)
	case scanEnded:
		s.count(-1)
	}
	if s.ofBacklog {
		d.foundAgain(s.table, s.table.turns.len-ready, end == scanEnded)
	}
	return max(work, cellWork)
}

// resumeScans follows a look at a table's ready cells.
func (d *Dispatcher) resumeScans(t *table) {
	if (len(t.pausedScans) > 0 || t.backlog != nil) && !d.hasEnoughReady(t) {
		d.scans, t.pausedScans = append(d.scans, t.pausedScans...), nil
		d.scanBacklog(t)
	}
}

type turnEnd uint8

const (
	scanGoesOn turnEnd = iota
	scanReads
	scanEnded
)

// A visitor takes the next runs of a cell that a scan wants, and returns the work that they were.
type visitor func(s *scan, runs []seenRun, endsCell bool) (work int)

func (d *Dispatcher) scanTurn(s *scan, visit visitor) (work int, end turnEnd) {
	sieve, from, more := d.newSieve(s.table.Table, s.goal, s.forced), s.next.Cell, true
	inMemory := s.table.Try(func() {
		for more && work < scanTurnWork {
			if s.next.Position == 0 && (s.toEnd || s.next.Cell != s.last) {
				work += skipWork
				s.next.Cell, more = s.table.SkipResting(s.next.Cell, sieve.wants)
			}
			more = more && !s.endsBefore(s.next.Cell) && d.readOn(s, &sieve, visit, &work)
		}
	})
	s.next.Cell = s.next.Detached()
	d.leave(&sieve, cellRange{from, s.next.Cell, !more && (s.toEnd || from != s.last)})
	switch {
	case !inMemory:
		return work, scanReads
	case more:
		return work, scanGoesOn
	}
	return work, scanEnded
}

// readOn reads until the turn is over, or it is time to ask the index again, and reports whether any run may be left.
// It may be abandoned at any read, so the scan moves on only past runs that it has dealt with.
func (d *Dispatcher) readOn(s *scan, sieve *sieve, visit visitor, work *int) (more bool) {
	runs, inVain := d.view[:0], 0
	take := func(endsCell bool) {
		if !s.inCell && endsCell && !sieve.wantsCell(runs) {
			inVain += len(runs)
		} else {
			inVain, *work = 0, *work+visit(s, runs, endsCell)
		}
		s.inCell, runs = !endsCell, runs[:0]
		d.view = runs
	}
	for run := range s.table.StoredFrom(s.next) {
		if n := len(runs); n > 0 && run.Cell != runs[0].Cell {
			take(true)
		} else if n == maxRunsAtRest {
			if !s.inCell && d.sparesDeepCell(s, run.Cell) {
				s.next = catalog.Place{Cell: run.Cell, Position: math.MaxUint64}
				s.inCell = true
				return true
			}
			take(false)
		}
		if len(runs) == 0 {
			if s.inCell = s.inCell && run.Cell == s.next.Cell; s.inCell {
				s.next = run.Place
			} else if run.Cell != s.next.Cell {
				s.next = catalog.Place{Cell: run.Cell}
			}
			if s.endsBefore(run.Cell) {
				return false
			} else if *work >= scanTurnWork || inVain >= skipWork {
				return true
			}
		}
		if *work++; run.In(s.cells) && s.table.Live(run) {
			runs = append(runs, seenRun{Run: *run, Facts: run.Facts()})
		} else if *work >= scanTurnWork {
			s.next.Position = run.Position + 1
			return true
		}
	}
	if len(runs) > 0 {
		take(true)
	}
	return false
}
