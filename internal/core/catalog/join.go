package catalog

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func init() {
	register[*wire.Command_Join]((*wire.Command).GetJoin, command[*wire.Join]{
		gate: (*shardState).RefuseWrite, check: checkJoin, tableID: (*wire.Join).GetTable, needs: (*lookahead).needsOfJoin, apply: (*applier).join,
		work: func(*lookahead, *wire.Join) int { return table.JoinedRunsPerCommand / filesPerWork },
	})
}

func checkJoin(j *wire.Join) error {
	from, to := j.GetFrom(), j.GetTo()
	if err := cmp.Or(rules.CheckJoined(from), rules.CheckJoined(to)); err != nil {
		return err
	}
	ends := to.Target == 0 && to.Before == from.Target
	goesOn := to.Target == from.Target && to.Before == from.Before && table.NextCell(from).Compare(table.NextCell(to)) <= 0
	if from.Target == 0 || to.Seconds != from.Seconds || !ends && !goesOn {
		return errors.New("the join neither goes on with its pass nor ends it")
	}
	return nil
}

// JoiningAfter is TablesAfter for the tables that join their windows.
func (rd *Reader) JoiningAfter(id TableID) func(yield func(*Table) bool) {
	return rd.ahead.tablesOf(&rd.tables.joiningTables, id)
}

func (la *lookahead) needsOfJoin(j *wire.Join) {
	if t := la.tables.table(TableID(j.Table)); t != nil {
		t.state.EachStack(j, func(_ Cell, runs []Run) {
			t.state.RunList.Touch(runs[0].Span())
			t.state.RunList.Touch(endOf(runs[len(runs)-1].Cell))
		})
	}
}

func (ap *applier) join(j *wire.Join) *wire.Outcome {
	t, seconds := ap.tables.table(TableID(j.Table)), j.From.Seconds
	if t == nil || !t.state.MayJoin() || !proto.Equal(j.From, t.state.JoinPassOf(seconds, j.From.Target)) ||
		!slices.ContainsFunc(t.state.Joining.GetSteps(), func(step *tampv1.JoinStep) bool { return step.Seconds == seconds }) {
		return &wire.Outcome{}
	}
	waits := false
	t.state.EachStack(j, func(home Cell, runs []Run) {
		waits = waits || slices.ContainsFunc(runs, func(run Run) bool { return t.state.DeletionParts(home, seconds, run.Cell) })
	})
	if waits {
		return &wire.Outcome{}
	}
	ap.touch(t)
	t.state.EachStack(j, func(home Cell, runs []Run) { ap.stack(t, home, runs) })
	next := table.CloneMessage(t.state.Joining)
	i, found := slices.BinarySearchFunc(next.Joined, seconds, func(j *tampv1.Joined, seconds int64) int { return cmp.Compare(j.Seconds, seconds) })
	next.Joined = slices.Replace(next.Joined, i, i+int(table.FlagBits(found)), table.CloneMessage(j.To))
	ap.tables.setJoining(t, next)
	return &wire.Outcome{}
}

// stack puts all the runs of some neighbouring cells in one.
func (ap *applier) stack(t *Table, home Cell, old []Run) {
	last := old[len(old)-1].Place
	several := old[0].Cell != last.Cell
	ap.cancelIn(t, func(s Span) bool { return home.Compare(s.Cell) <= 0 && s.Compare(last.Cell) <= 0 })
	ap.raiseVersion(t)
	ap.hiddenWork += workToUnpack(old)
	if len(t.state.Deletions.GetOpen()) > 0 {
		ap.changeDeletions(t).JoinedVersion = uint64(t.state.Version)
	}

	var packed []byte
	for i, run := range slices.SortedFunc(slices.Values(old), func(a, b Run) int { return cmp.Compare(a.Position, b.Position) }) {
		// Together they count as the cell's first ingest, or its tiers would rewrite them several times.
		facts := run.Facts()
		facts.First, facts.Last, facts.Stacked = 0, 0, facts.Stacked || several
		if i == len(old)-1 {
			facts.Written = t.state.Version // See noteWritten.
		}
		packed = run.AppendMoved(packed, home, &facts)
	}
	stacked, runs := string(packed), make([]Run, 0, len(old))
	for run := range runstore.Each(stacked) {
		runs = append(runs, *run)
	}
	undoing.of(ap.parts).noteSwap(t, old, runs)
	t.state.RunList.Splice(Place{Cell: home}, last, stacked)
	sizeBefore, pairsBefore := t.state.MeasureRuns(old)
	sizeAfter, pairsAfter := t.state.MeasureRuns(runs)
	ap.tables.setSize(t, t.state.Size.Minus(sizeBefore.Minus(sizeAfter)), t.state.Pairs-pairsBefore+pairsAfter)
	t.state.LowestWindow = min(t.state.LowestWindow, home.Window)

	for i := range old {
		if whole := (Span{Cell: old[i].Cell, Last: t.state.LastPosition}); i == 0 || old[i-1].Cell != whole.Cell {
			ap.noteChange(t, whole)
			ap.observer.Freed(t, whole, nil)
		}
	}
	ap.noteChange(t, runstore.SpanOf(runs))
	ap.observer.Freed(t, runstore.SpanOf(runs), runs)
}
