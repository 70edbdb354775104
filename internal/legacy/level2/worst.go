package level2

import (
	"github.com/tidwall/btree"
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
