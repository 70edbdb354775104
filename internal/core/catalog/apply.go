package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/prefetch"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A slab that gets no run for one or two of these periods is flushed.
const sweepSlabsEveryMs = 5000

// Apply applies an entry and returns an outcome for each command. Commands have passed CheckCommand.
func (c *Catalog) Apply(e *wire.Entry) []*wire.Outcome {
	c.prefetchOwn()
	outcomes := make([]*wire.Outcome, 0, len(e.GetCommands()))
	c.beginEntry(e.GetTimeMs(), e.GetAgeMs())
	var b batch
	for commands := range slices.Chunk(e.GetCommands(), batchSize) {
		for _, cmd := range commands {
			prefetch.Object(cmd)
		}
		for _, cmd := range commands {
			b.add(cmd.Step())
		}
		steps := c.prefetch(&b)
		for i := range steps {
			outcomes = append(outcomes, c.applyStep(&steps[i]))
		}
	}
	c.endEntry()
	return outcomes
}

// Replay is Apply for a replica that answers nobody, and so need not make the commonest outcomes.
// It returns how many commands it applied. The state is of no use after an error.
func (c *Catalog) Replay(e *wire.EntryReader) (commands int, err error) {
	c.prefetchOwn()
	c.replaying = true
	c.beginEntry(e.TimeMs, e.AgeMs)
	var b batch
	for e.More() {
		if err := c.readBatch(e, &b); err != nil {
			return commands, err
		}
		steps := c.prefetch(&b)
		for i := range steps {
			if err := checkRise(steps[i].Other); err != nil {
				return commands, err
			}
			c.applyStep(&steps[i])
		}
		commands += len(steps)
	}
	c.endEntry()
	c.replaying = false
	return commands, nil
}

func (c *Catalog) readBatch(e *wire.EntryReader, b *batch) error {
	if c.grants == nil {
		c.grants = make([]wire.Grant, batchSize)
	}
	for spare := c.grants; e.More() && b.size < batchSize; {
		step, err := e.Next(&spare[0])
		if err != nil {
			return err
		}
		if step.Grant != nil {
			spare = spare[1:]
		}
		b.add(step)
	}
	return nil
}

func (c *Catalog) applyStep(s *step) *wire.Outcome {
	if s.Other.GetChain() == nil && s.Other.GetRecordLives() == nil && s.Other.GetBackup() == nil {
		c.activity++
	}
	switch {
	case s.Result != "":
		return c.commit(s.Owner, &s.result)
	case s.Grant != nil:
		if refusal := c.RefuseWrite(); refusal != nil {
			return refusal
		}
		return c.grant(s.Owner, s.Grant)
	}
	if refusal := c.RefuseInPhase(s.Other); refusal != nil {
		return refusal
	}
	return c.apply(s.Other)
}

func (c *Catalog) beginEntry(timeMs, ageMs int64) {
	c.entries++
	c.hiddenWork, c.cut, c.compare = 0, nil, false
	if timeMs/sweepSlabsEveryMs > c.timeMs/sweepSlabsEveryMs {
		c.slabPool.BeginSweep()
	}
	c.timeMs = max(c.timeMs, timeMs)
	c.ageMs = max(c.ageMs, c.timeMs, ageMs)
	c.verdicts.forget(c.timeMs-int64(c.Settings().GetVerdictMemoryMs()), &c.blocks)
	c.waste.advance(c.timeMs, int64(c.Settings().GetVerdictMemoryMs()))
	c.followed.forget(c.timeMs)
	c.forgetSpentTables()
	c.tidyBudget = tidyRunsPerEntry
}

func (c *Catalog) endEntry() {
	c.followMove()
	c.tidy()
	c.slabPool.Sweep()
	if c.cut != nil {
		c.linkNamed(c.cut)
	}
}

func noTable(name string) *wire.Outcome {
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "there is no table %q", name)
}
