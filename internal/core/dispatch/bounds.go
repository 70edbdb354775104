package dispatch

import "github.com/quarrystone/tamp/internal/core/catalog"

// The leader's memory follows the work that is near, and not the size of the shard. Past its bounds it forgets the cells that
// only wait for a distant time, and the tables that have nothing under way. Scans find those again. Scans stop for a
// table that has enough cells ready for its next jobs, and at twice that, cells go to its backlog.

// Bounds say how many cells and tables a leader keeps before it forgets any.
type Bounds struct{ Cells, Tables int }

// DefaultBounds come to about 30 MB.
var DefaultBounds = Bounds{Cells: 1 << 16, Tables: 1 << 12}

const (
	// Each step looks at this many of each for one to forget, and at more for each that has come.
	trimLooks, trimLooksForEach = 32, 4
	// A cell that has had an ingest within this time is likely to have another.
	writtenForMs = 1000
	// This part of the bound on cells is enough of those that are ready.
	readyShare = 8
)

// A roster is a set in which a hand goes round. Its order follows from the calls alone.
type roster[T interface{ place() *int }] struct {
	items       []T
	hand, added int
}

func (c *cell) place() *int  { return &c.rosterPlace }
func (t *table) place() *int { return &t.rosterPlace }

func (r *roster[T]) add(item T) {
	*item.place() = len(r.items)
	r.items = append(r.items, item)
	r.added++
}

func (r *roster[T]) remove(item T) {
	var none T
	i, last := *item.place(), len(r.items)-1
	*r.items[last].place() = i
	r.items[i] = r.items[last]
	r.items[last], r.items = none, r.items[:last]
}

// trim shows some items to a function that may remove each, while there are too many.
func (r *roster[T]) trim(most int, try func(T)) {
	for left := trimLooks + trimLooksForEach*r.added; left > 0 && len(r.items) > most; left-- {
		r.hand = (r.hand + 1) % len(r.items)
		try(r.items[r.hand])
	}
	r.added = 0
}

// crowded reports whether so much work is near that forgetting the rest has not been enough.
func (d *Dispatcher) crowded() bool {
	return len(d.cellRoster.items) > 2*d.bounds.Cells || len(d.tables) > 2*d.bounds.Tables
}

// horizonMs returns the time up to which work counts as near.
func (d *Dispatcher) horizonMs() int64 {
	if d.crowded() {
		return d.ageMs()
	}
	return d.ageMs() + horizonMs
}

// hasEnoughReady reports whether a table's scans should wait for its jobs.
func (d *Dispatcher) hasEnoughReady(t *table) bool { return d.hasReady(t, 1) }

// hasReady reports whether both a table and the shard have so many times enough.
func (d *Dispatcher) hasReady(t *table, times int) bool {
	enough := d.bounds.Cells / readyShare
	return t.turns.len > times*min(maxMisses, enough/len(d.tables)) && (len(d.cellRoster.items) >= times*d.bounds.Cells || d.readyCells() >= times*enough)
}

func (d *Dispatcher) keepToBounds() {
	horizonMs, nowMs := d.horizonMs(), d.ageMs()
	dismiss := func(c *cell) bool {
		t := c.table
		// What the leader knows of a purge that is not plain cannot be derived again.
		if !c.hasTimer() || c.wakesMs <= horizonMs || t.turns.has(c) || c.cold || c.purges != nil || c.purgeBlocked || pressed(t.Table) ||
			(nowMs-c.arrivedMs < writtenForMs && horizonMs > nowMs) || c.spaceSoon {
			return false
		}
		d.putOff(t.Table, c.wakesMs, c.quietUntried)
		d.forget(t, c)
		return true
	}
	most := d.bounds.Cells
	if excess := d.readyCells() - 2*most/readyShare; excess > 0 {
		most = min(most, len(d.cellRoster.items)-excess)
	}
	d.cellRoster.trim(most, func(c *cell) {
		if t := c.table; t.turns.has(c) && c != t.turns.front && d.hasReady(t, 2) {
			d.deferCell(t, c)
		} else if len(d.cellRoster.items) > d.bounds.Cells {
			dismiss(c)
		}
	})
	d.tableRoster.trim(d.bounds.Tables, func(t *table) {
		if d.deferTable(t); !t.idle() || len(t.known) > trimLooks {
			return
		}
		for c := t.timers.first(); c != nil && dismiss(c); {
			c = t.timers.first()
		}
		if len(t.known) == 0 {
			d.forgetTable(t)
		}
	})
}

func (t *table) idle() bool { return t.slot == 0 && t.openScans == 0 && !t.isBusy() }

func (t *table) isBusy() bool {
	jobs, _, _ := t.JobCounts()
	return jobs+t.unsettled+t.ready.jobs > 0 || !t.tentative.Empty() || t.searching || t.listedAside
}

// forgetTable is for one that has no cells.
func (d *Dispatcher) forgetTable(t *table) {
	t.format.queue.remove(t)
	t.setDoublings(0)
	d.timers.remove(t)
	d.tableRoster.remove(t)
	delete(d.tables, t.ID())
}

// Uses implements catalog.Observer.
func (d *Dispatcher) Uses(t *catalog.Table) bool { return d.tables[t.ID()] != nil }
