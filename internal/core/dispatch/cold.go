package dispatch

import "github.com/quarrystone/tamp/internal/core/catalog"

// The leader never waits for the disk. A ready cell whose runs are not in memory leaves its table's turns while they are
// read, and keeps its hints. It then comes back at the front, so that it has its job before they leave memory again.

const (
	// While a table has this many such cells, claims look only at those that have just changed.
	maxColdCells = 32
	// The runs of this many of a cell's hints are read together.
	hintsReadAhead = 16
)

func (d *Dispatcher) waitForRuns(t *table, c *cell) {
	t.leaveTurns(c)
	if c.cold {
		return
	}
	c.cold = true
	t.coldCells++
	d.coldCells = append(d.coldCells, c)
	for _, h := range c.hints[:min(len(c.hints), hintsReadAhead)] {
		t.Try(func() {
			d.runs = t.Around(catalog.Place{Cell: c.Cell, Position: h.position}.Span(), int(t.fanIn), d.runs)
		})
	}
}

// lookAtColdCells tries some of them again. The end of a read causes a step.
func (d *Dispatcher) lookAtColdCells() {
	for n := min(len(d.coldCells), maxMisses/2); n > 0; n-- {
		c := popFirst(&d.coldCells)
		t := c.table
		if t == nil {
			continue
		}
		c.cold = false
		t.coldCells--
		since := c.since
		d.makeReady(t, c)
		c.since = since
		t.turns.pushFront(c)
		if _, ok := d.lookAt(t, c, t.format.lastClaimCuts); ok {
			d.noteFresh(t, c)
		}
	}
}
