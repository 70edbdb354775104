package dispatch

import (
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/runstore"
)

// The picker's rule of space bounds the dead rows of a newest-wins cell that is never quiet, by merging its oldest runs early.
// That frees nothing in a cell whose writers only add keys, as most writers of metrics do. The catalog cannot tell which rows
// hide others, so the leader goes by the rows that the cell's earlier merges dropped. See journal/planning-by-bytes.md.

const (
	// The rule leaves out cells under this part of the full size, which is 1 MiB by default.
	spaceFloorShare = 1024
	// A merge for space is worth its cost if it is likely to drop this part of its rows.
	worthDropping = 1.0 / 8
	// A writer that goes through the cell's keys in order overwrites none of its own rows, so no merge of newer runs shows what
	// it has done. A large cell whose last key no longer rises is therefore merged anyway, once it has grown by this many times.
	sweepTimes = 3
)

// overwrites is what a cell's merges have shown.
type overwrites struct {
	// A merge has had the cell's oldest run.
	probed bool
	// The chance that two rows of different runs have one key: the highest that any merge has shown, from the last probe on.
	sameKey float64
}

// A watchedMerge is one that is under way, and whose result will tell of overwrites.
type watchedMerge struct {
	position    catalog.Position
	lastNumber  uint64
	rows, pairs float64
	hasOldest   bool
}

// pairsOf counts the rows of some runs, and the pairs of rows that are in different runs.
func pairsOf(runs []seenRun) (rows, pairs float64) {
	for i := range runs {
		rows, pairs = rows+float64(runs[i].Rows), pairs+rows*float64(runs[i].Rows)
	}
	return rows, pairs
}

// watchMerge is for a merge that is being granted.
func (c *cell) watchMerge(runs []seenRun, hasOldest bool) {
	if rows, pairs := pairsOf(runs); pairs > 0 && cellMayWasteSpace(c.of, c.Cell, spaceFloor(c.of)) {
		c.merges = append(c.merges, watchedMerge{runs[0].Position, runs[len(runs)-1].Last, rows, pairs, hasOldest || runs[0].First == 0})
	}
}

// learnFromMerges is shown runs that have changed or been freed. A merge that did not leave one run for all its inputs shows nothing.
func (d *Dispatcher) learnFromMerges(t *table, c *cell, s catalog.Span, around []catalog.Run) {
	c.merges = slices.DeleteFunc(c.merges, func(m watchedMerge) bool {
		if !s.Holds(m.position) {
			return false
		}
		i := slices.IndexFunc(around, func(run catalog.Run) bool { return run.Position == m.position })
		if i >= 0 && around[i].Facts().Last >= m.lastNumber {
			h := d.habitOf(t, c)
			if m.hasOldest {
				h.overwrites = overwrites{probed: true}
			}
			h.sameKey = max(h.sameKey, (m.rows-float64(around[i].Facts().Rows))/m.pairs)
		}
		return true
	})
}

// likely reports whether merging some runs is likely to drop enough rows.
func (o overwrites) likely(runs []seenRun) bool {
	rows, pairs := pairsOf(runs)
	return o.sameKey*pairs >= worthDropping*rows
}

func spaceFloor(t *catalog.Table) uint64 {
	return t.Spec().GetPolicy().GetFullRunBytes() / spaceFloorShare
}

// mayWasteSpace reports whether any cell of the table could be large enough for the rule's form for large cells.
func mayWasteSpace(t *catalog.Table) bool {
	return t.NewestWins() && t.Bytes()/2 >= t.Spec().GetPolicy().GetFullRunBytes()
}

// cellMayWasteSpace reports whether a newest-wins cell may have so many bytes. Most that are being written are far too small, and need not be read to see that.
func cellMayWasteSpace(t *catalog.Table, cell catalog.Cell, bytes uint64) bool {
	return t.NewestWins() && t.Bytes() >= bytes && !t.IsSurelyUnder(cell, bytes)
}

