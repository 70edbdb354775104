package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Submitted jobs exist before any slot is free, so they need bounds of their own.
const (
	maxTableJobs = 10_000
	// Once a shard has this many waiting, only tables with fewer than reservedTableJobs may add more.
	maxWaitingJobs     = 100_000
	reservedTableJobs  = 16
	submitRetryAfterMs = 500
	// The runs that a job leaves out between its inputs are read, so they may have only this much metadata.
	maxPassedBytes = 64 << 10
)

func init() {
	register[*wire.Command_SubmitJob]((*wire.Command).GetSubmitJob, command[*tampv1.SubmitJobRequest]{
		gate:  (*shardState).RefuseWrite,
		check: rules.CheckSubmission, table: (*tampv1.SubmitJobRequest).GetTable,
		needs: (*lookahead).needsOfSubmission, work: workOnJobs[*tampv1.SubmitJobRequest], apply: (*applier).submitJob,
	})
}

func (ap *applier) submitJob(req *tampv1.SubmitJobRequest) *wire.Outcome {
	const conflict = tampv1.RefusalCode_REFUSAL_CODE_CONFLICT
	t := ap.tables.Table(req.GetTable())
	if t == nil {
		return noTable(req.GetTable())
	}
	if !t.state.Spec.GetPolicy().GetOwnPlanner() && (!t.state.TakesRewrites(ap.Level()) || len(req.GetInputs()) > 1) {
		return wire.Refuse(conflict, "Tamp plans the jobs of table %q: set own_planner in its policy first", req.GetTable())
	}
	var (
		positions []Position
		size      int
		holder    *Job
	)
	for _, input := range req.GetInputs() {
		// A job's output takes the position of an input, so a position alone does not name a run.
		at, path := Place{Cell: rules.CellOf(input), Position: Position(input.GetPosition())}.Span(), input.GetFiles()[0].GetPath()
		ap.runs = t.state.RunList.Around(at, 0, ap.runs)
		if len(ap.runs) == 0 || !t.state.Holds(&ap.runs[0], path) {
			return wire.Refuse(conflict, "the run of %q is not live at position %d: list the table again. If this is a retry, the job may be done", path, at.First)
		}
		positions, size = append(positions, at.First), size+len(ap.runs[0].Record)
		if holder == nil && t.reserved.Has(at.First) {
			i := slices.IndexFunc(t.jobList, func(j *Job) bool { return j.merge == nil && slices.Contains(j.positions, at.First) })
			if i < 0 {
				return wire.Refuse(conflict, "a merge that Tamp planned earlier still holds the run of %q: wait for it, or cancel one of its jobs", path)
			}
			holder = t.jobList[i]
		}
	}
	switch {
	case holder != nil && slices.Equal(holder.positions, positions):
		return &wire.Outcome{Job: uint64(holder.ID)}
	case holder != nil:
		return wire.Refuse(conflict, "job %d holds some of these runs: wait for it, or cancel it", holder.ID)
	case size > rules.MaxJobPackedBytes:
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, "the inputs' metadata is %d bytes, and the limit is %d: give fewer files", size, rules.MaxJobPackedBytes)
	case t.state.JobCount >= maxTableJobs || (len(ap.jobs.waiting) >= maxWaitingJobs && t.state.JobCount >= reservedTableJobs):
		return wire.Throttle(submitRetryAfterMs, "table %q has %d jobs and %d wait in its shard, and the limits are %d and %d: add workers",
			req.GetTable(), t.state.JobCount, len(ap.jobs.waiting), maxTableJobs, maxWaitingJobs)
	}
	cell := rules.CellOf(req.GetInputs()[0])
	if !t.NewestWins() && t.mayReorder(cell, positions) {
		return wire.Refuse(conflict, "a run between the inputs may share keys with a later input, whose rows would then come before its own: give adjacent runs")
	}
	if t.Fenced(Span{Cell: cell, First: positions[0], Last: positions[len(positions)-1]}) {
		return wire.Refuse(conflict, "the inputs have rows from both before and after a deletion that is still open: merge each side by itself, or wait for it")
	}
	j := ap.reserve(t, ap.jobs.lastJob+1, cell, positions)
	if j == nil {
		return wire.Refuse(conflict, "other runs lie between the inputs, and a newest-wins table merges only adjacent runs")
	}
	ap.jobs.wait(j)
	return &wire.Outcome{Job: uint64(j.ID)}
}

// mayReorder reports whether a job of the runs at some positions could change the order of equal keys. Its output takes
// the first position, so the rows of each later input pass the runs that were left out before it.
func (t *Table) mayReorder(cell Cell, positions []Position) bool {
	var passed []contents
	passedBytes := 0
	for run := range t.state.RunList.InCell(Place{Cell: cell, Position: positions[0]}) {
		switch {
		case run.Position < positions[0]:
			if passedBytes += run.PackedBytes(); passedBytes > maxPassedBytes {
				return true
			}
			passed = append(passed, sumRuns(run.Record))
			continue
		case len(passed) > 0:
			in := sumRuns(run.Record)
			if slices.ContainsFunc(passed, func(p contents) bool { return p.minKey <= in.maxKey && in.minKey <= p.maxKey }) {
				return true
			}
		}
		if positions = positions[1:]; len(positions) == 0 {
			break
		}
	}
	return false
}
