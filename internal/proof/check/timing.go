package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	startBound        = time.Second
	failoverAllowance = 2 * time.Second
	commitP99Bound    = 3 * time.Second
	commitWindow      = 10 * time.Second
	// Shard time counts whole milliseconds, so each end of a wait may be off by one.
	rounding = 2 * time.Millisecond
	// A result that is sent this long before its lease ends is taken to have reached Tamp in time.
	transit = 500 * time.Millisecond
	// A door takes a silent client for alive this long, and so may give it a job.
	silence = 600 * time.Millisecond
	// A job backs off only after more attempts than this, and not after a lease that ran out.
	freeRetries = 2
)

type fault struct {
	stamp
	effect Effect
	jump   time.Duration
	shard  *uint32
	target string
	// See Fault.
	rolledBack bool
	// It is an outage that follows from a fault of the store.
	ofStore bool
}

// An idlePoll is a slot that waited from sent to received. A slot polls again after each empty answer, and is
// recorded from its first poll, so this can be far longer than a poll's wait.
type idlePoll struct {
	stamp
	client      string
	formats     []string
	honoursCuts bool
}

// An ability is what a job needs of a slot.
type ability struct {
	format string
	cuts   bool
}

func (l *lease) ability() ability {
	return ability{l.table.spec.GetFormat() + l.capability, l.mayNeedCuts()}
}

// A deadline is a wait in shard time that began no earlier than from.
type deadline struct{ from, after time.Duration }

// earliest is the first moment at which a deadline can pass. Shard time may stand still, but gains
// on real time only when a leader's clock jumps.
func (c *Checker) earliest(d deadline) time.Duration {
	end := d.from + d.after - rounding
	for _, f := range c.jumps {
		if f.received >= d.from && f.sent <= d.from+d.after {
			end -= f.jump
		}
	}
	return end
}

// touches reports whether a fault with one of the effects touches a lease's shard between two times.
func (f fault) touches(l *lease, from, to time.Duration, effects ...Effect) bool {
	return f.sent <= to && f.received >= from && slices.Contains(effects, f.effect) && (f.shard == nil || *f.shard == l.token.shard)
}

func (c *Checker) during(l *lease, from, to time.Duration, effects ...Effect) bool {
	return slices.ContainsFunc(c.faults, func(f fault) bool { return f.touches(l, from, to, effects...) })
}

// delayBy returns how long the faults with some effects between two times may delay a lease's shard, if they ended by overBy.
// A failover takes its allowance from its own time and what directly follows, so those that come together share one.
func (c *Checker) delayBy(l *lease, from, to, overBy time.Duration, effects ...Effect) time.Duration {
	var spans []stamp
	var sum time.Duration
	for _, f := range c.faults {
		if !f.touches(l, from, to, effects...) || f.received > overBy {
			continue
		}
		span := stamp{sent: f.sent, received: min(f.received, to)}
		if f.effect == Effect_EFFECT_FAILOVER {
			span.received, sum = span.received+failoverAllowance, sum+failoverAllowance
		} else {
			span.sent = max(span.sent, from)
			sum += span.received - span.sent
		}
		spans = append(spans, span)
	}
	slices.SortFunc(spans, func(a, b stamp) int { return cmp.Compare(a.sent, b.sent) })
	var covered, until time.Duration
	for _, s := range spans {
		covered, until = covered+max(0, s.received-max(s.sent, until)), max(until, s.received)
	}
	return min(covered, sum)
}

// putOff returns when a wait that began at from and was to end at end does so, if it stands still beside some faults.
func (c *Checker) putOff(l *lease, from, end, overBy time.Duration, effects ...Effect) time.Duration {
	for until := end; ; {
		longer := end + c.delayBy(l, from, until, overBy, effects...)
		if longer <= until {
			return until
		}
		until = longer
	}
}

// clientFailedFrom returns the start of the first fault that hit a client between two times, or never. A fault that
// names no recorded client may have hit any.
func (c *Checker) clientFailedFrom(client string, from, to time.Duration) time.Duration {
	first := never
	for _, f := range c.faults {
		if f.effect == Effect_EFFECT_CLIENT && f.sent <= to && f.received >= from && (f.target == client || !c.clients[f.target]) {
			first = min(first, f.sent)
		}
	}
	return first
}

