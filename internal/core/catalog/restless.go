package catalog

import (
	"iter"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// Try runs a function that reads the table's runs, and reports whether all were in memory. If not, the function was
// abandoned at the first that was cold, and that is being read.
func (t *Table) Try(read func()) bool { return t.runs.Try(read) }

// IsSurelyUnder reports whether a cell is known to have fewer bytes than some. It reads no run.
func (t *Table) IsSurelyUnder(cell Cell, bytes uint64) bool { return t.runs.IsSurelyUnder(cell, bytes) }

// Unrest says whether any of the table's cells may have a merge. It reads none.
func (t *Table) Unrest() runstore.Unrest { return t.runs.Unrest() }

// BeginScan lets SkipResting and WholeCells see all that the table has now. They may miss later runs.
func (t *Table) BeginScan() { t.runs.FlushAll() }

// WholeCells is that of runstore.List. So that a caller can bound its work, it also yields the dropped runs that are not tidied yet.
func (t *Table) WholeCells(from Place) iter.Seq2[*Run, bool] { return t.runs.WholeCells(from) }

// SkipResting returns the first cell from one on whose unrest may be wanted, or false if there is none. It should be tried.
func (t *Table) SkipResting(from Cell, want func(runstore.Unrest) bool) (next Cell, more bool) {
	return t.runs.SkipResting(from, t.NewestWins(), want)
}

// Restless reports whether time alone may give a planner work in the table.
func (t *Table) Restless() bool {
	if !t.Planned() {
		return false
	}
	unrest := t.Unrest()
	forced := len(t.forced) > 0 && Position(t.forced[len(t.forced)-1].GetThrough()) >= unrest.Forcible
	return forced || unrest.Restless(t.spec.GetPolicy().GetTargetFileBytes())
}

// Planned reports whether Tamp chooses the table's merges now.
func (t *tableState) Planned() bool { return t.Merging() && !t.cached.ownPlanner }

// ForcedMerges returns the operators' latest requests to merge, which may be done. They must not be changed.
func (t *tableState) ForcedMerges() []*wire.ForcedMerge { return t.forced }

// RestlessAfter yields the tables with higher ids that are Restless, by rising id. They are only for reading, at once.
func (c *Catalog) RestlessAfter(id TableID) func(yield func(*Table) bool) {
	return func(yield func(*Table) bool) {
		for id := range idsAfter(id, &c.tablesInOrder, &c.shelves, func(s *shelf) shelfSet { return s.restless }) {
			if t := c.peek(id); t.Restless() && !yield(t) {
				return
			}
		}
	}
}

// Awake returns the table itself, given one that was only for reading. The next sweep may put it to sleep again.
func (c *Catalog) Awake(t *Table) *Table {
	if t.asleep {
		c.wake(t)
	}
	return t
}
