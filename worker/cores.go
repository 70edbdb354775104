package worker

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// While one job computes, the one before uploads, and the next downloads.
	slotsPerCore = 3
	// No slot beyond one for each core is added unless each then has this much of the budget.
	leastBytesPerSlot = 64 << 20
	// A smaller job is over too soon to be worth a turn.
	leastTurnBytes = 4 << 20
	// Jobs that take longer than this gain little from turns, and one that is stuck must not hold up the others.
	turnPatience = 3 * time.Second
)

// An Overlapper is a [Merger] that stays within its worker's memory, and calls [Task.Compute]. So it may be given more jobs
// than there are cores.
type Overlapper interface {
	Merger
	// Overlaps only marks the type.
	Overlaps()
}

// SlotCount returns Slots, or its default.
func (c *Config) SlotCount() int {
	if c.Slots != 0 {
		return c.Slots
	}
	cores := c.cores()
	for _, merger := range c.Mergers {
		if _, ok := merger.(Overlapper); !ok {
			return cores
		}
	}
	return max(cores, int(min(uint64(slotsPerCore*cores), budgetOr(c.MemoryBytes)/leastBytesPerSlot)))
}

func (c *Config) cores() int {
	if c.Cores > 0 {
		return c.Cores
	}
	return runtime.GOMAXPROCS(0)
}

// Compute comes after a job's first reads, and waits a few seconds at most for a core that no other job is using. Jobs that shared
// the cores would end together, and then all wait for the store. Call done before the last upload. It may be called again.
func (t *Task) Compute(ctx context.Context) (done func()) {
	t.stages.enter(waitingForCore)
	endTurn := func() {}
	if t.awaitTurn(ctx) {
		endTurn = sync.OnceFunc(func() { <-t.turns })
		t.endTurn.Store(&endTurn)
	}
	t.stages.enter(computing)
	return sync.OnceFunc(func() {
		t.stages.enter(finishing)
		endTurn()
	})
}

// ShareCore lets another job have the core that [Task.Compute] took. It is for a job that turns out to wait mostly for the store.
func (t *Task) ShareCore() {
	if end := t.endTurn.Load(); end != nil {
		(*end)()
	}
}

func (t *Task) awaitTurn(ctx context.Context) (hasTurn bool) {
	if t.turns == nil || t.inputBytes() < leastTurnBytes {
		return false
	}
	defer t.Progress()
	select {
	case t.turns <- struct{}{}:
		return true
	case <-time.After(turnPatience):
	case <-ctx.Done():
	}
	return false
}

func (t *Task) inputBytes() (bytes uint64) {
	for _, run := range t.Job.GetInputs() {
		for _, file := range run.GetFiles() {
			bytes += file.GetBytes()
		}
	}
	return bytes
}
