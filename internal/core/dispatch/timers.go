package dispatch

import (
	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// purgeRetryMs is the time after which a purge that is due, and waits for a job to end, is also tried again.
func purgeRetryMs(p *tampv1.Policy) int64 { return min(60_000, max(1, purgePeriodMs(p)/100)) }

// Trying the rule of space reads a cell's oldest runs, which is too costly for every ingest. So after a small one it waits this long.
const spaceDelayMs = 300

// cellTimers orders one table's cells by when they wake. Nearly every timer is for the quiet time after an ingest, and is
// stopped by a merge long before that. Those are set in rising order, so they go in a list, which costs far less than a heap.
type cellTimers struct {
	inOrder cellList
	others  indexedHeap[*cell]
}

func newCellTimers() cellTimers {
	return cellTimers{inOrder: cellList{kind: inTimers}, others: indexedHeap[*cell]{
		less: func(a, b *cell) bool { return a.wakesMs < b.wakesMs },
		slot: func(c *cell) *int { return &c.timerSlot },
	}}
}

// first returns the cell that wakes next, or nil.
func (ts *cellTimers) first() *cell {
	a, b := ts.inOrder.front, ts.others.top()
	if a == nil || (b != nil && b.wakesMs < a.wakesMs) {
		return b
	}
	return a
}

// all yields the cells, roughly from the first to wake.
func (ts *cellTimers) all(yield func(*cell) bool) {
	heap := ts.others.items
	for c := ts.inOrder.front; c != nil || len(heap) > 0; {
		next := c
		if c == nil || (len(heap) > 0 && heap[0].wakesMs < c.wakesMs) {
			next, heap = heap[0], heap[1:]
		} else {
			c = c.links[inTimers].next
		}
		if !yield(next) {
			return
		}
	}
}

// A table has a place among the dispatcher's timers no later than its first cell wakes. It may be earlier, since
// stopping a cell's timer leaves the table's as it is.
func newTableTimers() indexedHeap[*table] {
	return indexedHeap[*table]{
		less: func(a, b *table) bool { return a.wakesMs < b.wakesMs },
		slot: func(t *table) *int { return &t.timerSlot },
	}
}

// setTimer has a cell wake when time alone may next give it a merge. If that is never, a cell that waits for nothing is forgotten.
func (d *Dispatcher) setTimer(t *table, c *cell) {
	policy := t.Spec().GetPolicy()
	wakesMs := int64(runstore.Never)
	if c.tombstoneMs != runstore.Never {
		wakesMs = purgeDueMs(policy, c.tombstoneMs)
		if now := d.ageMs(); wakesMs <= now {
			wakesMs = now + purgeRetryMs(policy)
		}
	}
	wakesMs = min(wakesMs, d.nextSinkingMs(t, c))
	if c.quietUntried || c.aboveJobsUntried {
		wakesMs = min(wakesMs, d.quietAtMs(t, c))
	}
	if c.spaceSoon {
		wakesMs = min(wakesMs, d.ageMs()+spaceDelayMs)
	}
	switch {
	case wakesMs == runstore.Never && !t.turns.has(c) && !c.purgeBlocked:
		d.forget(t, c)
	case wakesMs == runstore.Never:
		d.stopTimer(t, c)
	case !c.hasTimer() || wakesMs < c.wakesMs: // A timer that is too early is set again when it ends.
		d.startTimer(t, c, wakesMs)
	}
}

func (c *cell) hasTimer() bool { return c.links[inTimers].listed || c.timerSlot != 0 }

func (d *Dispatcher) startTimer(t *table, c *cell, wakesMs int64) {
	d.stopTimer(t, c)
	c.wakesMs = wakesMs
	if last := t.timers.inOrder.back; last == nil || last.wakesMs <= wakesMs {
		t.timers.inOrder.pushBack(c)
	} else {
		t.timers.others.set(c)
	}
	d.cellTimers++
	if t.timerSlot == 0 || wakesMs < t.wakesMs {
		t.wakesMs = wakesMs
		d.timers.set(t)
	}
}

func (d *Dispatcher) stopTimer(t *table, c *cell) {
	if c.hasTimer() {
		t.timers.inOrder.remove(c)
		t.timers.others.remove(c)
		d.cellTimers--
	}
}

func (d *Dispatcher) timerDue() bool {
	t := d.timers.top()
	return t != nil && t.wakesMs <= d.ageMs()
}

// wakeCells looks at the cells whose timers have ended. Only those that have a merge stay ready.
func (d *Dispatcher) wakeCells() {
	for n := 0; n < maxMisses/2 && d.timerDue(); n++ {
		t := d.timers.top()
		if c := t.timers.first(); c != nil && c.wakesMs <= d.ageMs() {
			d.wake(t, c)
		}
		if c := t.timers.first(); c == nil {
			d.timers.remove(t)
		} else {
			t.wakesMs = c.wakesMs
			d.timers.set(t)
		}
	}
}

func (d *Dispatcher) wake(t *table, c *cell) {
	d.stopTimer(t, c)
	c.spaceUntried, c.spaceSoon = c.spaceUntried || c.spaceSoon, false
	d.makeReady(t, c)
	if len(c.hints) > 0 || t.coldCells >= maxColdCells {
		return // It waits for its turn.
	}
	if found, ok := d.lookAt(t, c, t.format.lastClaimCuts); ok {
		t.setReadyBytes(c, found.bytes())
		d.noteFresh(t, c)
	}
}
