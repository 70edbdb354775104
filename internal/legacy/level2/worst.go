package level2

import (
	"github.com/tidwall/btree"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
)

// A job counts as failing after this many failures or outages.
const failingAfter = 3

// countTroubled keeps the index of jobs that have gone wrong, so that status need not look at the sound ones.
func (c *Catalog) countTroubled(j *Job, n int64) {
	setbacks := j.Trouble.GetFailures() + j.Trouble.GetOutages()
	if setbacks >= failingAfter {
		c.failingJobs += n
	}
	switch {
	case setbacks == 0:
	case n > 0:
		if j.Table.troubled == nil {
			j.Table.troubled = &btree.Map[JobID, *Job]{}
		}
		c.troubled.Set(j.ID, j)
		j.Table.troubled.Set(j.ID, j)
	default:
		c.troubled.Delete(j.ID)
		j.Table.troubled.Delete(j.ID)
	}
}

// Troubled yields the table's jobs that have failed or are quarantined, oldest first.
func (t *Table) Troubled(yield func(*Job) bool) {
	if t.troubled != nil {
		t.troubled.Scan(func(_ JobID, j *Job) bool { return yield(j) })
	}
}

// Status is Info and what takes a pass over the table's jobs.
func (t *Table) Status() *tampv1.Table {
	info := t.Info()
	for _, job := range t.jobList {
		if job.lease != nil {
			info.RunningJobs++
		}
	}
	return info
}

// JobCounts returns how many jobs the table has, how many of them have gone wrong, and how many of those are quarantined.
func (t *Table) JobCounts() (all, troubled, quarantined int) {
	if t.troubled != nil {
		troubled = t.troubled.Len()
	}
	return int(t.jobs), troubled, int(t.quarantined)
}