// space is the rule for a large cell, and goes before the tiers. It takes the fewest runs that it can, which leaves the small ones
// to their tiers meanwhile, but also any large ones that follow, which would soon bring on another such merge.
// It also takes the rest of a complete smallest block, which could otherwise merge only after it, and would hold up every larger block.
func (p *picker) space() []seenRun {
	full := p.policy().GetFullRunBytes()
	if !mayWasteSpace(p.table.Table) || !cellMayWasteSpace(p.table.Table, p.cell.Cell, full) {
		return nil
	}
	free, _ := p.oldestFree()
	free = free[:p.fitting(slices.Values(free))]
	for n := 2; n <= len(free); n++ {
		if weightOf(free[:n]).Bytes/2 >= full && !p.firstOutweighs(free[:n], 2) && p.mayFreeSpace(free[:n]) {
			for n < len(free) && (free[n].Bytes >= full/2 || p.shareFullBlock(&free[n-1], &free[n])) {
				n++
			}
			return free[:n]
		}
	}
	return nil
}

// shareFullBlock reports whether two neighbouring runs meet inside a smallest block that is complete.
func (p *picker) shareFullBlock(older, newer *seenRun) bool {
	fanIn := p.table.FanIn()
	return older.Last/fanIn == newer.First/fanIn && newer.First/fanIn < p.cell.nextNumber/fanIn
}

// mayFreeSpace is given the oldest runs of a large cell.
func (p *picker) mayFreeSpace(runs []seenRun) bool {
	shown := p.habitOf(p.table, p.cell).overwrites
	switch first, newer := weightOf(runs[:1]), weightOf(runs[1:]); {
	case shown.likely(runs):
		return true
	case p.policy().GetLeaveFullRuns():
		return false
	// An earlier leader may have probed a cell whose oldest run is a merge's, so this one does that only while the cell is being written.
	case !shown.probed && (p.cell.written || runs[0].First == runs[0].Last), slices.ContainsFunc(runs[1:], func(r seenRun) bool { return r.Tombstones.NeedPurge(false) }):
		return true
	default:
		return p.cell.written && newer.Rows >= sweepTimes*first.Rows && lastKey(&runs[len(runs)-1].Run) <= lastKey(&runs[0].Run)
	}
}

func lastKey(run *catalog.Run) string {
	var f runstore.File
	for _, files := run.Open(); files.More(); {
		files.Next(&f)
	}
	return f.MaxKey
}

// spaceOfSmallCell is the rule for any other cell, and goes after the tiers. Its jobs cost more requests for each byte, so it
// waits until the oldest run has been doubled. If it gives no merge, it says how much the cell may grow before either form is tried again.
func (p *picker) spaceOfSmallCell() []seenRun {
	c, floor, full := p.cell, spaceFloor(p.table.Table), p.policy().GetFullRunBytes()
	c.spaceRoom, c.spaceEra = catalog.Weight{}, p.table.era
	if !c.written || !cellMayWasteSpace(p.table.Table, c.Cell, floor) {
		return nil
	}
	free, rest := p.oldestFree()
	free = free[:p.fitting(slices.Values(free))]
	if bytes := weightOf(free).Bytes; len(free) > 1 && bytes >= floor && bytes/2 < full && !p.firstOutweighs(free, 1) {
		// The cell's first block is a probe that costs nothing more.
		mayProbe := c.nextNumber > p.table.FanIn() && (bytes < full || !p.policy().GetLeaveFullRuns())
		if shown := p.habitOf(p.table, c).overwrites; shown.likely(free) || !shown.probed && mayProbe {
			return free
		}
	}
	c.spaceRoom = roomForSpace(free, len(rest) > 0, floor, full)
	return nil
}

// roomForSpace returns what may join a cell's oldest free runs before the rule of space is tried again. None can if another run is in the way.
func roomForSpace(free []seenRun, closed bool, floor, full uint64) catalog.Weight {
	bytes := weightOf(free).Bytes
	switch {
	case closed:
		return catalog.Weight{Bytes: math.MaxUint64, Rows: math.MaxUint64}
	case bytes < floor || len(free) == 0:
		return catalog.Weight{Bytes: floor - bytes, Rows: math.MaxUint64}
	}
	needed, newer := weightOf(free[:1]), weightOf(free[1:])
	untilLarge := uint64(math.MaxUint64)
	if bytes/2 >= full {
		needed = catalog.Weight{Bytes: needed.Bytes / 2, Rows: needed.Rows / 2}
	} else {
		untilLarge = full - bytes/2
	}
	if newer.Bytes >= needed.Bytes || newer.Rows >= needed.Rows {
		return catalog.Weight{Bytes: min(bytes/8, untilLarge), Rows: math.MaxUint64} // Only the cell's overwrites are too few, and more rows may change that.
	}
	return catalog.Weight{Bytes: min(needed.Bytes-newer.Bytes, untilLarge), Rows: needed.Rows - newer.Rows}
}
