package runstore

import "math"

// Unrest says whether, and from when, some cells may have a merge. It follows from their runs alone, so a change of policy
// leaves it true. It may err only towards earlier times.
type Unrest struct {
	// The earliest last ingest, on the age clock, among the cells that may merge once they are quiet, or Never.
	// The first is for those with two such runs side by side that are not full, which any worker can merge.
	SmallMs, FullMs int64
	// The time of the oldest tombstone that needs a purge, or Never.
	TombstoneMs int64
	// With a target size above this, a merge in parts has left some run with too many files. See TidyAbove.
	TidyAbove uint64
	// A cell has several runs, so an operator could force a merge.
	Several bool
}

// LongAgo is before every time, and leaves room to add a duration.
const LongAgo = math.MinInt64 / 2

var (
	// AtRest is the unrest of no cells.
	AtRest = Unrest{Never, Never, Never, math.MaxUint64, false}
	// AnyUnrest stands for cells that nothing is known of.
	AnyUnrest = Unrest{LongAgo, LongAgo, LongAgo, 0, true}
)

// Join returns the unrest of two sets of cells together.
func (u Unrest) Join(v Unrest) Unrest {
	return Unrest{
		min(u.SmallMs, v.SmallMs), min(u.FullMs, v.FullMs), min(u.TombstoneMs, v.TombstoneMs),
		min(u.TidyAbove, v.TidyAbove), u.Several || v.Several,
	}
}

// Restless reports whether time alone may bring a merge, in a table with this target size.
func (u Unrest) Restless(targetFileBytes uint64) bool {
	return min(u.SmallMs, u.FullMs, u.TombstoneMs) != Never || targetFileBytes > u.TidyAbove
}

// TidyAbove returns the target size above which some files are too many: less one, they average under half of it.
func TidyAbove(files, bytes uint64) uint64 {
	if files < 2 {
		return math.MaxUint64
	}
	return 2 * bytes / (files - 1)
}

// An UnrestCounter works out the unrest of whole cells.
//
// A cell is at rest if each run is over twice the newer ones together, and the oldest of a newest-wins table over four times.
type UnrestCounter struct {
	newestWins bool
	ended      Unrest // Of the earlier cells, and of this one's tombstones.

	cell  Cell
	begun bool
	// The newer runs must stay under this weight for the older ones to rest.
	room      Weight
	pairs     PairCounter
	arrivedMs int64
	restless  bool
}

// NewUnrestCounter returns a counter for a table with this merge rule.
func NewUnrestCounter(newestWins bool) UnrestCounter {
	return UnrestCounter{newestWins: newestWins, ended: AtRest}
}

// See takes runs in a listing's order.
func (c *UnrestCounter) See(run *Run, facts *Facts) {
	oldest := !c.begun || c.cell != run.Cell
	times := uint64(2)
	if oldest {
		c.ended = c.Unrest()
		c.cell, c.begun, c.restless, c.pairs = run.Cell, true, false, PairCounter{}
		if c.room = (Weight{math.MaxUint64, math.MaxUint64}); c.newestWins {
			times = 4
		}
	} else {
		c.ended.Several = true
		c.restless = c.restless || run.Bytes >= c.room.Bytes || (c.newestWins && facts.Rows >= c.room.Rows)
		c.room = Weight{c.room.Bytes - run.Bytes, c.room.Rows - facts.Rows}
	}
	c.room = Weight{min(c.room.Bytes, (run.Bytes+times-1)/times), min(c.room.Rows, (facts.Rows+times-1)/times)}
	if facts.MadeInParts {
		c.ended.TidyAbove = min(c.ended.TidyAbove, TidyAbove(facts.Files, run.Bytes))
	}
	c.pairs.See(c.newestWins, run.Cell, run.Bytes, facts)
	c.arrivedMs = facts.ArrivedMs
	if facts.Tombstones.NeedPurge(oldest) {
		c.ended.TombstoneMs = min(c.ended.TombstoneMs, facts.TombstoneMs)
	}
}

// Unrest returns that of the cells seen so far.
func (c *UnrestCounter) Unrest() Unrest {
	u := c.ended
	if c.pairs.Pairs > 0 {
		u.SmallMs = min(u.SmallMs, c.arrivedMs)
	} else if c.restless {
		u.FullMs = min(u.FullMs, c.arrivedMs)
	}
	return u
}
