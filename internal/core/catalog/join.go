package catalog

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A join stacks the runs of neighbouring windows in one cell, and ordinary merges do the rest. No file changes. The runs
// keep their positions, so those of each window keep their order, and since no key is in two windows, each key's winner stays.
//
// When more windows are old enough for a length, a pass goes through the partitions for those, a few cells in each command.
// Each length has its own pass, so that a shorter one can make fewer runs of what is too much for a longer one.

const (
	// A command joins about this many runs, as tidyCost counts them.
	joinedRunsPerCommand = 1024
	// A cell is made in one step, and waits while it would have more than this.
	maxJoinedRuns = 16384
)

func init() {
	register[*wire.Command_Join]((*wire.Command).GetJoin, command[*wire.Join]{
		gate: (*Catalog).RefuseWrite, check: checkJoin, tableID: (*wire.Join).GetTable, needs: (*Catalog).needsOfJoin, apply: (*Catalog).join,
		work: func(*Catalog, *wire.Join) int { return joinedRunsPerCommand / filesPerWork },
	})
}

func checkJoin(j *wire.Join) error {
	from, to := j.GetFrom(), j.GetTo()
	if err := cmp.Or(rules.CheckJoined(from), rules.CheckJoined(to)); err != nil {
		return err
	}
	ends := to.Target == 0 && to.Before == from.Target
	goesOn := to.Target == from.Target && to.Before == from.Before && nextCell(from).Compare(nextCell(to)) <= 0
	if from.Target == 0 || to.Seconds != from.Seconds || !ends && !goesOn {
		return errors.New("the join neither goes on with its pass nor ends it")
	}
	return nil
}

func nextCell(pass *tampv1.Joined) Cell {
	return Cell{Partition: pass.NextPartition, Window: pass.NextWindow}
}

// JoiningAfter is TablesAfter for the tables that join their windows.
func (c *Catalog) JoiningAfter(id TableID) func(yield func(*Table) bool) {
	return c.tablesOf(&c.joiningTables, id)
}

// mayJoin is false during a drop, since a run could come out from under its mark.
func (t *tableState) mayJoin() bool {
	return t.Merging() && !t.joining.GetPaused() && t.Phase() == PhaseOpen && !t.Tidying()
}

// passOf returns a length's pass that is under way, or else the start of one to a target, or nil if that is reached.
func (t *tableState) passOf(seconds, target int64) *tampv1.Joined {
	var before int64
	for _, j := range t.joining.GetJoined() {
		if j.Seconds == seconds && j.Target != 0 {
			return j
		}
		if j.Seconds >= seconds {
			before = max(before, j.Before)
		}
	}
	if target <= before {
		return nil
	}
	return &tampv1.Joined{Seconds: seconds, Before: before, Target: target, NextWindow: before}
}

// duePasses yields the longest first, which spares old rows the shorter steps.
func (t *tableState) duePasses(unixSeconds int64) func(yield func(*tampv1.Joined) bool) {
	return func(yield func(*tampv1.Joined) bool) {
		for _, step := range slices.Backward(t.joining.GetSteps()) {
			target := (unixSeconds - step.AgeSeconds) / step.Seconds * step.Seconds
			// A pass that began under a shorter age waits until its windows are old enough for this one.
			if pass := t.passOf(step.Seconds, target); !t.mayJoin() || pass != nil && pass.Target <= target && !yield(pass) {
				return
			}
		}
	}
}

// JoinIsDue reports whether NextJoin may find anything. It reads no run.
func (t *tableState) JoinIsDue(unixSeconds int64) bool {
	for range t.duePasses(unixSeconds) {
		return true
	}
	return false
}

// NextJoin returns the command that joins the next cells at a time, or nil. It must not be called on the shard's loop.
func (im *Image) NextJoin(unixSeconds int64) *wire.Command {
	for pass := range im.duePasses(unixSeconds) {
		if to := im.planPass(pass); !proto.Equal(pass, to) {
			return &wire.Command{Op: &wire.Command_Join{Join: &wire.Join{Table: uint64(im.table), From: pass, To: to}}}
		}
	}
	return nil
}

// planPass returns how far one command should take a pass.
func (im *Image) planPass(pass *tampv1.Joined) *tampv1.Joined {
	budget := joinedRunsPerCommand
	for home := range im.homesOf(pass) {
		cost, waits := 0, false
		for run := range im.runsToJoin(home, pass.Seconds) {
			cost, waits = cost+tidyCost(run.Facts().Files), im.deletionParts(home, pass.Seconds, run.Cell)
			if waits || cost > maxJoinedRuns {
				break
			}
		}
		if crowded := cost > maxJoinedRuns; waits || crowded || cost > budget && budget < joinedRunsPerCommand {
			to := clone(pass)
			to.NextPartition, to.NextWindow, to.Crowded = home.Partition, home.Window, crowded
			return to
		}
		budget -= cost + tidySeekCost
	}
	return &tampv1.Joined{Seconds: pass.Seconds, Before: pass.Target}
}

// deletionParts reports whether an open deletion treats a cell otherwise than the rest of the one that it would join. The join must then wait.
func (t *tableState) deletionParts(home Cell, seconds int64, cell Cell) bool {
	return slices.ContainsFunc(t.deletions.GetOpen(), func(d *wire.SavedDeletion) bool {
		own := d.Shown.Cells
		return isLeft(d, cell) != isLeft(d, home) ||
			isLeft(d, home) && (cell.In(own) != home.In(own) || home.In(own) && t.windowFrom(home.Window, seconds).cutBy(own) != "")
	})
}

