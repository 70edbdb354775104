package catalog

import (
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A drop can cover millions of runs, and other tables must not wait for it. So it takes effect by a mark, which
// names some cells and the table's last position at that moment. From then on the runs under the mark are in no
// listing, plan or backup, and their jobs are late. They stay in the pages, where the orphan sweep takes them for
// live, until tidying makes them garbage. Each entry tidies a bounded amount, so a small drop is over in its own entry.
//
// Later runs have higher positions, so the marked runs of a cell are always its oldest. A table's marks are tidied in
// order, and never withdrawn. Until they are gone, the table's totals still count the runs under them.

const (
	// An entry tidies about this many runs, which takes some 2 ms.
	tidyRunsPerEntry = 8192
	// Finding the next stretch of marked runs costs as much as tidying this many.
	tidySeekCost = 16
	// Runs leave this many bytes at a time, which bounds the scratch space and each garbage record.
	tidyStepBytes = 32 << 10
)

type mark struct {
	cells   *tampv1.Cells
	through uint64
	// The newest backup that names the runs. Later ones were made without them.
	lastHold uint64
	// Where tidying goes on.
	next Place
	// If a commit replaced the cells: its first run, which must be in the store before these files go.
	output Place
	from   origin
}

// markedThrough returns the position up to which a cell's runs are dropped, or 0.
func (l *runList) markedThrough(cell Cell) (position uint64) {
	for i := range l.marks {
		if cell.In(l.marks[i].cells) {
			position = l.marks[i].through
		}
	}
	return position
}

// markOver returns the index of the first mark that covers a run, or -1.
func (l *runList) markOver(at Place) int {
	return slices.IndexFunc(l.marks, func(m mark) bool { return at.Position <= m.through && at.In(m.cells) })
}

// unmarked passes on the stretches of some packed runs that no mark covers.
func (l *runList) unmarked(yield func(string) bool) func(string) bool {
	if len(l.marks) == 0 {
		return yield
	}
	return func(packed string) bool {
		start, end := 0, 0
		for run := range eachRun(packed) {
			if run.Position <= l.markedThrough(run.Cell) {
				if start < end && !yield(packed[start:end]) {
					return false
				}
				start = end + len(run.record)
			}
			end += len(run.record)
		}
		return start == end || yield(packed[start:end])
	}
}

// Tidying reports whether the table has dropped runs that are not garbage yet.
func (t *tableState) Tidying() bool { return len(t.runs.marks) > 0 }

// Tidying reports whether any table has. Every entry does some of that work, so the leader should log some.
func (c *Catalog) Tidying() bool { return c.tidying.Len() > 0 }

// dropCells empties whole cells, so no row that they hid can show again.
func (c *Catalog) dropCells(t *Table, cells *tampv1.Cells) { c.dropMarked(t, mark{cells: cells}) }

func (c *Catalog) dropMarked(t *Table, m mark) {
	if t.size.runs == 0 {
		return
	}
	c.cancelIn(t, func(s Span) bool { return s.In(m.cells) })
	t.runs.flushAll() // A slab would go on counting from a run that is dropped.
	m.through, m.next = t.lastPosition, firstPlaceIn(m.cells)
	if holds := c.backups.inForce(); len(holds) > 0 {
		m.lastHold = holds[len(holds)-1].Number
	}
	if !t.Tidying() && c.tidyMark(t, &m, true) {
		return
	}
	c.raiseVersion(t)
	t.history.restart(t.version) // Nobody knows yet which cells have changed, so followers list again.
	t.runs.marks = append(slices.Clip(t.runs.marks), m)
	c.tidying.Set(t.table, t)
}

// tidy spends what is left of the entry's budget.
func (c *Catalog) tidy() {
	for c.tidyBudget > 0 && c.Tidying() {
		_, t, _ := c.tidying.Min()
		c.touch(t)
		marks := slices.Clone(t.runs.marks)
		for len(marks) > 0 && c.tidyMark(t, &marks[0], false) {
			marks = marks[1:]
		}
		t.runs.marks = marks
		if len(marks) == 0 {
			c.tidying.Delete(t.table)
			c.noteIfSpent(t)
		}
	}
}

// tidyMark makes garbage of a mark's runs while the budget lasts, and reports whether none is left.
// If the runs are still listed, it also tells readers that they have gone.
func (c *Catalog) tidyMark(t *Table, m *mark, listed bool) (done bool) {
	c.touch(t)
	for more := true; more; {
		if c.tidyBudget <= 0 {
			return false
		}
		var (
			counter     pairCounter
			first, last Place
			packed      = c.tidied[:0]
		)
		end := t.runs.stretch(m.cells, m.through, m.next, func(run *Run) bool {
			// The run that ends a step stays for now, but its pair with the one before goes.
			counter.see(&t.tableState, run.Cell, run.Bytes, new(run.Facts()))
			if len(packed) >= tidyStepBytes {
				return false
			}
			if len(packed) == 0 {
				first = run.Place
			}
			if listed && (len(packed) == 0 || run.Cell != last.Cell) {
				c.raiseVersion(t)
				t.history.record(t, Span{run.Cell, run.Position, m.through})
			}
			last, packed = run.Place, append(packed, run.record...)
			c.tidyBudget--
			return true
		})
		c.tidied, m.next, more = packed, Place{end.next.Detached(), end.next.Position}, end.more
		t.lowestWindow = min(t.lowestWindow, end.window)
		c.tidyBudget -= tidySeekCost
		if len(packed) > 0 {
			holds := c.backups.inForce()
			named, _ := findHold(holds, m.lastHold+1)
			runs := c.leavingRuns.read(string(packed), holds[:named])
			c.discard(t, runs, m.output, m.from)
			t.runs.splice(first, last, "")
			runs.overlaidRows = counter.overlaidRows
			c.setSize(t, t.size.minus(runs.size), t.pairs-counter.pairs)
		}
	}
	return true
}

func firstPlaceIn(cells *tampv1.Cells) Place {
	minWindow, _ := windowsOf(cells)
	return Place{Cell: Cell{cells.GetPartition(), minWindow}}
}

// A stretchEnd says where the next stretch may start, and whether there can be one.
type stretchEnd struct {
	next Place
	more bool
	// That of the run which ended the stretch by not belonging to it, if one did.
	window int64
}

// stretch shows visit the adjacent runs from a place on, marked or not, for as long as they are in some cells and
// not past a position.
func (l *runList) stretch(cells *tampv1.Cells, through uint64, from Place, visit func(*Run) bool) stretchEnd {
	for run := range l.stored(from) {
		if !run.In(cells) || run.Position > through {
			next := cellAfter(run.Cell, cells)
			return stretchEnd{Place{Cell: next}, cells.Partition == nil || next.Partition == cells.GetPartition(), run.Window}
		}
		if !visit(run) {
			return stretchEnd{run.Place, true, math.MaxInt64}
		}
	}
	return stretchEnd{window: math.MaxInt64}
}

// cellAfter returns the first cell after another whose window is among those of some cells.
func cellAfter(cell Cell, cells *tampv1.Cells) Cell {
	minWindow, maxWindow := windowsOf(cells)
	if cell.Window >= maxWindow {
		return Cell{cell.Partition + "\x00", minWindow} // The least label after this one.
	}
	return Cell{cell.Partition, max(cell.Window+1, minWindow)}
}

func saveMarks(marks []mark) (saved []*wire.SavedMark) {
	for _, m := range marks {
		places := appendOrigin(appendPlace(appendPlace(nil, m.next), m.output), m.from)
		saved = append(saved, &wire.SavedMark{Cells: m.cells, Through: m.through, LastHold: m.lastHold, Places: places})
	}
	return saved
}

func (c *Catalog) loadMarks(t *Table, marks []*wire.SavedMark) {
	for _, saved := range marks {
		r := reader{s: string(saved.GetPlaces())}
		t.runs.marks = append(t.runs.marks, mark{
			cells: clone(saved.GetCells()), through: saved.GetThrough(), lastHold: saved.GetLastHold(),
			next: r.place(), output: r.place(), from: r.origin(),
		})
		c.tidying.Set(t.table, t)
	}
}
