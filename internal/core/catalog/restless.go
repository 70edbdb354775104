package catalog

import "github.com/quarrystone/tamp/internal/core/runstore"

// Try runs a function that reads the table's runs, and reports whether all were in memory. If not, the function was
// abandoned at the first that was cold, and that is being read.
func (t *Table) Try(read func()) bool { return t.state.RunList.Try(read) }

// IsSurelyUnder reports whether a cell is known to have fewer bytes than some. It reads no run.
func (t *Table) IsSurelyUnder(cell Cell, bytes uint64) bool {
	return t.state.RunList.IsSurelyUnder(cell, bytes)
}

// Unrest says whether any of the table's cells may have a merge. It reads none.
func (t *Table) Unrest() runstore.Unrest { return t.state.RunList.Unrest() }

// SkipResting returns the first cell from one on whose unrest may be wanted, or false if there is none. It should be tried.
func (t *Table) SkipResting(from Cell, want func(runstore.Unrest) bool) (next Cell, more bool) {
	return t.state.RunList.SkipResting(from, t.NewestWins(), want)
}

// Restless reports whether time alone may give a planner work in the table.
func (t *Table) Restless() bool {
	if !t.Planned() {
		return false
	}
	unrest := t.Unrest()
	forced := len(t.state.ForcedMerges) > 0 && Position(t.state.ForcedMerges[len(t.state.ForcedMerges)-1].GetThrough()) >= unrest.Forcible
	return forced || unrest.Restless(t.state.Spec.GetPolicy().GetTargetFileBytes())
}

// RestlessAfter yields the tables with higher ids that are Restless, by rising id. They are only for reading, at once.
func (rd *Reader) RestlessAfter(id TableID) func(yield func(*Table) bool) {
	return func(yield func(*Table) bool) {
		for id := range idsAfter(id, &rd.tables.awakeInOrder, &rd.tables.shelves, func(s *shelf) shelfSet { return s.restless }) {
			if t := rd.tables.peek(id); t.Restless() && !yield(t) {
				return
			}
		}
	}
}

// Awake returns the table itself, given one that was only for reading. The next sweep may put it to sleep again.
func (rd *Reader) Awake(t *Table) *Table {
	if t.asleep {
		rd.tables.wake(t)
	}
	return t
}