func (c *Checker) clientFailed(client string, from, to time.Duration) bool {
	return c.clientFailedFrom(client, from, to) != never
}

func (c *Checker) addPoll(at stamp, client string, poll *tampv1.PollRequest, answer *tampv1.Answer) {
	code := answer.GetRefusal().GetCode()
	for _, name := range poll.GetCapabilities() {
		if format, takesSlices := strings.CutSuffix(name, tampv1.SlicesCapability); takesSlices {
			c.slicers[format] = append(c.slicers[format], at)
		}
	}
	if answer.GetLease() != nil || code == tampv1.RefusalCode_REFUSAL_CODE_NO_JOB {
		c.idle = append(c.idle, idlePoll{at, client, slices.Concat(poll.GetFormats(), poll.GetCapabilities()), poll.GetHonoursCuts()})
	}
}

// A waitingRoom holds the idle polls of one ability, in the order sent. Each is paired with the poll,
// among those sent up to then, that was answered last.
type waitingRoom []struct {
	sent    time.Duration
	longest stamp
}

func (room waitingRoom) with(poll stamp) waitingRoom {
	longest := poll
	if len(room) > 0 && room[len(room)-1].longest.received > poll.received {
		longest = room[len(room)-1].longest
	}
	return append(room, waitingRoom{{poll.sent, longest}}...)
}

func (c *Checker) waitingRooms() map[ability]waitingRoom {
	slices.SortStableFunc(c.idle, func(a, b idlePoll) int { return cmp.Compare(a.sent, b.sent) })
	rooms := map[ability]waitingRoom{}
	for _, poll := range c.idle {
		// A slot is no longer idle once its worker is paused or cut off.
		poll.received = min(poll.received, c.clientFailedFrom(poll.client, poll.sent, poll.received))
		for _, format := range poll.formats {
			rooms[ability{format, false}] = rooms[ability{format, false}].with(poll.stamp)
			if poll.honoursCuts {
				rooms[ability{format, true}] = rooms[ability{format, true}].with(poll.stamp)
			}
		}
	}
	return rooms
}

func (c *Checker) checkTimeBounds() {
	rooms := c.waitingRooms()
	for _, l := range c.leaseOrder {
		for _, u := range l.uses {
			if u.failed && l.kind == attempt {
				c.failures = append(c.failures, failure{u.stamp, l.table})
			}
		}
	}
	slices.SortStableFunc(c.failures, func(a, b failure) int { return cmp.Compare(a.sent, b.sent) })
	for _, l := range c.leaseOrder {
		if l.kind != attempt || len(l.inputs) == 0 {
			continue
		}
		room := rooms[l.ability()]
		if l.attempt == 1 {
			c.verified("first attempts")
		}
		if ready := c.readySince(l); ready.at < never {
			c.checkStart(9, room, l, ready.cause, ready.at, l)
		}
		if l.result == nil {
			c.checkRetry(rooms, l)
		}
	}
	c.checkCommitLatency()
}

// checkRetry times what follows an attempt that ran out, or that its holder handed back.
func (c *Checker) checkRetry(rooms map[ability]waitingRoom, l *lease) {
	room, heard := rooms[l.ability()], l.lastHeard()
	cause, due := heard, heard.received+l.duration
	for _, u := range l.uses {
		if u.release && u.saysLost() && u.received < due {
			cause, due = u.stamp, u.received
		}
	}
	if l.attempt > freeRetries && c.earliest(l.limit) <= due {
		return // It may have been ended for making no progress, which is a failure.
	}
	switch {
	case l.mayBeSuspected():
	case c.mayHaveBeenShortened(l, cause, due):
		c.verified("shortened jobs")
		if room = rooms[ability{l.table.spec.GetFormat() + tampv1.SlicesCapability, true}]; l.nextTakerOf(l.inputs) != nil {
			room = rooms[l.nextTakerOf(l.inputs).ability()]
		}
		c.checkSplit(room, l, cause, due)
	case l.mayHaveBeenSplitForSize():
		c.checkSplit(room, l, cause, due)
	// The second failure of a job that has been split is its last.
	case l.attempt == 1 || c.quarantineFrom(l) > due+startBound:
		c.checkStart(7, room, l, cause, due, l.successor())
	}
}

