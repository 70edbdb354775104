package level2

import (
	"sync"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level2/runstore"
	"github.com/quarrystone/tamp/internal/legacy/level2/wire"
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
	count func() tally
	// What tidying has taken out since.
	tidied tally
}

// noteMarks follows each new mark. The table has no slabs then.
func (t *Table) noteMarks() {
	runs, newestWins := t.runs.Frozen(), t.NewestWins()
	t.marked = markedRuns{count: sync.OnceValue(func() tally { return countMarked(&runs, newestWins) })}
}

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
