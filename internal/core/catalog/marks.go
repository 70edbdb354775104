package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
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
	// Runs leave about this many files at a time, which bounds the scratch space. Each step is one removal, and the log
	// names removals by their numbers, so a step must not depend on how runs are packed.
	tidyStepFiles = 256
)

func init() {
	register[*wire.Command_Tidy]((*wire.Command).GetTidy, command[uint64]{needs: (*lookahead).needsOfTidy, apply: (*applier).tidy})
}

// Tidying reports whether any table has.
func (ts *tableSet) Tidying() bool { return ts.tidying.Len() > 0 }

// dropCells empties whole cells, so no row that they hid can show again.
func (ap *applier) dropCells(t *Table, cells *tampv1.Cells) {
	ap.dropMarked(t, runstore.Mark{Cells: cells})
}

func (ap *applier) dropMarked(t *Table, m runstore.Mark) {
	if t.state.Size.Runs == 0 {
		return
	}
	ap.cancelIn(t, func(s Span) bool { return s.In(m.Cells) })
	t.state.RunList.FlushAll() // A slab would go on counting from a run that is dropped.
	m.Through, m.Next = t.state.LastPosition, runstore.FirstPlaceIn(m.Cells)
	if holds := ap.holds.backups.InForce(); len(holds) > 0 {
		m.LastHold = holds[len(holds)-1].Number
	}
	if !t.Tidying() && ap.tidyMark(t, &m, true) {
		return
	}
	ap.raiseVersion(t)
	t.history.restart(t.state.Version) // Nobody knows yet which cells have changed, so followers list again.
	ap.changeLog.note(t, ChangedWholly)
	t.state.RunList.Marks = append(slices.Clip(t.state.RunList.Marks), m)
	t.noteMarks()
	ap.tables.tidying.Insert(t.state.TableID)
}

// NextTidy returns the next step of tidying among those that need no read, or nil.
func (rd *Reader) NextTidy() (next *wire.Command) {
	const maxTried = 4
	if rd.tables.tidyPaused.logging {
		return nil
	}
	tried := 0
	rd.tables.tidying.Scan(func(id TableID) bool {
		if cmd := (&wire.Command{Op: &wire.Command_Tidy{Tidy: uint64(id)}}); rd.ahead.ReadyFor(cmd.Step()) {
			next = cmd
		}
		tried++
		return next == nil && tried < maxTried
	})
	return next
}

// tidy spends what is left of the entry's budget on a table.
func (ap *applier) tidy(id uint64) *wire.Outcome {
	t := ap.tables.table(TableID(id))
	if t == nil || !t.Tidying() {
		return &wire.Outcome{}
	}
	ap.touch(t)
	ap.tables.tidyBudget = min(ap.tables.tidyBudget, tidyOldRunsPerEntry)
	marks := slices.Clone(t.state.RunList.Marks)
	for len(marks) > 0 && ap.tidyMark(t, &marks[0], false) {
		marks = marks[1:]
	}
	if t.state.RunList.Marks = marks; len(marks) == 0 {
		t.state.Marked = table.MarkedRuns{}
		ap.tables.tidying.Delete(t.state.TableID)
		ap.noteIfSpent(t)
	}
	ap.followKeepers(t, false)
	return &wire.Outcome{}
}

// tidyMark makes garbage of a mark's runs while the budget lasts, and reports whether none is left.
// If the runs are still listed, it also tells readers that they have gone.
func (ap *applier) tidyMark(t *Table, m *runstore.Mark, listed bool) (done bool) {
	ap.touch(t)
	for more := true; more; {
		if ap.tables.tidyBudget <= 0 {
			return false
		}
		var (
			counter     runstore.PairCounter
			first, last Place
			files       uint64
			packed      = ap.tidied[:0]
		)
		end := t.state.RunList.Stretch(m.Cells, m.Through, m.Next, func(run *Run) bool {
			// The run that ends a step stays for now, but its pair with the one before goes.
			counter.See(t.NewestWins(), run.Cell, run.Bytes, new(run.Facts()))
			if files >= tidyStepFiles {
				return false
			}
			if len(packed) == 0 {
				first = run.Place
			}
			if listed && (len(packed) == 0 || run.Cell != last.Cell) {
				ap.raiseVersion(t)
				ap.noteChange(t, Span{Cell: run.Cell, First: run.Position, Last: m.Through})
			}
			last, packed = run.Place, append(packed, run.Record...)
			files += run.Facts().Files
			ap.tables.tidyBudget -= table.TidyCost(run.Facts().Files)
			return true
		})
		ap.tidied, m.Next, more = packed, Place{Cell: end.Next.Detached(), Position: end.Next.Position}, end.More
		t.state.LowestWindow = min(t.state.LowestWindow, end.Window)
		ap.tables.tidyBudget -= table.TidySeekCost
		if len(packed) > 0 {
			holds := ap.holds.backups.InForce()
			named, _ := table.FindHold(holds, m.LastHold+1)
			gone := string(packed)
			runs := ap.leavingRuns.read(gone, holds[:named], nil)
			ap.discard(t, runs, m.Successor)
			undoing.of(ap.parts).noteDrop(t, gone)
			t.state.RunList.Splice(first, last, "")
			ap.noteDropped(t, gone)
			runs.OverlaidRows = counter.OverlaidRows
			ap.tables.setSize(t, t.state.Size.Minus(runs.Size), t.state.Pairs-counter.Pairs)
			if !listed {
				t.state.Marked.Tidied = t.state.Marked.Tidied.Plus(table.RunTally{Size: runs.Size, Pairs: counter.Pairs})
			}
		}
	}
	return true
}

func (ts *tableSet) loadMarks(t *Table, marks []*wire.SavedMark) {
	for _, saved := range marks {
		r := runstore.NewReader(string(saved.GetPlaces()))
		t.state.RunList.Marks = append(t.state.RunList.Marks, runstore.Mark{
			Cells: table.CloneMessage(saved.GetCells()), Through: Position(saved.GetThrough()), LastHold: saved.GetLastHold(),
			Next: r.Place(), Successor: r.Successor(),
		})
	}
	if t.Tidying() {
		t.noteMarks()
		ts.tidying.Insert(t.state.TableID)
	}
}
