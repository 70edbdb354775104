package level0

import (
	"cmp"
	"maps"
	"slices"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level0/wire"
)

// Enough to find two workers that agree among a few that do not.
const maxBlames = 8

// A Job is reserved runs of one cell. It lasts from its first grant until an attempt commits, or
// until it is cancelled. Between attempts it waits, and keeps its inputs.
type Job struct {
	ID    uint64
	Table *Table
	// What went wrong so far. Nil until an attempt ends without committing; replaced, never changed.
	Trouble *wire.Trouble

	inputs            string // Packed runs.
	spans             []Span // More than one only in an append-only table.
	mayDropTombstones bool
	attempts          uint32
	worker, build     string
	lease             *lease // Nil while it waits.
	listed            int    // Its index in its table's jobList.
	positions         []uint64
}

// Positions returns the positions of the job's inputs. They must not be changed.
func (j *Job) Positions() []uint64 { return j.positions }

func byJobID(a, b *Job) int { return cmp.Compare(a.ID, b.ID) }

func (c *Catalog) grant(owner uint64, g *wire.Grant) *refusal {
	claim := ClaimID{g.GetSession(), g.GetCall()}
	if c.leases.byClaim[claim] != nil {
		return nil
	}
	t := c.tables[g.GetTable()]
	if t == nil || !t.Merging() || Blocked(c.settings, g.GetBuild()) {
		return nil
	}
	var j *Job
	if g.GetJob() == 0 && !t.spec.GetPolicy().GetOwnPlanner() {
		j = c.reserve(t, c.lastJob+1, Cell{g.GetPartition(), g.GetWindow()}, g.GetPositions())
	} else if j = c.waiting[g.GetJob()]; j != nil {
		delete(c.waiting, j.ID)
	}
	if j == nil {
		return nil
	}
	j.attempts++
	j.worker, j.build = g.GetWorker(), g.GetBuild()
	return c.openLease(&lease{kind: wire.LeaseKind_LEASE_KIND_ATTEMPT, table: j.Table, owner: owner, job: j, claim: claim})
}

// reserve makes a job of the runs at some positions. It returns nil unless they are all live and
// unreserved and, where order matters, contiguous among all the cell's runs.
func (c *Catalog) reserve(t *Table, id uint64, cell Cell, positions []uint64) *Job {
	if len(positions) == 0 {
		return nil
	}
	runs := t.runs.around(Span{cell, positions[0], positions[len(positions)-1]}, 1, c.runs)
	c.runs = runs
	// The inputs lie in these parts of runs.
	type part struct{ first, end int }
	parts := make([]part, 0, 4)
	matched := 0
	for i := range runs {
		if matched == len(positions) || runs[i].Position != positions[matched] || t.reserved.Has(runs[i].Position) {
			continue
		}
		if matched == 0 || parts[len(parts)-1].end != i {
			parts = append(parts, part{first: i})
		}
		parts[len(parts)-1].end = i + 1
		matched++
	}
	newestWins := t.spec.GetMergeRule() == tampv1.MergeRule_MERGE_RULE_NEWEST_WINS
	if matched < len(positions) || (newestWins && len(parts) > 1) {
		return nil
	}

	j := &Job{ID: id, Table: t, positions: positions, listed: len(t.jobList), mayDropTombstones: newestWins && parts[0].first == 0}
	t.jobList = append(t.jobList, j)
	for _, position := range positions {
		t.reserved.Set(position, true)
	}
	for _, p := range parts {
		j.inputs += pack(runs[p.first:p.end])
		s := SpanOf(runs[p.first:p.end])
		j.spans = append(j.spans, s)
	}
	c.lastJob = max(c.lastJob, id)
	c.countJob(j, 1)
	return j
}

// unreserve ends a job that has no open lease.
func (c *Catalog) unreserve(j *Job) {
	t := j.Table
	for _, position := range j.positions {
		t.reserved.Set(position, false)
	}
	last := len(t.jobList) - 1
	t.jobList[j.listed], t.jobList[last].listed = t.jobList[last], j.listed
	t.jobList = slices.Delete(t.jobList, last, last+1)
	delete(c.waiting, j.ID)
	c.countJob(j, -1)
}

