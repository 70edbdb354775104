package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	startBound        = time.Second
	failoverAllowance = 2 * time.Second
	commitP99Bound    = 3 * time.Second
	// Shard time counts whole milliseconds, so each end of a wait may be off by one.
	rounding = 2 * time.Millisecond
	// A result that is sent this long before its lease ends is taken to have reached Tamp in time.
	transit = 500 * time.Millisecond
	// A door takes a silent client for alive this long, and so may give it a job.
	silence = 600 * time.Millisecond
)

type fault struct {
	stamp
	effect Effect
	jump   time.Duration
	shard  *uint32
}

// An idlePoll is a slot that waited from sent to received. A slot polls again after each empty answer, and is
// recorded from its first poll, so this can be far longer than a poll's wait.
type idlePoll struct {
	stamp
	formats []string
}

// A deadline is a wait in shard time that began no earlier than from.
type deadline struct{ from, after time.Duration }

// earliest is the first moment at which a deadline can pass. Shard time may stand still, but gains
// on real time only when a leader's clock jumps.
func (c *Checker) earliest(d deadline) time.Duration {
	end := d.from + d.after - rounding
	for _, f := range c.faults {
		if f.jump > 0 && f.received >= d.from && f.sent <= d.from+d.after {
			end -= f.jump
		}
	}
	return end
}

// count returns how many faults with one of the effects touch a lease's shard between two times.
func (c *Checker) count(l *lease, from, to time.Duration, effects ...Effect) int {
	n := 0
	for _, f := range c.faults {
		if f.sent <= to && f.received >= from && slices.Contains(effects, f.effect) && (f.shard == nil || *f.shard == l.token.shard) {
			n++
		}
	}
	return n
}

func (c *Checker) during(l *lease, from, to time.Duration, effects ...Effect) bool {
	return c.count(l, from, to, effects...) > 0
}

func (c *Checker) addPoll(at stamp, poll *tampv1.PollRequest, answer *tampv1.Answer) {
	code := answer.GetRefusal().GetCode()
	if code == tampv1.RefusalCode_REFUSAL_CODE_THROTTLED {
		c.faults = append(c.faults, fault{stamp: at, effect: Effect_EFFECT_OVERLOAD})
	}
	if answer.GetLease() != nil || code == tampv1.RefusalCode_REFUSAL_CODE_NO_JOB {
		c.idle = append(c.idle, idlePoll{at, poll.GetFormats()})
	}
}

// A waitingRoom holds one format's idle polls in the order sent. Each is paired with the poll,
// among those sent up to then, that was answered last.
type waitingRoom []struct {
	sent    time.Duration
	longest stamp
}

func (c *Checker) waitingRooms() map[string]waitingRoom {
	slices.SortStableFunc(c.idle, func(a, b idlePoll) int { return cmp.Compare(a.sent, b.sent) })
	rooms := map[string]waitingRoom{}
	for _, poll := range c.idle {
		for _, format := range poll.formats {
			longest := poll.stamp
			if room := rooms[format]; len(room) > 0 && room[len(room)-1].longest.received > poll.received {
				longest = room[len(room)-1].longest
			}
			rooms[format] = append(rooms[format], waitingRoom{{poll.sent, longest}}...)
		}
	}
	return rooms
}

func (c *Checker) checkTimeBounds() {
	rooms := c.waitingRooms()
	for _, l := range c.leaseOrder {
		if l.kind != attempt || len(l.inputs) == 0 {
			continue
		}
		room := rooms[l.table.spec.GetFormat()]
		if ready, ok := c.readySince(l); ok {
			c.checkStart(9, room, l, ready, ready.received, l)
		}
		if heard, ok := l.abandonedAt(); ok {
			c.checkStart(7, room, l, heard, heard.received+l.duration, l.successor())
		}
	}
	c.checkCommitLatency()
}

