package catalog

import (
	"cmp"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A slab that gets no run for one or two of these periods is flushed.
const sweepSlabsEveryMs = 5000

// Apply applies an entry and returns an outcome for each command. Commands have passed CheckCommand.
func (ap *applier) Apply(e *wire.Entry) []*wire.Outcome {
	commands := e.GetCommands()
	replies, outcomes := make([]wire.Reply, len(commands)), make([]*wire.Outcome, len(commands))
	ap.ApplySteps(e, func(i int) wire.Step { return commands[i].Step() }, replies)
	for i, reply := range replies {
		outcomes[i] = reply.Whole()
	}
	return outcomes
}

// ApplySteps is Apply for an entry whose commands are given apart from it. It overwrites one reply for each.
func (ap *applier) ApplySteps(e *wire.Entry, stepAt func(int) wire.Step, replies []wire.Reply) {
	ap.prefetchOwn()
	ap.beginEntry(e.GetTimeMs(), e.GetAgeMs())
	var b batch
	for first := 0; first < len(replies); first += batchSize {
		for i := first; i < min(first+batchSize, len(replies)); i++ {
			b.add(stepAt(i))
		}
		steps := ap.prefetch(&b)
		for i := range steps {
			if outcome := ap.applyStep(&steps[i]); outcome == nil && steps[i].Result != "" {
				replies[first+i] = wire.Reply{Version: uint64(ap.committedAt)}
			} else {
				replies[first+i] = outcome.Reply(0)
			}
		}
	}
	ap.endEntry()
}

// Replay is Apply for a replica that answers nobody, and so need not make the commonest outcomes.
// It returns how many commands it applied. The state is of no use after an error.
func (ap *applier) Replay(e *wire.EntryReader) (commands int, err error) {
	ap.prefetchOwn()
	ap.replaying = true
	ap.beginEntry(e.TimeMs, e.AgeMs)
	var b batch
	for e.More() {
		if err := ap.readBatch(e, &b); err != nil {
			return commands, err
		}
		steps := ap.prefetch(&b)
		for i := range steps {
			if err := checkRise(steps[i].Other); err != nil {
				return commands, err
			}
			ap.applyStep(&steps[i])
		}
		commands += len(steps)
	}
	ap.endEntry()
	ap.replaying = false
	return commands, nil
}

func (ss *shardState) readBatch(e *wire.EntryReader, b *batch) error {
	if ss.grants == nil {
		ss.grants = make([]wire.Grant, batchSize)
	}
	for spare := ss.grants; e.More() && b.size < batchSize; {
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

func (ap *applier) applyStep(s *step) *wire.Outcome {
	if s.Other.GetChain() == nil && s.Other.GetRecordLives() == nil && s.Other.GetBackup() == nil {
		ap.history.activity++
	}
	switch {
	case s.Result != "":
		return ap.commit(s.Owner, &s.result)
	case s.Grant != nil:
		if refusal := ap.RefuseWrite(); refusal != nil {
			return refusal
		}
		return ap.grant(s.Owner, s.Grant)
	}
	if refusal := cmp.Or(ap.RefuseInPhase(s.Other), ap.refuseUnsaveable(s.Other)); refusal != nil {
		return refusal
	}
	return ap.applyAndRemember(s.Other)
}

func (ap *applier) beginEntry(timeMs, ageMs int64) {
	ap.entries++
	ap.hiddenWork, ap.history.cut, ap.history.compare, ap.digests.inEntry = 0, nil, false, true
	if timeMs/sweepSlabsEveryMs > ap.timeMs/sweepSlabsEveryMs {
		ap.tables.slabPool.BeginSweep()
	}
	ap.timeMs = max(ap.timeMs, timeMs)
	ap.ageMs = max(ap.ageMs, ap.timeMs, ageMs)
	ap.forgetVerdicts()
	ap.leases.waste.advance(ap.timeMs, int64(ap.Settings().GetVerdictMemoryMs()))
	ap.tables.followed.forget(ap.timeMs)
	ap.forgetSpentTables()
	ap.tables.tidyBudget = tidyRunsPerEntry
}

func (ap *applier) endEntry() {
	ap.followMove()
	ap.tables.slabPool.Sweep()
	if ap.history.cut != nil {
		ap.linkNamed(ap.history.cut)
	}
	ap.digests.closeChecksums()
	ap.changeLog.endEntry(ap.gauges.files, len(ap.tables.byName))
}

func noTable(name string) *wire.Outcome {
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "there is no table %q", name)
}
