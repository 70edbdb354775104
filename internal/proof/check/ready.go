package check

import (
	"cmp"
	"slices"
	"time"
)

// Promise 9 times a job from the change that made it possible. The checker does not know the planner's rules, so it
// takes the last change that can have done so under any of them. That errs on the late side, and so blames no
// planner that is on time.

const (
	defaultQuiet = 10 * time.Minute
	defaultPurge = 24 * time.Hour
)

// A moment is a change to a table, or the end of a wait that began with one.
type moment struct {
	cause stamp
	at    time.Duration
}

func (m *moment) notBefore(cause stamp, at time.Duration) {
	if at > m.at {
		*m = moment{cause, at}
	}
}

// readySince returns a time by which a job was possible. That is never if the history does not show one.
func (c *Checker) readySince(l *lease) moment {
	unknown := moment{at: never}
	if l.attempt != 1 || l.replacement || l.mayBePurge() {
		return unknown
	}
	var ready moment
	for _, input := range l.inputs {
		if input.maker == nil || input.place.cell == nil || slices.ContainsFunc(input.takers, l.follows) {
			return unknown
		}
		ready.notBefore(input.maker.acknowledged, input.maker.acknowledged.received)
	}
	cell, granted := l.inputs[0].place.cell, l.granted.received
	// A plain job with no other cause can have waited only for what is older than it or inside it.
	upTo := l.inputRuns[len(l.inputRuns)-1].position
	for _, other := range c.otherCauses(l, cell) {
		if other.at > ready.at || l.isPart() || l.table.mayBeDivided(cell, granted) {
			ready.notBefore(other.cause, other.at)
			upTo = ^uint64(0)
		}
	}
	for _, other := range l.table.attempts[cell.key] {
		if other != l && other.inputRuns[0].position <= upTo {
			if end := c.endOf(other, granted); end.at != 0 {
				ready.notBefore(end.cause, end.at)
			}
		}
	}
	if call, ok := l.name.lastOperated(granted, cell.key, upTo); ok {
		ready.notBefore(call, call.received)
	}
	return ready
}

// otherCauses returns what may have brought a job on, besides the arrival of its own inputs.
func (c *Checker) otherCauses(l *lease, in *cell) []moment {
	t, granted := l.table, l.granted.received
	if l.isFullBlock(in) {
		return nil
	}
	causes := []moment{c.quietSince(t, in, granted)}
	// A merge may be brought on by a run that is in another of its parts, or in none.
	if l.isPart() {
		began := granted
		for _, other := range t.attempts[in.key] {
			if other.merge == l.merge {
				began = min(began, other.granted.received)
			}
		}
		causes = append(causes, in.lastIngest(began))
	}
	// A set of runs merges once it is complete, even if its newest are divided from the rest.
	if t.mayBeDivided(in, granted) {
		causes = append(causes, in.lastIngest(granted))
	}
	// A table with too many runs merges them without waiting for quiet, in every cell.
	if limit := t.spec.GetPolicy().GetMaxBacklogRuns(); limit != 0 && limit < t.ingestedRuns() {
		for _, cell := range t.cellOrder {
			causes = append(causes, cell.lastIngest(granted))
		}
	}
	return causes
}

// mayBeDivided reports whether a cell may by some time have had a run that no merge crosses: one that was full or
// quarantined, or that an operator had a hand in.
func (t *table) mayBeDivided(in *cell, by time.Duration) bool {
	if in.dividedFrom == 0 {
		in.dividedFrom = t.name.altered
		var bytes uint64
		for _, a := range in.ingested {
			if bytes += totalOf(a.files).bytes; bytes >= cmp.Or(t.spec.GetPolicy().GetFullRunBytes(), defaultFullRunBytes) {
				in.dividedFrom = min(in.dividedFrom, a.lease.result.first.sent)
			}
		}
		for _, l := range t.attempts[in.key] {
			if !l.certain && (l.attempt > 1 || slices.ContainsFunc(l.uses, func(u use) bool { return u.failed })) {
				in.dividedFrom = min(in.dividedFrom, l.granted.sent)
			}
		}
	}
	return in.dividedFrom < by
}

func (t *table) ingestedRuns() (runs uint64) {
	for _, cell := range t.cellOrder {
		runs += uint64(len(cell.ingested))
	}
	return runs
}