// readySince returns the commit after which a job was plainly possible, whatever the planner's finer
// rules: its inputs are a full set of ingested runs, of like size, that no job held before,
// and whatever lay between them has been removed.
func (c *Checker) readySince(l *lease) (stamp, bool) {
	var ready stamp
	smallest, largest := ^uint64(0), uint64(0)
	for _, input := range l.inputs {
		if input.maker == nil || input.maker.kind != ingest || len(input.takers) > 1 {
			return ready, false
		}
		if input.maker.acknowledged.received > ready.received {
			ready = input.maker.acknowledged
		}
		size := totalOf([]*run{input}).bytes
		smallest, largest = min(smallest, size), max(largest, size)
	}
	for _, k := range l.table.cuts {
		if k.cells == nil && k.acknowledged.received > ready.received && l.surrounds(c.object(k.request.GetRemove().GetPath()).run) {
			ready = k.acknowledged
		}
	}
	full := len(l.inputs) >= int(l.table.spec.GetPolicy().GetFanIn())
	return ready, full && l.attempt == 1 && ready.answered() && largest <= 2*smallest
}

// surrounds reports whether a run was seen in a job's cell, between its first and last inputs.
func (l *lease) surrounds(r *run) bool {
	first, last := l.inputs[0], l.inputs[len(l.inputs)-1]
	return r != nil && r.cell != nil && *r.cell == *first.cell && first.position < r.position && r.position < last.position
}

// abandonedAt returns the last sign of life of a first attempt that ran out. Later ones may back off.
func (l *lease) abandonedAt() (stamp, bool) {
	heard := l.granted
	for _, u := range l.uses {
		switch {
		case u.verdict == renewed && u.received > heard.received:
			heard = u.stamp
		case !u.answered() && u.sent+transit > heard.received:
			heard = stamp{u.event, u.sent, u.sent + transit}
		}
	}
	return heard, l.attempt == 1 && l.result == nil && l.givenUp == never
}

func (l *lease) successor() *lease {
	var next *lease
	for _, other := range l.inputs[0].takers {
		if other.token.counter > l.token.counter && (next == nil || other.token.counter < next.token.counter) {
			next = other
		}
	}
	return next
}

// checkStart checks that next, which is nil if it never came, was granted soon after due, if a
// slot was idle all along.
func (c *Checker) checkStart(promise int, room waitingRoom, l *lease, cause stamp, due time.Duration, next *lease) {
	// Failovers stop the lease clock, so they count from the start of the wait.
	bound := due + startBound
	for grown := true; grown; {
		longer := due + startBound + failoverAllowance*time.Duration(c.count(l, cause.sent, bound, Effect_EFFECT_FAILOVER))
		bound, grown = longer, longer > bound
	}
	if c.during(l, cause.sent, bound, Effect_EFFECT_OUTAGE, Effect_EFFECT_OVERLOAD) ||
		c.during(l, min(cause.sent+due-cause.received, due)-silence, bound, Effect_EFFECT_CLIENT) || min(l.table.dropSent, l.name.altered) < bound {
		return
	}
	kind := map[int]string{7: "reassignment", 9: "job start"}[promise]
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
	if started <= bound {
		c.verified("timely " + kind + "s")
	} else if idle.received > bound {
		c.violateBound(promise, "late "+kind, wait, by(cause, idle), "a job of %v was due at %v, and had not started by %v although a slot was idle", l.table, due, bound)
	}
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
		if c.during(l, wait.sent, wait.received, Effect_EFFECT_OUTAGE, Effect_EFFECT_OVERLOAD) || slow && c.during(l, wait.sent, wait.received, Effect_EFFECT_CLIENT) {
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
	slices.SortStableFunc(waits, func(a, b stamp) int { return cmp.Compare(a.received-a.sent, b.received-b.sent) })
	if p99 := waits[(len(waits)*99+99)/100-1]; p99.received-p99.sent >= commitP99Bound {
		c.violateBound(10, "slow commits", Wait{p99.sent, p99.received}, by(p99), "commit p99 on %s tables is %v, over %d results", tables, p99.received-p99.sent, len(waits))
	}
}