// checkSplit times the first job that takes any of a split job's files. Those of a part wait for the merge's next round.
func (c *Checker) checkSplit(room waitingRoom, l *lease, cause stamp, due time.Duration) {
	next, started, ready := l.nextTakerOf(l.inputs), never, moment{at: due, cause: cause}
	if next != nil {
		started = next.granted.received
	}
	if in := l.inputs[0].place.cell; l.isPart() && in != nil {
		c.pastOf(l.table, in).ends.advance(&ready, started, func(other *lease) bool { return other.merge == l.merge })
	}
	c.verified("split jobs")
	c.checkStart(7, room, l, ready.cause, ready.at, next)
}

// mayHaveBeenSplitForSize reports whether an attempt was its job's last, and the job's files had been handed back or
// left so often that smaller jobs may have taken its place. Those need not have all its files.
func (l *lease) mayHaveBeenSplitForSize() bool {
	const interruptionsForSplit = 3
	next := l.successor()
	return (next == nil || next.job != l.job) && l.attempt > 1 && l.inputs[0].attemptsThrough(l) >= interruptionsForSplit &&
		slices.ContainsFunc(l.uses, func(u use) bool { return u.release && !u.failed })
}

// mayBeSuspected reports whether an attempt may have been at a run that is set apart, which backs off however an attempt ends.
func (l *lease) mayBeSuspected() bool {
	return len(l.inputRuns) == 1 && slices.ContainsFunc(l.inputs, func(f *file) bool {
		return f.attemptsThrough(l)-int(l.attempt) >= strikesForQuarantine || slices.ContainsFunc(f.takers, func(earlier *lease) bool {
			return l.follows(earlier) && f.blamedByTwoWorkers(earlier)
		})
	})
}

// failedBefore reports whether a failure was reported before a time. Its worker, or its whole table, may then be backing off.
func (l *lease) failedBefore(t time.Duration) bool {
	return slices.ContainsFunc(l.uses, func(u use) bool { return u.failed && u.sent < t })
}

// lastHeard returns the last sign of life that a lease's holder can have given.
func (l *lease) lastHeard() stamp {
	heard := l.granted
	for _, u := range l.uses {
		switch {
		case u.verdict == renewed && u.received > heard.received:
			heard = u.stamp
		case !u.answered() && u.sent+transit > heard.received:
			heard = stamp{u.event, u.sent, u.sent + transit}
		}
	}
	return heard
}

func (l *lease) successor() *lease { return l.nextTakerOf(l.inputs[:1]) }

// nextTakerOf returns the first later attempt that has any of some files, or nil.
func (l *lease) nextTakerOf(files []*file) (next *lease) {
	for _, f := range files {
		for _, other := range f.takers {
			if other.follows(l) && other.slice.meets(l.slice) && (next == nil || next.follows(other)) {
				next = other
			}
		}
	}
	return next
}

// checkStart checks that next, which is nil if it never came, was granted soon after due, if a
// slot was idle all along.
func (c *Checker) checkStart(promise int, room waitingRoom, l *lease, cause stamp, due time.Duration, next *lease) {
	// Failovers stop the lease clock, so they count from the start of the wait.
	bound := c.putOff(l, cause.sent, due+startBound, never, Effect_EFFECT_FAILOVER)
	kind := map[int]string{7: "reassignment", 9: "job start"}[promise]
	if promise == 7 && (l.taken < bound || l.failedBefore(bound) || l.name.mayBePaused(due, bound)) || l.table.dropSent < bound {
		return
	}
	if promise == 9 && l.mayBeFenced(due, max(bound, l.granted.received)) || l.rewrites && l.endedByDeletionFrom() < bound {
		return
	}
	if c.during(l, cause.sent, bound, Effect_EFFECT_OUTAGE, Effect_EFFECT_OVERLOAD) {
		c.verified(kind + "s excused by an outage or overload")
		return
	}
	// A worker that fails just as a job is granted hears of that late, or never. Its other jobs, and other workers', have no such excuse.
	since := min(cause.sent+due-cause.received, due) - silence
	unheard, endsUnheard := c.unheardEndOf(l)
	swallowed := next == nil || next.attempt > l.attempt+1 || promise == 7 && next.job != l.job && endsUnheard && unheard.at <= bound
	if swallowed && c.during(l, since, bound, Effect_EFFECT_CLIENT) || next != nil && c.clientFailed(next.client, since, bound) {
		c.verified(kind + "s excused by their worker's fault")
		return
	}
	started, idle := never, stamp{received: due}
	if next != nil {
		started = next.granted.received
	}
	if n := sort.Search(len(room), func(i int) bool { return room[i].sent > due }); n > 0 {
		idle = room[n-1].longest
	}
	wait := Wait{due, min(started, idle.received)}
	if promise == 9 && bound == due+startBound && wait.Length() > c.report.SlowestStart.Length() {
		c.report.SlowestStart = wait
	}
	neighbour := c.failureBeside(l.table, due, bound)
	switch {
	case started <= bound:
		c.verified("timely " + kind + "s")
		if neighbour != nil {
			c.verified("timely " + kind + "s beside a failing table")
		}
	case idle.received <= bound:
		c.verified(kind + "s that waited for a slot")
	default:
		if neighbour != nil && promise == 9 {
			c.violateBound(13, "held up by another table", wait, by(cause, neighbour.stamp), "a job of %v started late while those of %v failed", l.table, neighbour.table)
		}
		c.violateBound(promise, "late "+kind, wait, by(cause, idle), "job %d of %v was due at %v, and had not started by %v although a slot was idle", l.job, l.table, due, bound)
	}
}

