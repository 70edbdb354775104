package catalog

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Jobs describes up to limit jobs of a table, or of all tables if it is nil: the oldest, or of failing ones the worst.
// It also reports whether there are more. The sequence unpacks their inputs, so read it off the loop.
func (rd *Reader) Jobs(t *Table, filter *tampv1.ListJobsRequest, limit int) (statuses iter.Seq[*tampv1.JobStatus], more bool) {
	jobs := iter.Seq[*Job](rd.eachJob)
	switch {
	case filter.GetFailing() && t != nil:
		jobs = t.Troubled
	case filter.GetFailing():
		jobs = func(yield func(*Job) bool) { rd.jobs.troubled.Scan(func(_ JobID, j *Job) bool { return yield(j) }) }
	case t != nil:
		jobs = slices.Values(t.jobList)
	}
	order, describe := byJobID, (*Job).status
	if filter.GetStaged() {
		jobs, describe = onePerStagedPack(jobs), (*Job).stagedStatus
	}
	if filter.GetFailing() {
		order = func(a, b *Job) int {
			return cmp.Or(cmp.Compare(gravity(b.Trouble.GetQuarantined(), b.Trouble.GetFailures()), gravity(a.Trouble.GetQuarantined(), a.Trouble.GetFailures())), byJobID(a, b))
		}
	}
	chosen := firstJobs(withPrefix(jobs, filter.GetPrefix()), filter.GetBuild(), limit+1, order)
	found := make([]func() *tampv1.JobStatus, min(limit, len(chosen)))
	for i := range found {
		found[i] = describe(chosen[i])
	}
	return func(yield func(*tampv1.JobStatus) bool) {
		for _, status := range found {
			if !yield(status()) {
				return
			}
		}
	}, len(chosen) > limit
}

// eachJob yields every job, in no order.
func (ss *shardState) eachJob(yield func(*Job) bool) {
	for l := range ss.leases.open.all {
		if l.job != nil && !yield(l.job) {
			return
		}
	}
	for _, j := range ss.jobs.waiting {
		if !yield(j) {
			return
		}
	}
}

// WorstFirst orders failing jobs as Jobs does.
func WorstFirst(a, b *tampv1.JobStatus) int {
	const quarantined = tampv1.JobState_JOB_STATE_QUARANTINED
	return cmp.Compare(gravity(b.GetState() == quarantined, b.GetFailures()), gravity(a.GetState() == quarantined, a.GetFailures()))
}

func gravity(quarantined bool, failures uint32) uint64 {
	if quarantined {
		return math.MaxUint64
	}
	return uint64(failures)
}

// firstJobs returns the first n jobs of a build, or of any if that is "". It looks at each job once and
// sorts few, since an index would cost every job something for the sake of a rare question.
func firstJobs(jobs iter.Seq[*Job], build string, n int, order func(a, b *Job) int) []*Job {
	var first []*Job
	var bar *Job
	cut := func() {
		slices.SortFunc(first, order)
		if len(first) >= n {
			first, bar = first[:n], first[n-1]
		}
	}
	for j := range jobs {
		if bar != nil && order(j, bar) > 0 || build != "" && build != j.build {
			continue
		}
		if first = append(first, j); len(first) == 2*n {
			cut()
		}
	}
	cut()
	return first
}

// withPrefix leaves out the jobs of tables whose names do not start with a prefix.
func withPrefix(jobs iter.Seq[*Job], prefix string) iter.Seq[*Job] {
	if prefix == "" {
		return jobs
	}
	return func(yield func(*Job) bool) {
		for j := range jobs {
			if strings.HasPrefix(j.Table.state.Spec.GetName(), prefix) && !yield(j) {
				return
			}
		}
	}
}
