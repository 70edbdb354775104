package dispatch

import (
	"slices"
	"time"
)

// A ready cell may turn out to have no job, and a bulk load or a new leader's scan can leave a million such cells, in one
// table or in thousands. Claims must not have to get through them: a step has few looks, and each try takes a round trip.
//
// So a table that uses up a step's looks is searched in the background, a step at a time, until one of its cells has
// a job. Meanwhile, and for a moment after, so is each table that a claim meets, unless the search has found that it has work.
// In a table that is being searched, claims look only at the cells that have just changed, or that the search has found.

const (
	// A change is fresh for longer than its job may wait for an idle worker.
	freshFor = 2 * time.Second
	// A table's lists of its latest and its fresh cells keep at least this many.
	keptCells = 256
)

// search is a table's part in that.
type search struct {
	searching bool
	// foundIn is the dispatcher's count of overruns when the search last found a job here.
	foundIn uint64
	fresh   []freshCell // The newest is last. Some may no longer be ready.
}

type freshCell struct {
	*cell
	at time.Duration
}

func appendKept[T any](list []T, item T) []T {
	if len(list) == 2*keptCells {
		list = slices.Delete(list, 0, keptCells)
	}
	return append(list, item)
}

// noteFresh says that a ready cell is likely to have a job, which must not wait for a search.
func (d *Dispatcher) noteFresh(t *table, c *cell) {
	d.freshest(t)
	t.fresh = appendKept(t.fresh, freshCell{c, d.now})
}

// freshest returns the ready cell that changed last, if that was lately, or nil.
func (d *Dispatcher) freshest(t *table) *cell {
	for n := len(t.fresh); n > 0; n-- {
		if last := t.fresh[n-1]; d.now-last.at <= freshFor && last.table == t && t.turns.has(last.cell) {
			return last.cell
		}
		t.fresh = slices.Delete(t.fresh, n-1, n)
	}
	return nil
}

// startSearch has a table's ready cells looked at in the background.
func (d *Dispatcher) startSearch(t *table) {
	if !t.searching {
		t.searching = true
		d.searches = append(d.searches, t)
	}
}

// searchAtLength is for a table that has used up a step's looks. The cells that last filled a block do not wait for the search.
func (d *Dispatcher) searchAtLength(t *table) {
	d.startSearch(t)
	if t.latestCell() == nil {
		return
	}
	fresh := t.fresh
	t.fresh = nil
	for _, c := range t.latest {
		t.fresh = appendKept(t.fresh, freshCell{c, d.now})
	}
	for _, c := range fresh {
		t.fresh = appendKept(t.fresh, c)
	}
	t.latest = nil
}

// searchIfInDoubt precedes a claim's look at a table.
func (d *Dispatcher) searchIfInDoubt(t *table) {
	if (len(d.searches) > 0 || d.now < d.doubtUntil) && t.foundIn != d.overruns && t.turns.len > 0 && t.coldCells < maxColdCells {
		d.startSearch(t)
	}
}

// searchStep gives one step's looks to the next tables that are being searched.
func (d *Dispatcher) searchStep() {
	for d.misses = 0; len(d.searches) > 0 && d.misses < maxMisses; d.misses++ {
		t := d.searches[0]
		d.searches[0] = nil
		d.searches, t.searching = d.searches[1:], false
		if t.Dropped() {
			continue
		}
		if c, found := d.lookThrough(t, t.format.lastClaimCuts, func() *cell { return t.turns.front }); found {
			t.foundIn = d.overruns
			d.noteFresh(t, c.cell)
			t.enqueue()
		} else if d.misses >= maxMisses {
			d.searchAtLength(t)
		}
	}
}
