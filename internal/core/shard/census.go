package shard

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/replica"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A census takes one pass over the tables. So that status requests cannot keep the loop from committing,
// one is used again for this long for each table: under a thousandth of the loop's time.
const censusLifePerTable = 100 * time.Microsecond

// A census counts what no gauge of the catalog does.
type census struct {
	validUntil                    time.Duration
	mergingPaused, deletingPaused uint64
	restingRuns                   uint64
	sizes                         *tampv1.ShardStatus
}

func (s *Shard) takeCensus(now time.Duration) {
	if now < s.census.validUntil {
		return
	}
	c := census{validUntil: now, sizes: &tampv1.ShardStatus{}}
	for t := range s.catalog.TablesAfter(0) {
		c.validUntil += censusLifePerTable
		t.AddSizes(c.sizes)
		if t.Dropped() {
			continue
		}
		merging, deleting := t.PausedByOperator()
		if merging {
			c.mergingPaused++
		}
		if deleting {
			c.deletingPaused++
		}
		if t.Backlog() == 0 {
			continue
		}
		jobs, _, quarantined := t.JobCounts()
		if !t.Merging() || jobs == quarantined && !s.dispatcher.Queued(t) {
			c.restingRuns += t.Backlog()
		}
	}
	s.census = c
}

func (c *census) describe(status *tampv1.ShardStatus) {
	status.MergingPausedTables, status.DeletingPausedTables, status.RestingBacklogRuns = c.mergingPaused, c.deletingPaused, c.restingRuns
	status.Bytes, status.OverlaidRows = c.sizes.GetBytes(), c.sizes.GetOverlaidRows()
	status.GarbageBytes, status.BackupBytes = c.sizes.GetGarbageBytes(), c.sizes.GetBackupBytes()
}

// A replay is the applying, after a restart, of the log that a replica already had.
type replay struct {
	begun bool
	// through is the last entry of that log, or 0 once it has been applied.
	through uint64
}

func (r *replay) underWay(status replica.Status) bool {
	if status.State == tampv1.ReplicaState_REPLICA_STATE_RECOVERING {
		*r = replay{}
		return true
	}
	if !r.begun {
		r.begun, r.through = true, status.Last
	}
	// A leader may have cut off a tail that never committed.
	if status.Applied >= min(r.through, status.Last) {
		r.through = 0
	}
	return r.through != 0
}
