package dispatch

import (
	"cmp"
	"math"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A read opens every run of a cell, so a cell has a target for the runs that wait for a slot. A cell above it is deep.
// The further above, the larger its table's share of slots (share.go), and the slower its writers (writers.go).
//
// The leader counts a cell's waiting runs as they come and as jobs take them, and starts again from 0 whenever the cell
// turns out to have no merge. So runs that cannot merge never keep a cell deep. See journal/deep-cells.md.

const (
	// DefaultTargetRuns is the target of a policy that gives none.
	DefaultTargetRuns = 100

	// A cell's priority doubles, and its writers' rate halves, so many times for each target's worth of runs above the target.
	stepsPerTarget = 4
	// A table's weight doubles at most so many times, which leaves every other table a share.
	maxDoublings = 6
	// All the deep tables of a shard together weigh no more than one such table, plus this much for each other table that waits.
	deepWeightForEachOther = 7
	// The runs a second that a cell takes when it is just above its target, and the fewest that it ever takes.
	fastestRate, slowestRate = 1 << 16, 0.1
	// A cell's writers may make up for this much time in which they did not ask.
	catchUpTime = 200 * time.Millisecond
	// Writers that were slowed within this time may still have ingests waiting.
	savingUpTime = 10 * time.Second
)

// TargetRuns returns the target of a policy's cells. A cell must have room for a block that waits and one that fills.
func TargetRuns(p *tampv1.Policy) int {
	return int(max(cmp.Or(p.GetTargetRuns(), DefaultTargetRuns), 2*p.GetFanIn()))
}

// A deepCell is what the leader keeps for a cell from when it passes its target until it is down to half of that.
type deepCell struct {
	*cell
	since time.Duration
	slot  int
	// So many of the runs above the target slow no writer: those that were imported, that came while the table was paused or
	// no worker could merge them, or that a new leader has excused (founddepth.go). Jobs take these away at half the rate
	// of the others. So while the cell works them off, its writers may add half as many runs as are merged.
	excused int
	// Writers take turns by these two counts of runs, as at a ticket counter. The first has risen at the cell's rate until countedAt.
	allowed, claimed float64
	countedAt        time.Duration
}

func newDeepCells() indexedHeap[*deepCell] {
	return indexedHeap[*deepCell]{
		less: func(a, b *deepCell) bool { return a.waitingRuns > b.waitingRuns },
		slot: func(c *deepCell) *int { return &c.slot },
	}
}

func (t *table) targetRuns() int { return TargetRuns(t.Spec().GetPolicy()) }

// countIngested notes a new run.
func (d *Dispatcher) countIngested(c *cell, facts *catalog.Facts, target int) {
	switch {
	case facts.Full: // Merging it may need a kind of worker that there is none of, or be against the policy.
	case c.deep == nil && c.waitingRuns < target:
		c.waitingRuns++
	case c.deep == nil || facts.Inherited || d.mayBeBurst(c) || !d.hasWorkers(c.table):
		d.changeDepth(c, 1, 1)
	default:
		d.changeDepth(c, 1, 0)
		d.watch(c.of)
	}
}

// mayBeBurst reports whether a cell has been deep for less than the second in which an idle worker starts a job. A table whose
// writers have just been slowed has no such grace. They have saved up, and would flood a cell each time that a job had emptied it.
func (d *Dispatcher) mayBeBurst(c *cell) bool {
	return d.now-c.deep.since < unwantedAfter && !d.slowedLately(c.of)
}

func (d *Dispatcher) slowedLately(of *catalog.Table) bool {
	w := d.watched.tables[of.ID()]
	return w != nil && d.now-w.neededAt < savingUpTime
}

// countFound notes that a scan has met so many runs of a cell which no job holds. It reports whether that is news.
func (d *Dispatcher) countFound(c *cell, runs int) bool {
	unknown := runs - c.waitingRuns
	if unknown > 0 {
		d.changeDepth(c, unknown, unknown)
	}
	return unknown > 0
}

// countTaken notes a merge of so many runs into one.
func (d *Dispatcher) countTaken(c *cell, runs int) {
	d.repay(c.table, runs-1)
	d.changeDepth(c, 1-runs, -runs/2)
}

// changeDepth adds to a cell's waiting runs, and to those of them that are excused.
func (d *Dispatcher) changeDepth(c *cell, runs, excused int) {
	t, target := c.table, c.table.targetRuns()
	if c.deep != nil {
		c.deep.advance(d.now)
	}
	switch c.waitingRuns = max(0, c.waitingRuns+runs); {
	case c.waitingRuns <= target/2:
		t.endDepth(c)
		return
	case c.deep == nil && c.waitingRuns <= target:
		return
	case c.deep == nil:
		c.deep, c.wasDeep, excused = &deepCell{cell: c, since: d.now, countedAt: d.now}, true, c.waitingRuns
	}
	c.deep.excused = max(0, min(c.deep.excused+excused, c.waitingRuns-target))
	t.deepCells.set(c.deep)
	t.weighByDepth()
}

func (t *table) endDepth(c *cell) {
	if c.deep != nil {
		t.deepCells.remove(c.deep)
		c.deep = nil
		t.weighByDepth()
	}
}

// weighByDepth gives a table the priority of its deepest cell.
func (t *table) weighByDepth() {
	doublings := 0
	if c, target := t.deepCells.top(), t.targetRuns(); c != nil && c.waitingRuns > target {
		doublings = min(1+(c.waitingRuns-target)*stepsPerTarget/target, maxDoublings)
	}
	t.setDoublings(doublings)
}

// excess returns how many of a cell's runs slow its writers. It is 0 or less if none does, as in a cell that is no longer deep.
func (c *deepCell) excess() int {
	if c == nil || c.deep != c {
		return 0
	}
	return c.waitingRuns - c.table.targetRuns() - c.excused
}

// isWorthACall reports whether the cell's rate is low enough that its writers must give up their blocks of tokens, and ask for each ingest.
// That round trip slows a writer too, which a cell that is only just above its target has no need of.
func (c *deepCell) isWorthACall() bool { return c.excess() > 0 && c.excess() > c.table.targetRuns() }

// rate returns how many runs a second the cell takes. The curve spans every speed that workers may have, so the cell
// settles at the depth at which its writers add just what the workers merge, and the leader need not measure that speed.
func (c *deepCell) rate() float64 {
	halvings := float64(max(0, c.excess())*stepsPerTarget) / float64(c.table.targetRuns())
	return max(fastestRate*math.Exp2(-halvings), slowestRate)
}

func (c *deepCell) advance(now time.Duration) {
	if now != c.countedAt {
		rate := c.rate()
		c.allowed = min(c.allowed+rate*(now-c.countedAt).Seconds(), c.claimed+rate*catchUpTime.Seconds())
		c.countedAt = now
	}
}

// claim takes the next turn for an ingest of about so many runs. The turn has come once allowed has reached the ticket.
func (c *deepCell) claim(runs float64) (ticket float64) {
	ticket, c.claimed = c.claimed, c.claimed+runs
	return ticket
}