func (c *Catalog) countJob(j *Job, n int64) {
	j.Table.jobs += n
	c.gauges.jobs += n
	if j.Trouble.GetQuarantined() {
		j.Table.quarantined += n
		c.gauges.quarantined += n
	}
}

func (c *Catalog) setTrouble(j *Job, trouble *wire.Trouble) {
	c.countJob(j, -1)
	j.Trouble = trouble
	c.countJob(j, 1)
}

// cancel ends a job in any state, and offers its inputs afresh.
func (c *Catalog) cancel(j *Job) {
	if j.lease != nil {
		c.closeLease(j.lease, lateVerdict)
	}
	c.unreserve(j)
}

func (c *Catalog) wait(j *Job) {
	c.waiting[j.ID] = j
}

// endAttempt records why an attempt did not commit. What to do about it is the dispatcher's choice.
func (c *Catalog) endAttempt(j *Job, counter uint64, why *tampv1.ReleaseRequest) {
	trouble := clone(j.Trouble)
	forgotten := func(counter uint64) bool { return c.verdicts.lookUp(counter) != lateVerdict }
	trouble.Counters = append(slices.DeleteFunc(trouble.GetCounters(), forgotten), counter)
	switch why.GetCause() {
	case tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK:
		trouble.Outages = 0
	case tampv1.ReleaseCause_RELEASE_CAUSE_STORE_DOWN:
		trouble.Outages++
		trouble.Reason = why.GetReason()
	default:
		trouble.Failures++
		trouble.Strikes++
		trouble.Outages, trouble.Reason = 0, why.GetReason()
		if position := j.positionOf(why.GetBadPath()); position != 0 {
			blames := append(trouble.GetBlames(), &wire.Blame{Position: position, Path: why.GetBadPath(), Worker: j.worker})
			trouble.Blames = blames[max(0, len(blames)-maxBlames):]
		}
	}
	trouble.Cause = why.GetCause()
	c.setTrouble(j, trouble)
	c.wait(j)
}

// positionOf returns the position of the input that holds a path, or 0.
func (j *Job) positionOf(path string) uint64 {
	for run := range eachRun(j.inputs) {
		if j.Table.holds(run, path) {
			return run.Position
		}
	}
	return 0
}

// narrow replaces a waiting job by its two halves, or by one quarantined run.
func (c *Catalog) narrow(req *wire.Narrow) *refusal {
	j := c.waiting[req.GetJob()]
	if j == nil {
		return nil
	}
	positions := j.Positions()
	parts := [][]uint64{positions[:len(positions)/2], positions[len(positions)/2:]}
	if bad := req.GetQuarantine(); slices.Contains(positions, bad) {
		parts = [][]uint64{{bad}}
	} else if bad != 0 || len(positions) == 1 {
		return nil
	}
	c.cancel(j)
	for _, part := range parts {
		trouble := clone(j.Trouble)
		// The attempts so far were at another job, so they stay late whatever becomes of this one.
		trouble.Counters, trouble.Strikes = nil, 0
		trouble.Narrowed, trouble.Quarantined = true, len(parts) == 1
		trouble.Blames = slices.DeleteFunc(trouble.GetBlames(), func(b *wire.Blame) bool {
			return !slices.Contains(part, b.GetPosition())
		})
		narrowed := c.reserve(j.Table, c.lastJob+1, j.spans[0].Cell, part)
		narrowed.worker, narrowed.build = j.worker, j.build
		c.setTrouble(narrowed, trouble)
		c.wait(narrowed)
	}
	return nil
}

// jobsOf returns a table's jobs by rising id.
func jobsOf(t *Table) []*Job { return slices.SortedFunc(slices.Values(t.jobList), byJobID) }

func (c *Catalog) allJobs() []*Job {
	jobs := slices.Collect(maps.Values(c.waiting))
	for _, l := range c.leases.byDeadline {
		if l.job != nil {
			jobs = append(jobs, l.job)
		}
	}
	slices.SortFunc(jobs, byJobID)
	return jobs
}
