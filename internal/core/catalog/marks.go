package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A drop can cover millions of runs, and other tables must not wait for it. So it takes effect by a mark, which
// names some cells and the table's last position at that moment. From then on the runs under the mark are in no
// listing, plan or backup, and their jobs are late. They stay in the pages, where the orphan sweep takes them for
// live, until tidying makes them garbage. A drop tidies a bounded amount itself, so a small one is over at once.
// The leader logs a command for each further step.
//
// Later runs have higher positions, so the marked runs of a cell are always its oldest. A table's marks are tidied in
// order, and never withdrawn. totals.go keeps their runs out of what readers are told.

const (
	// An entry tidies about this many runs, which takes a millisecond or two.
	tidyRunsPerEntry = 4096
	// Of those, this many may be of earlier entries' drops. Every commit of the shard waits for a few such steps.
	tidyOldRunsPerEntry = tidyRunsPerEntry / 2
	// Finding the next stretch of marked runs costs as much as tidying this many.
	tidySeekCost = 16
	// Runs leave about this many files at a time, which bounds the scratch space. Each step is one removal, and the log
	// names removals by their numbers, so a step must not depend on how runs are packed.
	tidyStepFiles = 256
)

func init() {
	register[*wire.Command_Tidy]((*wire.Command).GetTidy, command[uint64]{needs: (*Catalog).needsOfTidy, apply: (*Catalog).tidy})
}

// tidyCost is how many runs one with so many files counts as.
func tidyCost(files uint64) int { return 1 + int(files/8) }

// Tidying reports whether the table has dropped runs that are not garbage yet.
func (t *tableState) Tidying() bool { return len(t.runs.Marks) > 0 }

// Tidying reports whether any table has.
func (c *Catalog) Tidying() bool { return c.tidying.Len() > 0 }

// dropCells empties whole cells, so no row that they hid can show again.
func (c *Catalog) dropCells(t *Table, cells *tampv1.Cells) {
	c.dropMarked(t, runstore.Mark{Cells: cells})
}

func (c *Catalog) dropMarked(t *Table, m runstore.Mark) {
	if t.size.runs == 0 {
		return
	}
	c.cancelIn(t, func(s Span) bool { return s.In(m.Cells) })
	t.runs.FlushAll() // A slab would go on counting from a run that is dropped.
	m.Through, m.Next = t.lastPosition, runstore.FirstPlaceIn(m.Cells)
	if holds := c.backups.inForce(); len(holds) > 0 {
		m.LastHold = holds[len(holds)-1].Number
	}
	if !t.Tidying() && c.tidyMark(t, &m, true) {
		return
	}
	c.raiseVersion(t)
	t.history.restart(t.version) // Nobody knows yet which cells have changed, so followers list again.
	t.runs.Marks = append(slices.Clip(t.runs.Marks), m)
	t.noteMarks()
	c.tidying.Insert(t.table)
}

// NextTidy returns the next step of tidying among those that need no read, or nil.
func (c *Catalog) NextTidy() (next *wire.Command) {
	const maxTried = 4
	if c.tidyPaused.logging {
		return nil
	}
	tried := 0
	c.tidying.Scan(func(id TableID) bool {
		if cmd := (&wire.Command{Op: &wire.Command_Tidy{Tidy: uint64(id)}}); c.ReadyFor(cmd.Step()) {
			next = cmd
		}
		tried++
		return next == nil && tried < maxTried
	})
	return next
}

// tidy spends what is left of the entry's budget on a table.
func (c *Catalog) tidy(id uint64) *wire.Outcome {
	t := c.table(TableID(id))
	if t == nil || !t.Tidying() {
		return &wire.Outcome{}
	}
	c.touch(t)
	c.tidyBudget = min(c.tidyBudget, tidyOldRunsPerEntry)
	marks := slices.Clone(t.runs.Marks)
	for len(marks) > 0 && c.tidyMark(t, &marks[0], false) {
		marks = marks[1:]
	}
	if t.runs.Marks = marks; len(marks) == 0 {
		t.marked = markedRuns{}
		c.tidying.Delete(t.table)
		c.noteIfSpent(t)
	}
	c.followKeepers(t, false)
	return &wire.Outcome{}
}

// tidyMark makes garbage of a mark's runs while the budget lasts, and reports whether none is left.
// If the runs are still listed, it also tells readers that they have gone.
func (c *Catalog) tidyMark(t *Table, m *runstore.Mark, listed bool) (done bool) {
	c.touch(t)
	for more := true; more; {
		if c.tidyBudget <= 0 {
			return false
		}
		var (
			counter     runstore.PairCounter
			first, last Place
			files       uint64
			packed      = c.tidied[:0]
		)
		end := t.runs.Stretch(m.Cells, m.Through, m.Next, func(run *Run) bool {
			// The run that ends a step stays for now, but its pair with the one before goes.
			counter.See(t.NewestWins(), run.Cell, run.Bytes, new(run.Facts()))
			if files >= tidyStepFiles {
				return false
			}
			if len(packed) == 0 {
				first = run.Place
			}
			if listed && (len(packed) == 0 || run.Cell != last.Cell) {
				c.raiseVersion(t)
				t.history.record(t, Span{Cell: run.Cell, First: run.Position, Last: m.Through})
			}
			last, packed = run.Place, append(packed, run.Record...)
			files += run.Facts().Files
			c.tidyBudget -= tidyCost(run.Facts().Files)
			return true
		})
		c.tidied, m.Next, more = packed, Place{Cell: end.Next.Detached(), Position: end.Next.Position}, end.More
		t.lowestWindow = min(t.lowestWindow, end.Window)
		c.tidyBudget -= tidySeekCost
		if len(packed) > 0 {
			holds := c.backups.inForce()
			named, _ := findHold(holds, m.LastHold+1)
			gone := string(packed)
			runs := c.leavingRuns.read(gone, holds[:named], nil)
			c.discard(t, runs, m.Successor)
			undoing.of(c).noteDrop(t, gone)
			t.runs.Splice(first, last, "")
			c.noteDropped(t, gone)
			runs.overlaidRows = counter.OverlaidRows
			c.setSize(t, t.size.minus(runs.size), t.pairs-counter.Pairs)
			if !listed {
				t.marked.tidied = t.marked.tidied.plus(tally{runs.size, counter.Pairs})
			}
		}
	}
	return true
}

func saveMarks(marks []runstore.Mark) (saved []*wire.SavedMark) {
	for _, m := range marks {
		places := runstore.AppendSuccessor(runstore.AppendPlace(nil, m.Next), m.Successor)
		saved = append(saved, &wire.SavedMark{Cells: m.Cells, Through: uint64(m.Through), LastHold: m.LastHold, Places: places})
	}
	return saved
}

func (c *Catalog) loadMarks(t *Table, marks []*wire.SavedMark) {
	for _, saved := range marks {
		r := runstore.NewReader(string(saved.GetPlaces()))
		t.runs.Marks = append(t.runs.Marks, runstore.Mark{
			Cells: clone(saved.GetCells()), Through: Position(saved.GetThrough()), LastHold: saved.GetLastHold(),
			Next: r.Place(), Successor: r.Successor(),
		})
	}
	if t.Tidying() {
		t.noteMarks()
		c.tidying.Insert(t.table)
	}
}
