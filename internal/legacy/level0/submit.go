package level0

import (
	"slices"
	"strings"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
)

// Submitted jobs exist before any slot is free, so they need bounds of their own.
const (
	maxTableJobs   = 10_000
	maxWaitingJobs = 100_000 // In a shard.
)

func (c *Catalog) submitJob(req *tampv1.SubmitJobRequest) *refusal {
	t := c.byName[req.GetTable()]
	if t == nil {
		return noTable(req.GetTable())
	}
	if !t.spec.GetPolicy().GetOwnPlanner() {
		return refuse("Tamp plans the jobs of table %q: set own_planner in its policy first", req.GetTable())
	}
	var (
		positions []uint64
		size      int
		holder    *Job
	)
	for _, input := range req.GetInputs() {
		// A job's output takes the position of an input, so a position alone does not name a run.
		at, path := Place{cellOf(input), input.GetPosition()}.Span(), input.GetFiles()[0].GetPath()
		if c.runs = t.runs.around(at, 0, c.runs); len(c.runs) == 0 || !t.holds(&c.runs[0], path) {
			return refuse("the run of %q is not live at position %d: list the table again. If this is a retry, the job may be done", path, at.First)
		}
		positions, size = append(positions, at.First), size+len(c.runs[0].record)
		if holder == nil && t.reserved.Has(at.First) {
			holder = t.jobList[slices.IndexFunc(t.jobList, func(j *Job) bool { return slices.Contains(j.positions, at.First) })]
		}
	}
	switch {
	case holder != nil && slices.Equal(holder.positions, positions):
		return nil
	case holder != nil:
		return refuse("job %d holds some of these runs: wait for it, or cancel it", holder.ID)
	case size > maxJobPackedBytes:
		return refuse("the inputs' metadata is %d bytes, and the limit is %d: give fewer files", size, maxJobPackedBytes)
	case t.jobs >= maxTableJobs || len(c.waiting) >= maxWaitingJobs:
		return refuse("the table has %d jobs and %d wait in its shard, and the limits are %d and %d: add workers",
			t.jobs, len(c.waiting), maxTableJobs, maxWaitingJobs)
	}
	j := c.reserve(t, c.lastJob+1, cellOf(req.GetInputs()[0]), positions)
	if j == nil {
		return refuse("other runs lie between the inputs, and a newest-wins table merges only adjacent runs")
	}
	c.wait(j)
	return nil
}

// holds reports whether one of a run's files has a path.
func (f folder) holds(run *Run, path string) bool {
	for file := range run.files() {
		if strings.HasSuffix(path, file.name) && f.path(run.origin(), file.name) == path {
			return true
		}
	}
	return false
}
