package runstore

import (
	"encoding/binary"
	"math"
)

// Unrest says whether, and from when, some cells may have a merge. It follows from their runs alone, so a change of policy
// leaves it true. Each field is the least over the cells, and may err only towards less.
type Unrest struct {
	// The last ingest, on the age clock, of a cell that may merge by the time that it is quiet, or Never.
	// The first is for merges without a full run, which any worker can do, and the second for the cells that have one.
	SmallMs, FullMs int64
	// The time of the oldest tombstone that needs a purge, or Never. A run that its cell's oldest Dwarfs counts as one.
	TombstoneMs int64
	// The smallest full run in the cells of FullMs. A later policy may not call it full.
	FullBytes uint64
	// With a target size above this, a merge in parts has left some run with too many files. See TidyAbove.
	TidyAbove uint64
	// An operator's merge changes nothing unless it goes up to this position.
	Forcible Position
}

// LongAgo is before every time, and leaves room to add a duration.
const LongAgo = math.MinInt64 / 2

var (
	// AtRest is the unrest of no cells.
	AtRest = Unrest{Never, Never, Never, math.MaxUint64, math.MaxUint64, math.MaxUint64}
	// AnyUnrest stands for cells that nothing is known of.
	AnyUnrest = Unrest{SmallMs: LongAgo, FullMs: LongAgo, TombstoneMs: LongAgo}
)

// Join returns the unrest of two sets of cells together.
func (u Unrest) Join(v Unrest) Unrest {
	return Unrest{
		min(u.SmallMs, v.SmallMs), min(u.FullMs, v.FullMs), min(u.TombstoneMs, v.TombstoneMs),
		min(u.FullBytes, v.FullBytes), min(u.TidyAbove, v.TidyAbove), min(u.Forcible, v.Forcible),
	}
}

// Restless reports whether time alone may bring a merge, in a table with this target size.
func (u Unrest) Restless(targetFileBytes uint64) bool {
	return min(u.SmallMs, u.FullMs, u.TombstoneMs) != Never || targetFileBytes > u.TidyAbove
}

func (u Unrest) fields() [6]uint64 {
	return [...]uint64{uint64(u.SmallMs), uint64(u.FullMs), uint64(u.TombstoneMs), u.FullBytes, u.TidyAbove, uint64(u.Forcible)}
}

// AppendUnrest packs the fields that are not at rest, after a byte that says which those are.
func AppendUnrest(b []byte, u Unrest) []byte {
	which, rest := len(b), AtRest.fields()
	b = append(b, 0)
	for i, field := range u.fields() {
		if field != rest[i] {
			b[which] |= 1 << i
			b = binary.AppendUvarint(b, field)
		}
	}
	return b
}

// Unrest reads what AppendUnrest packed.
func (r *Reader) Unrest() Unrest {
	which, f := r.Uvarint(), AtRest.fields()
	for i := range f {
		if which&(1<<i) != 0 {
			f[i] = r.Uvarint()
		}
	}
	return Unrest{int64(f[0]), int64(f[1]), int64(f[2]), f[3], f[4], Position(f[5])}
}

// TidyAbove returns the target size above which some files are too many: less one, they average under half of it.
func TidyAbove(files, bytes uint64) uint64 {
	if files < 2 {
		return math.MaxUint64
	}
	return 2 * bytes / (files - 1)
}

// A stack is adjacent runs. It rests if each is over twice the newer ones together, and the oldest of a newest-wins cell over four times.
type stack struct {
	// Further runs must stay under this weight.
	room     Weight
	restless bool
}

var emptyStack = stack{room: Weight{math.MaxUint64, math.MaxUint64}}

func (s *stack) add(run Weight, times uint64, newestWins bool) {
	s.restless = s.restless || run.Bytes >= s.room.Bytes || (newestWins && run.Rows >= s.room.Rows)
	s.room = Weight{min(s.room.Bytes-run.Bytes, (run.Bytes+times-1)/times), min(s.room.Rows-run.Rows, (run.Rows+times-1)/times)}
}

// An UnrestCounter works out the unrest of whole cells.
type UnrestCounter struct {
	newestWins bool
	sure       Unrest // Of the earlier cells, and what later runs of this one cannot change.

	cell  Cell
	begun bool
	// All the cell's runs, and those since its last full one.
	all, small   stack
	dwarfedBelow uint64
	fullBytes    uint64
	arrivedMs    int64
}

// NewUnrestCounter returns a counter for a table with this merge rule.
func NewUnrestCounter(newestWins bool) UnrestCounter {
	return UnrestCounter{newestWins: newestWins, sure: AtRest}
}

// See takes runs in a listing's order.
func (c *UnrestCounter) See(run *Run, facts *Facts) {
	oldest := !c.begun || c.cell != run.Cell
	weight, times := Weight{run.Bytes, facts.Rows}, uint64(2)
	if oldest {
		c.sure = c.Unrest()
		c.cell, c.begun, c.all, c.small, c.fullBytes = run.Cell, true, emptyStack, emptyStack, math.MaxUint64
		if c.newestWins {
			times, c.dwarfedBelow = 4, weight.dwarfedBelow(facts.Probed)
		}
	} else if weight.rowBytes() < c.dwarfedBelow {
		c.sure.TombstoneMs = min(c.sure.TombstoneMs, facts.ArrivedMs)
	}
	c.all.add(weight, times, c.newestWins)
	if facts.Full {
		c.small.room, c.fullBytes = emptyStack.room, min(c.fullBytes, run.Bytes)
	} else {
		c.small.add(weight, times, c.newestWins)
	}
	c.arrivedMs = facts.ArrivedMs
	if facts.MadeInParts {
		c.sure.TidyAbove = min(c.sure.TidyAbove, TidyAbove(facts.Files, run.Bytes))
	}
	purge := facts.Tombstones.NeedPurge(oldest)
	if purge {
		c.sure.TombstoneMs = min(c.sure.TombstoneMs, facts.TombstoneMs)
	}
	if purge || !oldest {
		c.sure.Forcible = min(c.sure.Forcible, run.Position)
	}
}

// Unrest returns that of the cells seen so far.
func (c *UnrestCounter) Unrest() Unrest {
	u := c.sure
	if c.small.restless {
		u.SmallMs = min(u.SmallMs, c.arrivedMs)
	}
	if c.all.restless && c.fullBytes != math.MaxUint64 {
		u.FullMs, u.FullBytes = min(u.FullMs, c.arrivedMs), min(u.FullBytes, c.fullBytes)
	}
	return u
}
