package level2

import (
	"iter"
	"math"
	"slices"
	"strings"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
)

// Jobs describes up to limit jobs of a table, or of all tables if it is nil, oldest first.
// It also reports whether there are more. The sequence unpacks their inputs, so read it off the loop.
func (c *Catalog) Jobs(t *Table, filter *tampv1.ListJobsRequest, limit int) (statuses iter.Seq[*tampv1.JobStatus], more bool) {
	jobs := iter.Seq[*Job](c.eachJob)
	switch {
	case filter.GetFailing() && t != nil:
		jobs = t.Troubled
	case filter.GetFailing():
		jobs = func(yield func(*Job) bool) { c.troubled.Scan(func(_ JobID, j *Job) bool { return yield(j) }) }
	case t != nil:
		jobs = slices.Values(t.jobList)
	}
	chosen := oldestJobs(withPrefix(jobs, filter.GetPrefix()), filter.GetBuild(), limit+1, filter.GetFailing())
	found := make([]func() *tampv1.JobStatus, min(limit, len(chosen)))
	for i := range found {
		found[i] = chosen[i].status()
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
func (c *Catalog) eachJob(yield func(*Job) bool) {
	for l := range c.leases.all {
		if l.job != nil && !yield(l.job) {
			return
		}
	}
	for _, j := range c.waiting {
		if !yield(j) {
			return
		}
	}
}

// oldestJobs returns the first n jobs of a build, or of any if that is "". It looks at each job once and
// sorts few, since an index by id would cost every job something for the sake of a rare question.
func oldestJobs(jobs iter.Seq[*Job], build string, n int, inOrder bool) []*Job {
	var oldest []*Job
	bar := JobID(math.MaxUint64)
	cut := func() {
		slices.SortFunc(oldest, byJobID)
		if len(oldest) >= n {
			oldest, bar = oldest[:n], oldest[n-1].ID
		}
	}
	for j := range jobs {
		if j.ID > bar || build != "" && build != j.build {
			continue
		}
		oldest = append(oldest, j)
		if len(oldest) == 2*n {
			cut()
		} else if inOrder && len(oldest) == n {
			break
		}
	}
	cut()
	return oldest
}

// withPrefix leaves out the jobs of tables whose names do not start with a prefix.
func withPrefix(jobs iter.Seq[*Job], prefix string) iter.Seq[*Job] {
	if prefix == "" {
		return jobs
	}
	return func(yield func(*Job) bool) {
		for j := range jobs {
			if strings.HasPrefix(j.Table.spec.GetName(), prefix) && !yield(j) {
				return
			}
		}
	}
}
