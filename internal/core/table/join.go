package table

import (
	"slices"

	"google.golang.org/protobuf/proto"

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
	// A command joins about this many runs, as TidyCost counts them.
	JoinedRunsPerCommand = 1024
	// A cell is made in one step, and waits while it would have more than this.
	MaxJoinedRuns = 16384
)

func NextCell(pass *tampv1.Joined) runstore.Cell {
	return runstore.Cell{Partition: pass.NextPartition, Window: pass.NextWindow}
}

// MayJoin is false during a drop, since a run could come out from under its mark.
func (t *State) MayJoin() bool {
	return t.Merging() && !t.Joining.GetPaused() && t.Phase() == PhaseOpen && !t.Tidying()
}

// JoinPassOf returns a length's pass that is under way, or else the start of one to a target, or nil if that is reached.
func (t *State) JoinPassOf(seconds, target int64) *tampv1.Joined {
	var before int64
	for _, j := range t.Joining.GetJoined() {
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
func (t *State) duePasses(unixSeconds int64) func(yield func(*tampv1.Joined) bool) {
	return func(yield func(*tampv1.Joined) bool) {
		for _, step := range slices.Backward(t.Joining.GetSteps()) {
			target := (unixSeconds - step.AgeSeconds) / step.Seconds * step.Seconds
			// A pass that began under a shorter age waits until its windows are old enough for this one.
			if pass := t.JoinPassOf(step.Seconds, target); !t.MayJoin() || pass != nil && pass.Target <= target && !yield(pass) {
				return
			}
		}
	}
}

// JoinIsDue reports whether NextJoin may find anything. It reads no run.
func (t *State) JoinIsDue(unixSeconds int64) bool {
	for range t.duePasses(unixSeconds) {
		return true
	}
	return false
}

// NextJoin returns the command that joins the next cells at a time, or nil. It must not be called on the shard's loop.
func (im *Image) NextJoin(unixSeconds int64) *wire.Command {
	for pass := range im.state.duePasses(unixSeconds) {
		if to := im.planPass(pass); !proto.Equal(pass, to) {
			return &wire.Command{Op: &wire.Command_Join{Join: &wire.Join{Table: uint64(im.state.TableID), From: pass, To: to}}}
		}
	}
	return nil
}

// planPass returns how far one command should take a pass.
func (im *Image) planPass(pass *tampv1.Joined) *tampv1.Joined {
	budget := JoinedRunsPerCommand
	for home := range im.state.homesOf(pass) {
		cost, waits := 0, false
		for run := range im.state.runsToJoin(home, pass.Seconds) {
			cost, waits = cost+TidyCost(run.Facts().Files), im.state.DeletionParts(home, pass.Seconds, run.Cell)
			if waits || cost > MaxJoinedRuns {
				break
			}
		}
		if crowded := cost > MaxJoinedRuns; waits || crowded || cost > budget && budget < JoinedRunsPerCommand {
			to := CloneMessage(pass)
			to.NextPartition, to.NextWindow, to.Crowded = home.Partition, home.Window, crowded
			return to
		}
		budget -= cost + TidySeekCost
	}
	return &tampv1.Joined{Seconds: pass.Seconds, Before: pass.Target}
}

// DeletionParts reports whether an open deletion treats a cell otherwise than the rest of the one that it would join. The join must then wait.
func (t *State) DeletionParts(home runstore.Cell, seconds int64, cell runstore.Cell) bool {
	return slices.ContainsFunc(t.Deletions.GetOpen(), func(d *wire.SavedDeletion) bool {
		own := d.Shown.Cells
		return IsLeft(d, cell) != IsLeft(d, home) ||
			IsLeft(d, home) && (cell.In(own) != home.In(own) || home.In(own) && t.windowFrom(home.Window, seconds).CutBy(own) != "")
	})
}

// homesOf yields the cells that the rest of a pass makes. So that a caller can bound its work, it also yields an empty
// one for each seek that finds none.
func (t *State) homesOf(pass *tampv1.Joined) func(yield func(runstore.Cell) bool) {
	return func(yield func(runstore.Cell) bool) {
		for next, more := NextCell(pass), true; more; next.Window += pass.Seconds {
			more = false
			for run := range t.RunList.Stored(runstore.Place{Cell: next}) {
				next, more = run.Detached(), true
				break
			}
			switch {
			case next.Window >= pass.Target:
				next = runstore.Cell{Partition: next.Partition + "\x00", Window: pass.Before} // The least label after this one.
			case next.Window < pass.Before:
				next.Window = pass.Before
			}
			next.Window -= next.Window % pass.Seconds
			more = more && yield(next)
		}
	}
}

// runsToJoin yields the runs that a new joined cell would get. It has none if it lies in a longer one.
func (t *State) runsToJoin(home runstore.Cell, seconds int64) func(yield func(*runstore.Run) bool) {
	return func(yield func(*runstore.Run) bool) {
		if _, length := t.HomeOf(home); length >= seconds {
			return
		}
		for run := range t.RunList.Stored(runstore.Place{Cell: home}) {
			if run.Partition != home.Partition || run.Window >= home.Window+seconds || !yield(run) {
				return
			}
		}
	}
}

// EachStack visits the cells that a command makes, with the runs that they get, in a listing's order.
func (t *State) EachStack(j *wire.Join, visit func(home runstore.Cell, runs []runstore.Run)) {
	var runs []runstore.Run
	for home := range t.homesOf(j.From) {
		if j.To.Target != 0 && home.Compare(NextCell(j.To)) >= 0 {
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
