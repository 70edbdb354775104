package dispatch

import (
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/runstore"
)

// The leader forgets a cell whenever it comes to rest, but two rules go by how a cell has been written before: when it
// is quiet (quiet.go), and whether merging it frees space (space.go). So the leader keeps a few numbers for the cells
// that it has lately needed them for. They cannot be derived from the catalog. Without them, a rule errs towards merging.

// The leader keeps the habits of at least this many cells, and at most twice as many, which is about 10 MB.
const keptHabits = 1 << 16

type habit struct {
	pauses
	overwrites
	// The run whose small files no worker had room to join, or 0. See movesInstead.
	untidy catalog.Position
}

// habits are by the hashes of their cells. Two cells with one hash would only merge sooner or later than they should.
type habits struct {
	newer, older map[uint64]*habit
	// The latest time to which a cell's usual gaps have put off its quiet.
	lastQuietMs int64
}

func (d *Dispatcher) habitOf(t *table, c *cell) *habit { return d.habits.of(t.ID(), c.Cell) }

func (hs *habits) of(table catalog.TableID, cell catalog.Cell) *habit {
	key := runstore.HashCell(uint64(table), cell)
	h := hs.newer[key]
	if h != nil {
		return h
	}
	if h = hs.older[key]; h == nil {
		h = &habit{}
	}
	if hs.newer == nil || len(hs.newer) >= keptHabits {
		hs.newer, hs.older = map[uint64]*habit{}, hs.newer
	}
	hs.newer[key] = h
	return h
}

// find returns nil for a cell whose habits are not kept.
func (hs *habits) find(table catalog.TableID, cell catalog.Cell) *habit {
	if hs.newer == nil {
		return nil
	}
	key := runstore.HashCell(uint64(table), cell)
	if h := hs.newer[key]; h != nil {
		return h
	}
	return hs.older[key]
}
