package catalog

import (
	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// WorstTables is how many tables Worst returns.
	WorstTables = 20
	// A job counts as failing after this many failures or outages.
	failingAfter = 3
)

// rankOf returns a table's key in the ranking, which has the largest backlog first. It is zero for a table with none.
func rankOf(t *Table) table.TimedID {
	if t.state.Pairs == 0 {
		return table.TimedID{}
	}
	return table.TimedID{TimeMs: -int64(t.Backlog()), ID: uint64(t.state.TableID)}
}

func (ts *tableSet) rank(t *Table) {
	if next := rankOf(t); next != t.ranked {
		ts.ranking.Delete(t.ranked)
		if t.ranked = next; next != (table.TimedID{}) {
			ts.ranking.Set(next)
		}
	}
}

// Worst returns the tables with the largest backlogs, in bounded time.
func (rd *Reader) Worst() (worst []*tampv1.Table) {
	rd.storage.visitChanged()
	rd.tables.ranking.Scan(func(key table.TimedID) bool {
		worst = append(worst, rd.tables.peek(TableID(key.ID)).Status())
		return len(worst) < WorstTables
	})
	return worst
}

// countTroubled keeps the index of jobs that have gone wrong, so that status need not look at the sound ones.
func (jb *jobBoard) countTroubled(j *Job, n int64) {
	setbacks := j.Trouble.GetFailures() + j.Trouble.GetOutages()
	if n := j.Trouble.GetInterruptions(); n >= failingAfter {
		setbacks += n
	}
	if setbacks >= failingAfter || j.Trouble.GetSuspected() {
		jb.failingJobs += n
	}
	switch {
	case setbacks == 0:
	case n > 0:
		if j.Table.troubled == nil {
			j.Table.troubled = &btree.Map[JobID, *Job]{}
		}
		jb.troubled.Set(j.ID, j)
		j.Table.troubled.Set(j.ID, j)
	default:
		jb.troubled.Delete(j.ID)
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
	return int(t.state.JobCount), troubled, int(t.state.QuarantinedCount)
}

// Suspected returns how many of the table's runs are.
func (t *Table) Suspected() int { return int(t.suspected) }
