package shard

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/replica"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A census takes one pass over the tables that are awake. So that status requests cannot keep the loop from committing,
// one is used again for this long for each table: under a thousandth of the loop's time.
const censusLifePerTable = 100 * time.Microsecond

// A census counts what no gauge of the catalog does.
type census struct {
	validUntil                    time.Duration
	mergingPaused, deletingPaused uint64
	restingRuns                   uint64
	sizes                         *tampv1.ShardStatus
	merging                       []mergingTable
}

type mergingTable struct {
	spec  *tampv1.TableSpec
	runs  uint64
	ready bool
}

func (s *Shard) takeCensus(now time.Duration) {
	if now < s.census.validUntil {
		return
	}
	c := census{validUntil: now, sizes: s.catalog.Reader().DescribeSleepers()}
	c.mergingPaused, c.deletingPaused, c.restingRuns = c.sizes.MergingPausedTables, c.sizes.DeletingPausedTables, c.sizes.RestingBacklogRuns
	for t := range s.catalog.Reader().AwakeTables {
		c.validUntil += censusLifePerTable
		t.AddSizes(c.sizes)
		if t.DroppedAndPaused() {
			c.sizes.PausedDroppedTables++
		}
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
		if ready := s.dispatcher.Queued(t); !t.Merging() || jobs == quarantined && !ready {
			c.restingRuns += t.Backlog()
		} else {
			c.merging = append(c.merging, mergingTable{t.Spec(), t.Backlog(), ready})
		}
	}
	s.census = c
}

// backlogs sums the tables that are merging, by their format and by the longest pool that their names start with.
func (c *census) backlogs(shard uint32, pools []string) (backlogs []*tampv1.Backlog) {
	isPool, longest := map[string]bool{"": true}, 0
	for _, pool := range pools {
		isPool[pool], longest = true, max(longest, len(pool))
	}
	sums := map[[2]string]*tampv1.Backlog{}
	for _, t := range c.merging {
		pool := t.spec.GetName()[:min(longest, len(t.spec.GetName()))]
		for !isPool[pool] {
			pool = pool[:len(pool)-1]
		}
		key := [2]string{catalog.WorkKind(t.spec), pool}
		if sums[key] == nil {
			sums[key] = &tampv1.Backlog{Shard: shard, Format: catalog.WorkKind(t.spec), Pool: pool}
			backlogs = append(backlogs, sums[key])
		}
		sums[key].Runs += t.runs
		sums[key].Ready = sums[key].Ready || t.ready
	}
	return backlogs
}

func (c *census) describe(status *tampv1.ShardStatus) {
	status.Counted = c.sizes != nil
	status.PausedDroppedTables = c.sizes.GetPausedDroppedTables()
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
