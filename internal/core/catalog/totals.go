package catalog

import (
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/memo"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A table's running totals cover all its stored runs, and so also those under a mark, which no apply has time to
// count. A reader has time. The first that needs the totals of a table with marks counts the marked runs, on its own
// goroutine, and later readers share that count.

// A tally is the size and the backlog of some runs.
type tally struct {
	size
	pairs int64
}

func (a tally) plus(b tally) tally { return a.minus(tally{}.minus(b)) }

func (a tally) minus(b tally) tally { return tally{a.size.minus(b.size), a.pairs - b.pairs} }

// markedRuns says how much of a table's running totals is under marks. It is this replica's own.
type markedRuns struct {
	// What was under marks when the last was made. Nil if the table has none.
	count *memo.Value[tally]
	// What tidying has taken out since.
	tidied tally
}

// noteMarks follows each new mark. It keeps no view of the runs, or none of their segments could leave the disk until the drop's end.
func (t *Table) noteMarks() { t.marked = markedRuns{count: &memo.Value[tally]{}} }

func countMarked(runs *runstore.List, newestWins bool) (sum tally) {
	for i, m := range runs.Marks {
		var counter runstore.PairCounter
		for end := (runstore.StretchEnd{Next: m.Next, More: true}); end.More; {
			end = runs.Stretch(m.Cells, m.Through, end.Next, func(run *Run) bool {
				if runs.MarkOver(run.Place) == i {
					facts := run.Facts()
					sum.add(run, &facts)
					counter.See(newestWins, run.Cell, run.Bytes, &facts)
				}
				return true
			})
		}
		sum.pairs += counter.Pairs
		sum.overlaidRows += counter.OverlaidRows
	}
	return sum
}

// Info describes the table. While it has marks this may take as long as reading the dropped runs.
func (im *Image) Info() *tampv1.Table {
	info := im.storedInfo()
	im.leaveOutMarked(&im.runs, info)()
	return info
}

// leaveOutMarked returns a function that moves the marked runs from a description's live files to its garbage.
func (t *tableState) leaveOutMarked(frozen *runstore.List, info *tampv1.Table) func() {
	marked, stored, quarantined, newestWins := t.marked, tally{t.size, t.pairs}, t.quarantined, t.NewestWins()
	return func() {
		if marked.count == nil {
			return
		}
		hidden := marked.count.Get(func() tally { return countMarked(frozen, newestWins).plus(marked.tidied) }).minus(marked.tidied)
		live := stored.minus(hidden)
		info.Runs, info.Files, info.Bytes, info.Rows = live.runs, live.files, live.bytes, live.rows
		info.UntimedRuns, info.OverlaidRows, info.BacklogRuns = live.untimedRuns, live.overlaidRows, backlog(live.pairs, quarantined)
		info.GarbageFiles += hidden.files
		info.GarbageBytes += hidden.bytes
	}
}

// Descriptions lets a reader describe tables on the shard's loop, and leave the slow part until it is off the loop.
type Descriptions struct{ unfinished []func() }

// Add returns info, a description of the table as it is now, whose totals are right once Finish has returned.
func (d *Descriptions) Add(t *Table, info *tampv1.Table) *tampv1.Table {
	if t.Tidying() {
		d.unfinished = append(d.unfinished, t.leaveOutMarked(new(t.runs.Frozen()), info))
	}
	return info
}

// Finish must not be called on the shard's loop.
func (d *Descriptions) Finish() {
	for _, finish := range d.unfinished {
		finish()
	}
	d.unfinished = nil
}

// judgeEmpty returns nil if the table has no live run. If it has some, it returns a conflict. While that cannot be
// told, it has the client try again.
func (t *tableState) judgeEmpty(conflict string) *wire.Outcome {
	const retryAfterMs = 100
	switch {
	case t.size.runs == 0:
		return nil
	case t.Tidying():
		return wire.Throttle(retryAfterMs, "table %q is still removing the runs of a large drop", t.spec.GetName())
	}
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "table %q %s", t.spec.GetName(), conflict)
}
