package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// Restless reports whether the table may have a merge to plan, now or with time.
func (t *Table) Restless() bool {
	if !t.Planned() {
		return false
	}
	u := t.Unrest()
	return u.Restless(t.spec.GetPolicy().GetTargetFileBytes()) ||
		slices.ContainsFunc(t.forced, func(f *wire.ForcedMerge) bool { return u.Forcible <= Position(f.GetThrough()) })
}

// Planned reports whether Tamp chooses the table's merges now.
func (t *tableState) Planned() bool { return t.Merging() && !t.cached.ownPlanner }

// ForcedMerges returns the operators' latest requests to merge, which may be done. They must not be changed.
func (t *tableState) ForcedMerges() []*wire.ForcedMerge { return t.forced }

// RestlessAfter is TablesAfter for the tables that are Restless.
func (c *Catalog) RestlessAfter(id TableID) func(yield func(*Table) bool) {
	return func(yield func(*Table) bool) {
		for t := range c.TablesAfter(id) {
			if t.Restless() && !yield(t) {
				return
			}
		}
	}
}

// Try runs a function that reads the table's runs. If one is not in memory, it abandons the function there, starts the read, and returns false.
func (*Table) Try(read func()) bool {
	read()
	return true
}

// Unrest returns that of all the table's cells.
func (t *Table) Unrest() runstore.Unrest {
	if t.size.runs == 0 {
		return runstore.AtRest
	}
	return runstore.AnyUnrest
}

// SkipResting passes over cells whose unrest want declines. It returns where to go on, and false if no cell is left.
func (t *Table) SkipResting(from Cell, want func(runstore.Unrest) bool) (next Cell, more bool) {
	counter := runstore.NewUnrestCounter(t.NewestWins())
	for run := range t.runs.Stored(Place{Cell: from}) {
		if run.Cell != from {
			if want(counter.Unrest()) {
				return from, true
			}
			from, counter = run.Cell, runstore.NewUnrestCounter(t.NewestWins())
		}
		if t.Live(run) {
			counter.See(run, new(run.Facts()))
		}
	}
	return from, want(counter.Unrest())
}
