package catalog

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/tidwall/btree"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// WorstTables is how many tables Worst returns.
	WorstTables = 20
	// Worst compares at most this many.
	maxWorstCandidates = 1024
	// A job counts as failing after this many failures or outages.
	failingAfter = 3
)

// ranking groups the tables that have a backlog by its bit length.
type ranking [65][]*Table

// rank is a table's place in the ranking. Class 0 is not kept.
type rank struct{ class, index int32 }

func (r *ranking) update(t *Table) {
	class := int32(bits.Len64(uint64(t.pairs)))
	if class == t.rank.class {
		return
	}
	if t.rank.class != 0 {
		peers := r[t.rank.class]
		last := peers[len(peers)-1]
		peers[t.rank.index], last.rank.index = last, t.rank.index
		r[t.rank.class] = peers[:len(peers)-1]
	}
	t.rank = rank{class, int32(len(r[class]))}
	if class != 0 {
		r[class] = append(r[class], t)
	}
}

// Worst returns the tables with the largest backlogs, in bounded time.
func (c *Catalog) Worst() []*tampv1.Table {
	c.visitChanged()
	var candidates []*Table
	for class := len(c.ranking) - 1; class > 0 && len(candidates) < WorstTables; class-- {
		peers := c.ranking[class]
		candidates = append(candidates, peers[:min(len(peers), maxWorstCandidates-len(candidates))]...)
	}
	slices.SortFunc(candidates, func(a, b *Table) int {
		return cmp.Or(cmp.Compare(b.Backlog(), a.Backlog()), cmp.Compare(a.table, b.table))
	})
	var worst []*tampv1.Table
	for _, t := range candidates[:min(len(candidates), WorstTables)] {
		worst = append(worst, t.Status())
	}
	return worst
}

// countTroubled keeps the index of jobs that have gone wrong, so that status need not look at the sound ones.
func (c *Catalog) countTroubled(j *Job, n int64) {
	setbacks := j.Trouble.GetFailures() + j.Trouble.GetOutages()
	if n := j.Trouble.GetInterruptions(); n >= failingAfter {
		setbacks += n
	}
	if setbacks >= failingAfter || j.Trouble.GetSuspected() {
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

// JobCounts returns how many jobs the table has, how many of them have gone wrong, and how many of those are quarantined or suspected.
func (t *Table) JobCounts() (all, troubled, quarantined int) {
	if t.troubled != nil {
		troubled = t.troubled.Len()
	}
	return int(t.jobs), troubled, int(t.quarantined)
}

// Suspected returns how many of the table's runs are.
func (t *Table) Suspected() int { return int(t.suspected) }
