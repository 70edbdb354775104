package dispatch

import (
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/prefetch"
	"github.com/quarrystone/tamp/internal/core/runstore"
)

// Every ingest needs its cell. Finding that through the table and its map waits for memory about five times, and was an eighth
// of a busy leader's work. So the cells that are being written are also in one array, by hash, which can be prefetched.

const cachedCells = 1 << 15

// A cellCache is direct-mapped: a cell takes the place of any other with its index.
type cellCache []*cell

// Prefetch implements catalog.Observer.
func (d *Dispatcher) Prefetch(cellHash uint64) {
	if d.cache != nil {
		prefetch.Object(d.cache[cellHash%cachedCells])
	}
}

// cellForIngest returns what the leader knows of a cell, which may be nothing yet.
func (d *Dispatcher) cellForIngest(of *catalog.Table, key catalog.Cell) *cell {
	if d.cache == nil {
		d.cache = make(cellCache, cachedCells)
	}
	cached := &d.cache[runstore.HashCell(uint64(of.ID()), key)%cachedCells]
	if c := *cached; c != nil && c.of == of && c.Cell == key {
		return c
	}
	t := d.table(of)
	*cached = t.known[key]
	if *cached == nil {
		*cached = d.addCell(t, key)
	}
	return *cached
}