// lastIngest returns the last ingest into a cell that can have committed before a time.
func (c *cell) lastIngest(before time.Duration) (last moment) {
	for _, a := range c.ingested {
		if a.lease.result.first.sent < before {
			last.notBefore(a.lease.acknowledged, a.lease.acknowledged.received)
		}
	}
	return last
}

// follows reports whether another attempt was granted before this one.
func (l *lease) follows(other *lease) bool { return other.token.counter < l.token.counter }

// mayBePurge reports whether a job may have waited for its tombstones to grow old.
func (l *lease) mayBePurge() bool {
	period := millis(l.table.spec.GetPolicy().GetPurgeMs())
	return (l.mayDropTombstones || l.isPart()) && l.table.newestWins() && period != 0 && period < defaultPurge
}

// endOf returns by when an attempt had freed or replaced its inputs, if it can have done so before a time.
func (c *Checker) endOf(l *lease, before time.Duration) moment {
	switch {
	case l.result != nil && l.result.first.sent < before:
		return moment{l.acknowledged, l.acknowledged.received}
	case min(c.earliest(l.expiry), l.givenUp) > before:
		return moment{}
	}
	for _, u := range l.uses {
		if u.saysLost() {
			return moment{u.stamp, u.received}
		}
	}
	heard, _ := l.abandonedAt()
	return moment{heard, heard.received + l.duration}
}

// quietSince returns the last moment before a time at which a cell may have become quiet.
func (c *Checker) quietSince(t *table, in *cell, before time.Duration) (last moment) {
	quiet := cmp.Or(millis(t.spec.GetPolicy().GetQuietMs()), defaultQuiet)
	for i, a := range in.ingested {
		from := a.lease.result.first.sent + quiet - rounding
		// No cap holds for the clock that ages runs, so any jump may end the wait.
		for _, jump := range c.jumps {
			if a.lease.result.first.sent <= jump.received {
				from = min(from, jump.sent)
			}
		}
		if from > before {
			continue
		}
		// An ingest that surely came in between began the wait again.
		later := in.ingested[i+1 : min(i+4, len(in.ingested))]
		if !slices.ContainsFunc(later, func(b *arrival) bool { return a.before(b) && b.lease.acknowledged.received < from }) {
			last.notBefore(a.lease.acknowledged, a.lease.acknowledged.received+quiet)
		}
	}
	return last
}

// isFullBlock reports whether a job's inputs are ingested runs of like size, and one of the sets into which the
// fan-in divides its cell's ingests. Such a job never waits for quiet.
func (l *lease) isFullBlock(c *cell) bool {
	fanIn := int(l.table.spec.GetPolicy().GetFanIn())
	if len(l.inputRuns) != fanIn || len(l.table.cuts)+len(l.table.swaps) > 0 || l.table.imported || slices.ContainsFunc(l.inputs, func(f *file) bool { return f.maker.kind != ingest }) {
		return false
	}
	older, inside, smallest, largest := 0, 0, ^uint64(0), uint64(0)
	for _, a := range c.ingested {
		switch {
		case a.position == 0:
			return false
		case a.position < l.inputRuns[0].position:
			older++
		case a.position <= l.inputRuns[fanIn-1].position:
			size := totalOf(a.files).bytes
			inside, smallest, largest = inside+1, min(smallest, size), max(largest, size)
		}
	}
	return older%fanIn == 0 && inside == fanIn && largest <= 2*smallest
}

// An operation is an operator's call that may let a job start: a change of policy, a resume, a cancel and the like.
type operation struct {
	stamp
	// removed is set if it takes out one file.
	removed *object
}

// lastOperated returns the answer by which every operation that was sent before a time had taken effect, or failed.
// It passes over the removal of a file in another cell, or above a position.
func (n *name) lastOperated(before time.Duration, in *cellKey, upTo uint64) (answer stamp, found bool) {
	var lastSent time.Duration
	for _, op := range n.operations {
		if f := op.removed.committedFile(); f != nil && f.cell != nil && (f.cell != in || f.highest > upTo) {
			continue
		}
		if op.sent < before {
			lastSent, found = max(lastSent, op.sent), true
		}
	}
	answer.received = never
	for _, op := range n.operations {
		if op.sent >= lastSent && op.received < answer.received {
			answer = op.stamp
		}
	}
	return answer, found
}

func (o *object) committedFile() *file {
	if o == nil {
		return nil
	}
	return o.file
}
