package dispatch

import (
	"math"
	"time"
)

// A new leader finds deep cells, and cannot know how many of their runs its predecessor excused. If it excused them all, each
// change of leader would let a cell grow by several targets. If it excused none, it would nearly stop every writer after an
// outage of the workers. But the runs say when they arrived. So it excuses just enough for the cell to go on at half its last rate.
// That errs on the slow side, so errors do not add up over many leaders, and the cell's next job lifts the rate again.

// arrivals measures how fast a cell has lately been written, from its runs in order.
// It goes back savingUpTime, or to writerMemory if no run is as new as that.
type arrivals struct {
	seen        bool
	first, last uint64 // The numbers of the ingests.
	firstAge    time.Duration
}

func (a *arrivals) note(run *seenRun, nowMs int64) {
	age := time.Duration(nowMs-run.ArrivedMs) * time.Millisecond
	if run.Inherited || age >= writerMemory {
		return
	}
	if !a.seen || a.firstAge >= savingUpTime && age < savingUpTime {
		a.seen, a.first, a.firstAge = true, run.Last, age
	}
	a.last = run.Last
}

// rate returns runs a second.
func (a *arrivals) rate() float64 {
	return float64(a.last-a.first+1) / max(a.firstAge, time.Second).Seconds()
}

// keepLastRate follows the scan of a cell in which runs were found. A leader that has led for long, or whose table has
// changed, finds runs for other reasons, such as the end of a pause, and those slow nobody.
func (d *Dispatcher) keepLastRate(c *cell, a *arrivals) {
	if c.deep == nil || !a.seen || c.table.era > 0 || d.now-d.ledAt >= writerMemory {
		return
	}
	halvings := math.Log2(fastestRate / max(a.rate()/2, slowestRate))
	excess := int(halvings * float64(c.table.targetRuns()) / stepsPerTarget)
	d.changeDepth(c, 0, min(0, c.deep.excess()-excess))
	d.watch(c.of)
}
