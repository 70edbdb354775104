package table

import (
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/memo"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A table's running totals cover all its stored runs, and so also those under a mark, which no apply has time to
// count. A reader has time. The first that needs the totals of a table with marks counts the marked runs, on its own
// goroutine, and later readers share that count.

// A RunTally is the size and the backlog of some runs.
type RunTally struct {
	Size
	Pairs int64
}

func (a RunTally) Plus(b RunTally) RunTally { return a.Minus(RunTally{}.Minus(b)) }

func (a RunTally) Minus(b RunTally) RunTally {
	return RunTally{a.Size.Minus(b.Size), a.Pairs - b.Pairs}
}

// MarkedRuns says how much of a table's running totals is under marks. It is this replica's own.
type MarkedRuns struct {
	// What was under marks when the last was made. Nil if the table has none.
	Count *memo.Value[RunTally]
	// What tidying has taken out since.
	Tidied RunTally
}

func countMarked(runs *runstore.List, newestWins bool) (sum RunTally) {
	for i, m := range runs.Marks {
		var counter runstore.PairCounter
		for end := (runstore.StretchEnd{Next: m.Next, More: true}); end.More; {
			end = runs.Stretch(m.Cells, m.Through, end.Next, func(run *runstore.Run) bool {
				if runs.MarkOver(run.Place) == i {
					facts := run.Facts()
					sum.Add(run, &facts)
					counter.See(newestWins, run.Cell, run.Bytes, &facts)
				}
				return true
			})
		}
		sum.Pairs += counter.Pairs
		sum.OverlaidRows += counter.OverlaidRows
	}
	return sum
}

// Info describes the table. While it has marks this may take as long as reading the dropped runs.
func (im *Image) Info() *tampv1.Table {
	info := im.state.StoredInfo()
	im.state.LeaveOutMarked(&im.state.RunList, info)()
	return info
}

// LeaveOutMarked returns a function that moves the marked runs from a description's live files to its garbage.
func (t *State) LeaveOutMarked(frozen *runstore.List, info *tampv1.Table) func() {
	marked, stored, quarantined, newestWins := t.Marked, RunTally{t.Size, t.Pairs}, t.QuarantinedCount, t.NewestWins()
	return func() {
		if marked.Count == nil {
			return
		}
		hidden := marked.Count.Get(func() RunTally { return countMarked(frozen, newestWins).Plus(marked.Tidied) }).Minus(marked.Tidied)
		live := stored.Minus(hidden)
		info.Runs, info.Files, info.Bytes, info.Rows = live.Runs, live.Files, live.Bytes, live.Rows
		info.UntimedRuns, info.OverlaidRows, info.BacklogRuns = live.UntimedRuns, live.OverlaidRows, Backlog(live.Pairs, quarantined)
		info.GarbageFiles += hidden.Files
		info.GarbageBytes += hidden.Bytes
	}
}

// JudgeEmpty returns nil if the table has no live run. If it has some, it returns a conflict. While that cannot be
// told, it has the client try again.
func (t *State) JudgeEmpty(conflict string) *wire.Outcome {
	const retryAfterMs = 100
	switch {
	case t.Size.Runs == 0:
		return nil
	case t.Tidying():
		return wire.Throttle(retryAfterMs, "table %q is still removing the runs of a large drop", t.Spec.GetName())
	}
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "table %q %s", t.Spec.GetName(), conflict)
}
