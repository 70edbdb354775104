package dispatch

import (
	"maps"
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The picker's rule of purges. A tombstone goes only in a merge that holds its cell's oldest run. Where no merge can reach
// that, the tombstone sinks: a purge of the runs just under it drops the rows that it hides there, and leaves it in the oldest
// of them that has room. It sinks again from there, until it is within reach of the oldest run or lies just above a barred one.

// purges is what the leader knows of a cell whose purge is not plain. Few cells have one.
type purges struct {
	// When each sinking last ended. Tombstones that find no room stay where they are, and must not be rewritten for ever.
	sunkMs map[sinking]int64
	// Until then, its purge is taken to need cuts.
	needsCutsUntilMs int64
}

// A sinking names the runs of a purge that lacks the oldest, and the tombstones that brought it on.
type sinking struct {
	first, last catalog.Position
	tombstoneMs int64
}

func sinkingOf(first catalog.Position, last *catalog.Run) sinking {
	return sinking{first, last.Position, last.Facts().TombstoneMs}
}

func (c *cell) rarePurges() *purges {
	if c.purges == nil {
		c.purges = &purges{sunkMs: map[sinking]int64{}}
	}
	return c.purges
}

// noteSinking precedes the last step of a purge that lacks the cell's oldest run. One that is given up has none, and is planned anew.
func (d *Dispatcher) noteSinking(t *table, runs []catalog.Run) {
	c := d.findCell(t, runs[0].Cell)
	sunk := c.rarePurges().sunkMs
	maps.DeleteFunc(sunk, func(_ sinking, ms int64) bool { return purgeDueMs(t.Spec().GetPolicy(), ms) <= d.ageMs() })
	sunk[sinkingOf(runs[0].Position, &runs[len(runs)-1])] = d.ageMs()
	d.setTimer(t, c)
}

// nextSinkingMs returns when the first of the cell's recent sinkings may be repeated, or Never. Until then the cell must not be forgotten.
func (d *Dispatcher) nextSinkingMs(t *table, c *cell) int64 {
	next := int64(runstore.Never)
	if c.purges != nil {
		for _, ms := range c.purges.sunkMs {
			if due := purgeDueMs(t.Spec().GetPolicy(), ms); due > d.ageMs() {
				next = min(next, due)
			}
		}
	}
	return next
}

// forgetSinking follows a step that was refused or lost.
func (t *table) forgetSinking(s catalog.Span) {
	if c := t.known[s.Cell]; c != nil && c.purges != nil {
		maps.DeleteFunc(c.purges.sunkMs, func(k sinking, _ int64) bool { return k.first == s.First && k.last == s.Last })
	}
}

// purgeDue reports whether a cell may have a tombstone that must go now.
func (d *Dispatcher) purgeDue(t *table, c *cell) bool {
	return c.tombstoneMs != runstore.Never && (purgeDueMs(t.Spec().GetPolicy(), c.tombstoneMs) <= d.ageMs() || t.Forced(catalog.Place{Cell: c.Cell}))
}

func (p *picker) mustPurge(r *seenRun, oldest bool) bool {
	return r.Tombstones.NeedPurge(oldest) && (purgeDueMs(p.policy(), r.TombstoneMs) <= p.ageMs() || p.table.Forced(r.Place))
}

// purge returns the runs of the cell's next purge, or nil. A worker that honours no cuts may have full runs too. If the
// files that tombstones overlap are more than any ordinary job can be, cutters have their chance first.
func (p *picker) purge() []seenRun {
	if !p.purgeDue(p.table, p.cell) {
		return nil
	}
	if !p.cuts {
		cutter := picker{Dispatcher: p.Dispatcher, table: p.table, cell: p.cell, cuts: true}
		if runs := cutter.nextPurge(); !slices.ContainsFunc(runs, func(r seenRun) bool { return r.forCutters }) || p.fitsUncut(runs) {
			return runs
		}
		p.wantedCuts = true
		// It stays due, since no cutter may ever come.
		defer func(dueSinceMs int64) { p.cell.tombstoneMs = dueSinceMs }(p.cell.tombstoneMs)
	}
	return p.nextPurge()
}

// fitsUncut reports whether a purge of some runs can do without cuts. That reads all their files, so a no holds for a while.
func (p *picker) fitsUncut(runs []seenRun) bool {
	if c := p.cell; c.purges != nil && p.ageMs() < c.purges.needsCutsUntilMs {
		return false
	}
	parts := firstPlanner(p.table.Table, &choice{inputs: runs, purge: true}, false)
	for _, island := range catalog.Islands(plainRuns(runs)) {
		tooLarge := (oversized(p.policy(), island.Bytes) && p.now-p.table.format.cutterSeen < cutterPatience) || island.PackedBytes > rules.MaxJobPackedBytes
		if tooLarge && parts.frees(&island) {
			p.cell.rarePurges().needsCutsUntilMs = p.ageMs() + purgeRetryMs(p.policy())
			return false
		}
	}
	return true
}

func oversized(p *tampv1.Policy, bytes uint64) bool {
	return bytes/uint64(widest(p)) >= p.GetFullRunBytes()
}

// noteFailedPurge follows the decision to narrow a job. If it is a purge that failed for its size, its files will each pass alone.
// So that they are not rewritten without end, it is left to cutters for a period.
func (d *Dispatcher) noteFailedPurge(j *catalog.Job) {
	m, policy := j.Merge(), j.Table.Spec().GetPolicy()
	if (m != nil && m.State().GetMayCut()) || !oversized(policy, j.Bytes()) || !j.Table.NewestWins() || !j.Table.Planned() {
		return
	}
	t := d.table(j.Table)
	c := d.findCell(t, j.Inputs()[0].Cell)
	c.rarePurges().needsCutsUntilMs = d.ageMs() + purgePeriodMs(policy)
	d.setTimer(t, c)
}

// nextPurge returns the oldest free runs if a tombstone in them must go. Younger ones go with it, or they would bring
// the next purge forward. Otherwise it returns runs through which one must sink, or nil.
// The limits on a merge's metadata do not apply, since the catalog puts each pack's outputs in a run that has room.
// It also brings the cell's time of its oldest tombstone up to date.
func (p *picker) nextPurge() []seenRun {
	c := p.cell
	free, rest := p.oldestFree()
	for i := range free {
		if p.mustPurge(&free[i], i == 0) {
			return free
		}
	}
	oldest := oldestTombstoneMs(p.table.Table, free)
	switch {
	case len(rest) == 0:
		c.tombstoneMs, c.purgeBlocked = oldest, false
	case !rest[0].held:
		return p.sink(oldest)
	case len(free) > 0:
		// The tombstones beyond came in later ingests than these runs.
		c.tombstoneMs = min(oldest, max(c.tombstoneMs, free[len(free)-1].ArrivedMs))
	}
	return nil
}

// sink returns the runs that end with a tombstone which must sink, as many as a merge may have, or nil. It is given the time of the
// oldest tombstone within reach of the oldest run. It stops at a run that a job holds, since that job's end brings the cell up again.
func (p *picker) sink(oldestMs int64) []seenRun {
	c, width := p.cell, widest(p.policy())
	var found []seenRun
	stretch, blocked := p.view[:0], false
	defer func() { p.view = stretch }()
	for run := range p.allRuns() {
		r := p.see(run)
		if r.held || r.barred {
			if blocked = true; r.held || found != nil {
				break
			}
			stretch = stretch[:0]
			continue
		}
		if len(stretch) == width {
			if found != nil {
				break
			}
			stretch = slices.Delete(stretch, 0, 1)
		}
		if stretch = append(stretch, r); len(stretch) == 1 || !r.Tombstones.NeedPurge(false) {
			continue
		}
		sunkMs, sunk := int64(0), false
		if c.purges != nil {
			sunkMs, sunk = c.purges.sunkMs[sinkingOf(stretch[0].Position, run)]
		}
		switch {
		case sunk && purgeDueMs(p.policy(), sunkMs) > p.ageMs():
			oldestMs = min(oldestMs, sunkMs)
		case found != nil || p.mustPurge(&r, false):
			found = stretch
		default:
			oldestMs = min(oldestMs, r.TombstoneMs)
		}
	}
	if found == nil {
		c.tombstoneMs, c.purgeBlocked = oldestMs, blocked
	}
	return found
}