// homesOf yields the cells that the rest of a pass makes. So that a caller can bound its work, it also yields an empty
// one for each seek that finds none.
func (t *tableState) homesOf(pass *tampv1.Joined) func(yield func(Cell) bool) {
	return func(yield func(Cell) bool) {
		for next, more := nextCell(pass), true; more; next.Window += pass.Seconds {
			more = false
			for run := range t.runs.Stored(Place{Cell: next}) {
				next, more = run.Detached(), true
				break
			}
			switch {
			case next.Window >= pass.Target:
				next = Cell{Partition: next.Partition + "\x00", Window: pass.Before} // The least label after this one.
			case next.Window < pass.Before:
				next.Window = pass.Before
			}
			next.Window -= next.Window % pass.Seconds
			more = more && yield(next)
		}
	}
}

// runsToJoin yields the runs that a new joined cell would get. It has none if it lies in a longer one.
func (t *tableState) runsToJoin(home Cell, seconds int64) func(yield func(*Run) bool) {
	return func(yield func(*Run) bool) {
		if _, length := t.HomeOf(home); length >= seconds {
			return
		}
		for run := range t.runs.Stored(Place{Cell: home}) {
			if run.Partition != home.Partition || run.Window >= home.Window+seconds || !yield(run) {
				return
			}
		}
	}
}

// eachStack visits the cells that a command makes, with the runs that they get, in a listing's order.
func (t *tableState) eachStack(j *wire.Join, visit func(home Cell, runs []Run)) {
	var runs []Run
	for home := range t.homesOf(j.From) {
		if j.To.Target != 0 && home.Compare(nextCell(j.To)) >= 0 {
			return
		}
		runs = runs[:0]
		for run := range t.runsToJoin(home, j.From.Seconds) {
			runs = append(runs, *run)
		}
		if len(runs) > 0 {
			visit(home, runs)
		}
	}
}

func (c *Catalog) needsOfJoin(j *wire.Join) {
	if t := c.table(TableID(j.Table)); t != nil {
		t.eachStack(j, func(_ Cell, runs []Run) {
			t.runs.Touch(runs[0].Span())
			t.runs.Touch(endOf(runs[len(runs)-1].Cell))
		})
	}
}

func (c *Catalog) join(j *wire.Join) *wire.Outcome {
	t, seconds := c.table(TableID(j.Table)), j.From.Seconds
	if t == nil || !t.mayJoin() || !proto.Equal(j.From, t.passOf(seconds, j.From.Target)) ||
		!slices.ContainsFunc(t.joining.GetSteps(), func(step *tampv1.JoinStep) bool { return step.Seconds == seconds }) {
		return &wire.Outcome{}
	}
	waits := false
	t.eachStack(j, func(home Cell, runs []Run) {
		waits = waits || slices.ContainsFunc(runs, func(run Run) bool { return t.deletionParts(home, seconds, run.Cell) })
	})
	if waits {
		return &wire.Outcome{}
	}
	c.touch(t)
	t.eachStack(j, func(home Cell, runs []Run) { c.stack(t, home, runs) })
	next := clone(t.joining)
	i, found := slices.BinarySearchFunc(next.Joined, seconds, func(j *tampv1.Joined, seconds int64) int { return cmp.Compare(j.Seconds, seconds) })
	next.Joined = slices.Replace(next.Joined, i, i+int(flagBits(found)), clone(j.To))
	c.setJoining(t, next)
	return &wire.Outcome{}
}

// stack puts all the runs of some neighbouring cells in one.
func (c *Catalog) stack(t *Table, home Cell, old []Run) {
	last := old[len(old)-1].Place
	several := old[0].Cell != last.Cell
	c.cancelIn(t, func(s Span) bool { return home.Compare(s.Cell) <= 0 && s.Compare(last.Cell) <= 0 })
	c.raiseVersion(t)
	c.hiddenWork += workToUnpack(old)
	if len(t.deletions.GetOpen()) > 0 {
		c.changeDeletions(t).JoinedVersion = uint64(t.version)
	}

	var packed []byte
	for i, run := range slices.SortedFunc(slices.Values(old), func(a, b Run) int { return cmp.Compare(a.Position, b.Position) }) {
		// Together they count as the cell's first ingest, or its tiers would rewrite them several times.
		facts := run.Facts()
		facts.First, facts.Last, facts.Stacked = 0, 0, facts.Stacked || several
		if i == len(old)-1 {
			facts.Written = t.version // See noteWritten.
		}
		packed = run.AppendMoved(packed, home, &facts)
	}
	stacked, runs := string(packed), make([]Run, 0, len(old))
	for run := range runstore.Each(stacked) {
		runs = append(runs, *run)
	}
	undoing.of(c).noteSwap(t, old, runs)
	t.runs.Splice(Place{Cell: home}, last, stacked)
	sizeBefore, pairsBefore := t.measureRuns(old)
	sizeAfter, pairsAfter := t.measureRuns(runs)
	c.setSize(t, t.size.minus(sizeBefore.minus(sizeAfter)), t.pairs-pairsBefore+pairsAfter)
	t.lowestWindow = min(t.lowestWindow, home.Window)

	for i := range old {
		if whole := (Span{Cell: old[i].Cell, Last: t.lastPosition}); i == 0 || old[i-1].Cell != whole.Cell {
			t.history.record(t, whole)
			c.observer.Freed(t, whole, nil)
		}
	}
	t.history.record(t, runstore.SpanOf(runs))
	c.observer.Freed(t, runstore.SpanOf(runs), runs)
}
