package dispatch

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/runstore"
)

// No change marks the moment at which a cell falls quiet, so a new leader would learn of it only from its scan. So every
// replica remembers when its cells will, and a new leader looks at each of them then, until its scan has ended.

const (
	// Further cells are left to the scan.
	maxQuietCells = 1 << 16
	// A cell is of use from this long before it falls quiet, which no scan outlasts, until this long after, which covers an election.
	quietAheadMs, quietBehindMs = 120_000, 5000
)

// fallingQuiet holds the cells that have several runs and have lately had an ingest, by their hashes.
type fallingQuiet struct {
	cells map[uint64]*quietCell
	// How many more new cells come before the old ones are dropped.
	untilPrune int
}

type quietCell struct {
	tableCell
	atMs, afterMs int64 // The second is its table's quiet time, which is slow to reach.
}

func (f *fallingQuiet) noteIngest(t *catalog.Table, c catalog.Cell, nowMs int64) {
	hash := runstore.HashCell(uint64(t.ID()), c)
	known := f.cells[hash]
	if known == nil {
		if f.untilPrune--; f.untilPrune < 0 {
			f.prune(nowMs)
		}
		if len(f.cells) == maxQuietCells {
			return
		}
		c.Partition = strings.Clone(c.Partition)
		known = &quietCell{tableCell: tableCell{t.ID(), c}, afterMs: int64(t.Spec().GetPolicy().GetQuietMs())}
		f.cells[hash] = known
	}
	known.atMs = nowMs + known.afterMs
}

func (f *fallingQuiet) prune(nowMs int64) {
	if f.cells == nil {
		f.cells = map[uint64]*quietCell{}
	}
	maps.DeleteFunc(f.cells, func(_ uint64, c *quietCell) bool { return c.atMs < nowMs-quietBehindMs })
	f.untilPrune = max(len(f.cells), maxQuietCells/16)
}

func (f *fallingQuiet) forget(t *catalog.Table, c catalog.Cell) {
	delete(f.cells, runstore.HashCell(uint64(t.ID()), c))
}

// soon returns the cells that a new leader should look at, in order.
func (f *fallingQuiet) soon(nowMs int64) (cells []quietCell) {
	for _, c := range f.cells {
		if nowMs-quietBehindMs <= c.atMs && c.atMs <= nowMs+quietAheadMs {
			cells = append(cells, *c)
		}
	}
	slices.SortFunc(cells, func(a, b quietCell) int {
		return cmp.Or(cmp.Compare(a.atMs, b.atMs), cmp.Compare(a.table, b.table), strings.Compare(a.Partition, b.Partition), cmp.Compare(a.Window, b.Window))
	})
	return cells
}

// scanQuiet scans some of the cells that have fallen quiet ahead of the leader's other scans.
func (d *Dispatcher) scanQuiet() {
	for left := scanTurnWork; left > 0 && len(d.quietSoon) > 0 && d.quietSoon[0].atMs <= d.ageMs(); d.quietSoon = d.quietSoon[1:] {
		left -= cellWork
		if s := d.scanOfCell(d.quietSoon[0].tableCell); s != nil {
			s.fellQuiet = true
			work, done := d.scanTurn(s)
			if left -= work; !done {
				d.scans = append(d.scans, s)
			}
		}
	}
}