// A failure is the release of an attempt that did not work.
type failure struct {
	stamp
	table *table
}

// failureBeside returns a failure in another table, during a wait or in the second before it, or nil.
func (c *Checker) failureBeside(t *table, from, to time.Duration) *failure {
	first := sort.Search(len(c.failures), func(i int) bool { return c.failures[i].sent >= from-time.Second })
	for i := first; i < len(c.failures) && c.failures[i].sent <= to; i++ {
		if c.failures[i].table != t {
			return &c.failures[i]
		}
	}
	return nil
}

// checkCommitLatency times each attempt's result from its first send to its first verdict. Tables
// with a tenth of the results or more are hot.
func (c *Checker) checkCommitLatency() {
	byTable, all := map[*table][]stamp{}, 0
	for _, l := range c.leaseOrder {
		if l.kind != attempt || l.result == nil || !l.acknowledged.answered() {
			continue
		}
		wait := stamp{l.acknowledged.event, l.result.first.sent, l.acknowledged.received}
		slow := wait.received-wait.sent >= commitP99Bound
		if c.during(l, wait.sent, wait.received, Effect_EFFECT_OUTAGE, Effect_EFFECT_OVERLOAD) || slow && c.clientFailed(l.client, wait.sent, wait.received) {
			continue
		}
		byTable[l.table] = append(byTable[l.table], wait)
		all++
	}
	var hot, cold []stamp
	for _, t := range c.tableOrder {
		if waits := byTable[t]; len(waits)*10 >= all {
			hot = append(hot, waits...)
		} else {
			cold = append(cold, waits...)
		}
	}
	c.checkP99("hot", hot)
	c.checkP99("cold", cold)
}

func (c *Checker) checkP99(tables string, waits []stamp) {
	if len(waits) < 100 {
		return
	}
	c.report.Verified["timed commits"] += len(waits)
	c.checkP99Of(tables+" tables", slices.Clone(waits))
	// Over a long history, the results that met one crash are under a hundredth of all.
	byWindow := map[time.Duration][]stamp{}
	for _, wait := range waits {
		window := wait.sent.Truncate(commitWindow)
		byWindow[window] = append(byWindow[window], wait)
	}
	for _, window := range slices.Sorted(maps.Keys(byWindow)) {
		if len(byWindow[window]) >= 100 {
			c.checkP99Of(fmt.Sprintf("%s tables, for %v from %v,", tables, commitWindow, window), byWindow[window])
		}
	}
}

func (c *Checker) checkP99Of(what string, waits []stamp) {
	slices.SortStableFunc(waits, func(a, b stamp) int { return cmp.Compare(a.received-a.sent, b.received-b.sent) })
	if p99 := waits[(len(waits)*99+99)/100-1]; p99.received-p99.sent >= commitP99Bound {
		c.violateBound(10, "slow commits", Wait{p99.sent, p99.received}, by(p99), "commit p99 on %s is %v, over %d results", what, p99.received-p99.sent, len(waits))
	}
}
