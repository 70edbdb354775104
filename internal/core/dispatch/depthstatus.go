package dispatch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// What status says of deep cells, and of the writers that wait for merges.

const (
	// A writer that was refused asks again within this time, or has given up.
	countsAsWaitingFor = 5 * time.Second
	// A shard names this many cells, and as many tables. A table names this many producers.
	maxListed, maxNamedProducers = 10, 5
	// The runs of a listed cell are counted up to this many. Beyond that, those that jobs hold are left out.
	maxCountedRuns = 2048
	// A survey takes a pass over the leader's tables and writers, so its totals are used again for this long.
	surveyLife = time.Second
)

// A depthSurvey is the totals of one.
type depthSurvey struct {
	validUntil                                             time.Duration
	deepCells, deepestRuns, waitingWriters, heldBackTables uint64
}

// DescribeDepth fills in a shard's totals.
func (d *Dispatcher) DescribeDepth(status *tampv1.ShardStatus) {
	status.GapWaitMs = uint64(max(0, d.habits.lastQuietMs-d.ageMs()))
	s := &d.survey
	if d.now >= s.validUntil {
		*s = depthSurvey{validUntil: d.now + surveyLife}
		for _, t := range d.tableRoster.items {
			if c := t.deepCells.top(); c != nil {
				s.deepCells, s.deepestRuns = s.deepCells+uint64(t.deepCells.Len()), max(s.deepestRuns, uint64(c.waitingRuns))
			}
		}
		for _, w := range d.watched.tables {
			if n := len(w.waiting(d.now)); n > 0 {
				s.waitingWriters, s.heldBackTables = s.waitingWriters+uint64(n), s.heldBackTables+1
			}
		}
	}
	status.DeepCells, status.DeepestCellRuns, status.WaitingWriters, status.HeldBackTables = s.deepCells, s.deepestRuns, s.waitingWriters, s.heldBackTables
}

// waiting returns the writers that have lately been refused, in no order.
func (w *watchedTable) waiting(now time.Duration) (writers []*writer) {
	for _, by := range w.writers {
		if now < by.waitsUntil {
			writers = append(writers, by)
		}
	}
	return writers
}

// DeepCells describes the deepest cell of each of the tables whose cells are deepest.
func (d *Dispatcher) DeepCells() (listed []*tampv1.DeepCell) {
	var cells []*deepCell
	for _, t := range d.tableRoster.items {
		if c := t.deepCells.top(); c != nil {
			cells = append(cells, c)
		}
	}
	slices.SortStableFunc(cells, func(a, b *deepCell) int { return b.waitingRuns - a.waitingRuns })
	for _, c := range cells[:min(len(cells), maxListed)] {
		listed = append(listed, d.describeDeep(c))
	}
	return listed
}

func (d *Dispatcher) describeDeep(c *deepCell) *tampv1.DeepCell {
	t, runs := c.table, 0
	t.Try(func() {
		for range t.RunsIn(c.Cell) {
			if runs++; runs == maxCountedRuns {
				break
			}
		}
	})
	described := &tampv1.DeepCell{
		Table: t.Spec().GetName(), Partition: c.Partition, Window: c.Window,
		Runs: uint64(max(runs, c.waitingRuns)), WaitingRuns: uint64(c.waitingRuns), TargetRuns: uint32(t.targetRuns()),
	}
	if c.excess() > 0 && d.hasWorkers(t) {
		described.AllowedRunsPerSecond = c.rate()
	}
	return described
}

// HeldBackTables describes the tables in which the most writers wait.
func (d *Dispatcher) HeldBackTables() (listed []*tampv1.HeldBackTable) {
	for _, id := range slices.Sorted(maps.Keys(d.watched.tables)) {
		if held := d.describeHeldBack(id); held != nil {
			listed = append(listed, held)
		}
	}
	slices.SortStableFunc(listed, func(a, b *tampv1.HeldBackTable) int { return cmp.Compare(b.WaitingWriters, a.WaitingWriters) })
	return listed[:min(len(listed), maxListed)]
}

// describeHeldBack returns nil if none of a table's writers waits.
func (d *Dispatcher) describeHeldBack(id catalog.TableID) *tampv1.HeldBackTable {
	w := d.watched.tables[id]
	if w == nil {
		return nil
	}
	writers := w.waiting(d.now)
	if len(writers) == 0 {
		return nil
	}
	held := &tampv1.HeldBackTable{Table: w.name, WaitingWriters: uint64(len(writers)), Reason: w.lastReason}
	for _, by := range writers {
		if by.producer != "" {
			held.Producers = append(held.Producers, by.producer)
		}
	}
	slices.Sort(held.Producers)
	held.Producers = slices.Compact(held.Producers)
	held.Producers = held.Producers[:min(len(held.Producers), maxNamedProducers)]
	return held
}

func (d *Dispatcher) explainDepth(t *table, found *findings) {
	if held := d.describeHeldBack(t.ID()); held != nil {
		found.add(tampv1.FindingKind_FINDING_KIND_THROTTLED, "Writers that wait: %d, since %s.", held.WaitingWriters, held.Reason)
	}
	if c := t.deepCells.top(); c != nil && t.doublings > 0 {
		found.add(tampv1.FindingKind_FINDING_KIND_DEEP,
			"Partition %q, window %d has %d runs waiting to be merged, above the target of %d, so the table has %d times its usual share of slots.",
			c.Partition, c.Window, c.waitingRuns, t.targetRuns(), 1<<t.boost())
	}
}
