package check

import (
	"slices"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Promise 7 lets no lease end early. This file has the documented ways in which others than its holder end a job:
// an operator cancels it or takes its inputs away, or its merge is given up because another part is cancelled or
// has a file quarantined. Each counts only for the jobs that it can have hit.

// A file is quarantined once two workers have blamed it, and otherwise after no fewer failed attempts than this.
const strikesForQuarantine = 5

// resolveJobs works out from when others may have ended each job. It needs to know what every result may have committed.
func (c *Checker) resolveJobs() {
	for _, l := range c.leaseOrder {
		if l.kind != attempt || l.certain && l.slice == nil || len(l.inputs) == 0 {
			continue
		}
		l.taken = min(l.taken, c.inputsTakenFrom(l), c.endedByRemovalFrom(l), c.endedByRebuildFrom(l), l.endedByDeletionFrom())
		if l.isPart() {
			l.taken = min(l.taken, c.mergeGivenUpFrom(l))
		}
		l.givenUp = min(l.givenUp, l.taken)
	}
}

// MayHaveBeenEnded reports whether by some time a lease was released, or others than its holder may have ended it.
// Call it after Finish.
func (c *Checker) MayHaveBeenEnded(t *tampv1.Token, by time.Duration) bool {
	l := c.leases[token{t.GetIncarnation(), t.GetShard(), t.GetCounter()}]
	return l != nil && l.givenUp <= by
}

// inputsTakenFrom is when an operator or a writer first asked to take away one of an open attempt's inputs.
func (c *Checker) inputsTakenFrom(l *lease) time.Duration {
	from := never
	for _, input := range l.inputs {
		if k := c.firstCut(l.table, input, l.lastOpen.sent); k != nil {
			from = min(from, k.sent)
		}
		from = min(from, l.table.swappedFrom(input, l.lastOpen.sent))
		if input.object.replacement != nil && !l.replacement {
			from = min(from, input.object.replacement.sent)
		}
	}
	return from
}

// endedByRemovalFrom is when the removal of a file that is no input may first have ended a job. It ends the merge that
// holds the file's run, and whatever holds the cell's newest run.
func (c *Checker) endedByRemovalFrom(l *lease) time.Duration {
	from := never
	for _, k := range l.table.cuts {
		if k.cells != nil || !c.possible(k) || k.acknowledged.received < l.lastOpen.sent {
			continue
		}
		removed := c.object(k.request.GetRemove().GetPath()).file
		if removed == nil || removed.cellOrDeclared() != l.inputRuns[0].cell {
			continue
		}
		if l.isPart() && !l.isBelow(removed) || !l.hasNewerRunDuring(k) {
			from = min(from, k.sent)
		}
	}
	return from
}

// isBelow reports whether a file of a job's cell is surely newer than every run that the job, or its merge, holds.
func (l *lease) isBelow(f *file) bool {
	if l.isPart() {
		// A merge may hold runs that none of its parts shows.
		return f.maker.kind == ingest && f.maker.result.first.sent > l.merge.began
	}
	return f.highest > l.highestInput() && !slices.Contains(l.inputs, f)
}

// hasNewerRunDuring reports whether a job's cell surely had a run above the job's all through a removal.
func (l *lease) hasNewerRunDuring(k *cut) bool {
	stays := func(f *file) bool {
		return f.cellOrDeclared() == l.inputRuns[0].cell && l.isBelow(f) && f.replacedFrom() > k.acknowledged.received
	}
	return slices.ContainsFunc(l.table.leases, func(maker *lease) bool {
		return maker.result != nil && maker.acknowledged.received < k.sent && slices.ContainsFunc(maker.result.files, stays)
	})
}

// mergeGivenUpFrom is when another part may first have ended an attempt's merge, or never.
func (c *Checker) mergeGivenUpFrom(l *lease) time.Duration {
	m, from := l.merge, never
	if m.givenUp == nil {
		m.givenUp = c.endingParts(m)
	}
	for job, at := range m.givenUp {
		if job != l.job {
			from = min(from, at)
		}
	}
	// A job that no worker is known to have got may have been a part too.
	for _, job := range l.name.cancelledParts[l.mergeID] {
		if cancel := l.name.cancels[job]; cancel.received >= l.lastOpen.sent {
			from = min(from, cancel.sent)
		}
	}
	return from
}

// endingParts returns the jobs that may have ended a merge, and from when.
func (c *Checker) endingParts(m *merge) map[uint64]time.Duration {
	ending := map[uint64]time.Duration{}
	for _, part := range m.attempts {
		from := never
		if cancel, ok := part.name.cancels[part.job]; ok {
			from = cancel.sent
		}
		// If the merge went on to try each of the part's files again, this attempt did not end it.
		triedAgain := func(other *lease) bool { return other.merge == m && other.follows(part) }
		if slices.ContainsFunc(part.inputs, func(f *file) bool { return !slices.ContainsFunc(f.takers, triedAgain) }) {
			from = min(from, c.quarantineFrom(part))
		}
		if earlier, ok := ending[part.job]; from != never && (!ok || from < earlier) {
			ending[part.job] = from
		}
	}
	return ending
}

// quarantineFrom is when the end of an attempt may first have had one of its inputs quarantined or suspected, or never.
func (c *Checker) quarantineFrom(l *lease) time.Duration {
	retried := func(other *lease) bool { return other.job == l.job && other.follows(l) }
	if l.certain || l.replacement || slices.ContainsFunc(l.inputs[0].takers, retried) {
		return never
	}
	ended := c.earliest(l.expiry)
	for _, u := range l.uses {
		if u.release {
			ended = min(ended, u.sent)
		}
	}
	// A job that no worker has room for is set apart at once, unless it can be halved.
	if (len(l.inputRuns) <= 2 || l.isPart()) && slices.ContainsFunc(l.uses, func(u use) bool { return u.noRoom }) {
		return ended
	}
	strikes := 0
	for _, input := range l.inputs {
		if input.blamedByTwoWorkers(l) {
			return ended
		}
		strikes = max(strikes, input.attemptsThrough(l))
	}
	// Further attempts may have gone to workers that never heard of them, but each of those takes a whole lease to fail.
	return ended + time.Duration(max(0, strikesForQuarantine-strikes))*l.duration
}

// blamedByTwoWorkers reports whether a file was called bad in an attempt, and by another worker before that.
func (f *file) blamedByTwoWorkers(last *lease) bool {
	blames := func(l *lease) bool {
		return slices.ContainsFunc(l.uses, func(u use) bool { return u.badPath == f.object.path })
	}
	return blames(last) && slices.ContainsFunc(f.takers, func(l *lease) bool { return last.follows(l) && l.worker != last.worker && blames(l) })
}

// attemptsThrough counts the attempts at the jobs that had a file, up to and including one of them.
func (f *file) attemptsThrough(last *lease) (count int) {
	byJob := map[uint64]uint32{}
	for _, l := range f.takers {
		if !l.follows(last) {
			byJob[l.job] = max(byJob[l.job], l.attempt)
		}
	}
	for _, attempts := range byJob {
		count += int(attempts)
	}
	return count
}

// follows reports whether another attempt was granted before this one.
func (l *lease) follows(other *lease) bool { return other.token.counter < l.token.counter }
