package dispatch

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/runstore"
)

// The other rules take a row to hide one of the average size. Where a run's rows are far smaller than those of its cell's
// oldest, they may be all that is left of the few that had most of its bytes. So the files that they overlap are
// rewritten within a purge period, but only once until a quarter is added. See runstore.Probe.

// shrinkingSinceMs returns when the first such run arrived, among the oldest runs of a cell, or Never.
func shrinkingSinceMs(t *catalog.Table, runs []seenRun) int64 {
	since := int64(runstore.Never)
	for i := 1; i < len(runs) && t.NewestWins(); i++ {
		if weightOf(runs[:1]).Dwarfs(weightOf(runs[i:i+1]), runs[0].Probed) {
			since = min(since, runs[i].ArrivedMs)
		}
	}
	return since
}

// noteShrinking is for a cell that has fallen quiet.
func (p *picker) noteShrinking() {
	if p.table.NewestWins() {
		free, _ := p.oldestFree()
		p.cell.tombstoneMs = min(p.cell.tombstoneMs, shrinkingSinceMs(p.table.Table, free))
	}
}

// shrinking returns the cell's oldest runs if it is time for them to merge, or nil.
func (p *picker) shrinking() []seenRun {
	if !p.purgeDue(p.table, p.cell) || !p.quiet(p.table, p.cell) {
		return nil
	}
	free, _ := p.oldestFree()
	free = free[:p.fitting(slices.Values(free))]
	if since := shrinkingSinceMs(p.table.Table, free); since == runstore.Never || purgeDueMs(p.policy(), since) > p.ageMs() || !p.worthwhile(free) {
		return nil
	}
	return free
}
