package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	committed        = tampv1.VerdictKind_VERDICT_KIND_COMMITTED
	alreadyCommitted = tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED
	invalid          = tampv1.VerdictKind_VERDICT_KIND_INVALID
	duplicate        = tampv1.VerdictKind_VERDICT_KIND_DUPLICATE
	sequenceUsed     = tampv1.VerdictKind_VERDICT_KIND_SEQUENCE_USED
	late             = tampv1.VerdictKind_VERDICT_KIND_LATE
	tooOld           = tampv1.VerdictKind_VERDICT_KIND_TOO_OLD
	conflict         = tampv1.VerdictKind_VERDICT_KIND_CONFLICT
	renewed          = tampv1.VerdictKind_VERDICT_KIND_RENEWED
)

type leaseKind uint8

const (
	unissued leaseKind = iota
	attempt
	ingest
	pin
	block
)

type token struct {
	incarnation, shard uint32
	counter            uint64
}

func (t token) String() string {
	return fmt.Sprintf("token %08x/%d/%d", t.incarnation, t.shard, t.counter)
}

// A lease is all that the history says of one token.
type lease struct {
	token             token
	kind              leaseKind
	granted           stamp
	duration          time.Duration
	prefix            string
	name              *name
	table             *table
	job               uint64
	attempt           uint32
	mayDropTombstones bool
	// A rewrite that crosses a fence has inputs from both before and after one of its deletions.
	rewrites, crossesFence bool
	// An attempt was granted to this recorded client, which polled under the name worker.
	client, worker string
	// merge is the one that the job is a part of, or nil.
	merge   *merge
	mergeID uint64
	hasCuts bool
	slice   *slice
	// capability follows the format in what a rewrite's worker must declare.
	capability string
	// inputs holds the files of inputRuns.
	inputRuns []shownRun
	inputs    []*file
	uses      []use
	// A block has so many tokens. One of those names its table in each call.
	tokens, declaredTable uint64
	block                 *lease
	// A replacement is an ingest in the place of a quarantined object.
	replacement bool
	replaces    *object

	// Set by Finish.

	// result is the one that may have committed, or nil if none can have.
	result *result
	// certain is true if it did, and version is where, or 0 if no answer said.
	certain bool
	version uint64
	// acknowledged is the first answer that said so.
	acknowledged stamp
	// expiry is the earliest time at which the lease can run out.
	expiry deadline
	// limit is the part of that which renewals alone do not put off: the no-progress limit, or a pin's maximum age.
	limit deadline
	// givenUp is when its release, its job's cancel, its table's drop or an override was first asked for.
	givenUp time.Duration
	// taken is the same without the release: when others may first have ended it.
	taken time.Duration
	// lastOpen is the latest call that found the lease open.
	lastOpen stamp
	// The replay has added its files, and has taken out those of the cells that it replaces.
	applied, swapped bool
}

// A use is a renewal, a release or a commit.
type use struct {
	stamp
	client string
	result *result
	// A release has failed unless its holder handed the lease back.
	release, failed bool
	// badPath is the input that a release blames.
	badPath  string
	noRoom   bool
	progress uint64
	verdict  tampv1.VerdictKind
	version  uint64
	refusal  *tampv1.Refusal
}

func (u use) saysCommitted() bool { return u.verdict == committed || u.verdict == alreadyCommitted }
func (u use) saysLost() bool      { return u.verdict == late || u.saysBeaten() }
func (u use) saysBeaten() bool    { return u.verdict == duplicate || u.verdict == sequenceUsed }

// followsOtherRepeat reports whether another result, which was sent before a use's answer, repeated a sequence.
func (u use) followsOtherRepeat(o use) bool {
	return o.saysBeaten() && o.result != nil && o.result != u.result && o.sent < u.received
}

func (c *Checker) lease(t *tampv1.Token) *lease {
	key := token{t.GetIncarnation(), t.GetShard(), t.GetCounter()}
	l := c.leases[key]
	if l == nil {
		l = &lease{token: key}
		c.leases[key] = l
		c.leaseOrder = append(c.leaseOrder, l)
	}
	l.declaredTable = cmp.Or(l.declaredTable, t.GetTableId())
	return l
}

func (l *lease) add(u use) { l.uses = append(l.uses, u) }

// resolve works out how long a lease was surely open, and what it may have committed.
func (c *Checker) resolve(l *lease) {
	if l.kind == unissued || l.kind == block {
		return
	}
	slices.SortStableFunc(l.uses, func(a, b use) int { return cmp.Compare(a.sent, b.sent) })
	c.resolveLife(l)
	l.resolveResult()
	if l.result == nil || l.kind == pin {
		return
	}
	if l.acknowledged.answered() {
		c.report.Acknowledged++
	}
	if l.slice == nil {
		l.adoptOutputs()
		for _, out := range l.result.files {
			out.cut = c.firstCut(l.table, out, l.result.first.sent)
		}
	}
	if s := l.result.step; l.kind == attempt {
		l.table.jobs[l.job] = append(l.table.jobs[l.job], l)
	} else if s.producer != "" {
		l.table.sequences[s] = append(l.table.sequences[s], l)
	}
}

func (l *lease) adoptOutputs() {
	for i, r := range l.result.runs {
		for _, out := range r.files {
			out.maker, out.runIndex, out.object.file = l, i, out
		}
	}
}

// overriddenFrom is when the first override that can have ended a lease was asked for, or never.
func (c *Checker) overriddenFrom(l *lease) time.Duration {
	from := never
	for _, f := range c.faults {
		if f.effect == Effect_EFFECT_OVERRIDE && l.granted.sent <= f.received {
			from = min(from, f.sent)
		}
	}
	return from
}

// closedFrom is overriddenFrom for moves of the store and wrong stores too, which spare pins.
func (c *Checker) closedFrom(l *lease) time.Duration {
	from := c.overriddenFrom(l)
	for _, f := range c.faults {
		moved := f.effect == Effect_EFFECT_STORE_MOVE && l.granted.sent <= f.received
		wrong := f.effect == Effect_EFFECT_WRONG_STORE && f.affects(l.token.shard) && l.granted.sent <= c.lastNewsOf(f, l.token.shard)
		if l.kind != pin && (moved || wrong) {
			from = min(from, f.sent)
		}
	}
	return from
}

func (c *Checker) resolveLife(l *lease) {
	l.givenUp, l.taken, l.lastOpen = never, c.closedFrom(l), l.granted
	// The no-progress limit counts from the first call to carry the highest count that arrived.
	progressed, reported, progress := l.granted.sent, l.granted.sent, uint64(0)
	for _, u := range l.uses {
		if u.release {
			l.givenUp = min(l.givenUp, u.sent)
		}
		if u.progress > progress {
			reported, progress = u.sent, u.progress
		}
		if u.verdict == renewed {
			l.lastOpen, progressed = u.stamp, reported
		}
	}
	limit := deadline{progressed, millis(c.settings.GetNoProgressMs())}
	if l.kind == pin {
		limit = deadline{l.granted.sent, millis(c.settings.GetMaxPinMs())}
	} else {
		l.taken = min(l.taken, l.table.dropSent)
	}
	if cancelled, ok := l.name.cancels[l.job]; ok && l.kind == attempt {
		l.taken = min(l.taken, cancelled.sent)
	}
	l.givenUp = min(l.givenUp, l.taken)
	l.expiry, l.limit = c.sooner(deadline{l.lastOpen.sent, l.duration}, limit), limit
	if l.block != nil {
		c.resolveBlockToken(l)
	}
}

func (l *lease) resolveResult() {
	l.acknowledged.received = never
	var guess *result
	lost, direct := false, false
	for _, u := range l.uses {
		r := u.result
		if r != nil && r.first.sent == never {
			r.first, r.flaw = u.stamp, l.flawOf(r)
		}
		lost = lost || u.saysLost()
		switch {
		case u.saysCommitted():
			if u.received < l.acknowledged.received {
				l.acknowledged, l.version = u.stamp, u.version
			}
			if r != nil && !direct && (l.result == nil || u.verdict == committed || r.flaw == "") {
				l.result, direct = r, u.verdict == committed
			}
		case r != nil && r.flaw == "" && (!u.answered() || u.verdict == tooOld) && (r.swap == nil || !r.swap.refused):
			if guess == nil || !guess.wasShown() {
				guess = r
			}
		}
	}
	// "Already committed" speaks of the outputs alone, so it may answer a copy with other drops.
	if guess != nil && !direct && (l.result == nil && !lost || l.result != nil && l.result.flaw != "" && l.result.sameOutputs(guess)) {
		l.result = guess
	}
	l.certain = l.result != nil && (l.acknowledged.answered() || l.result.wasShown())
}

// heldUntil is the time before which the lease cannot have closed.
func (c *Checker) heldUntil(l *lease) time.Duration {
	until := min(c.earliest(l.expiry), l.givenUp)
	for _, u := range l.uses {
		if u.result != nil && u.result.flaw == "" {
			until = min(until, u.sent)
		}
	}
	return max(until, l.lastOpen.sent)
}

// checkVerdicts holds each answer about a token against the verdict table.
func (c *Checker) checkVerdicts(l *lease) {
	closed := use{stamp: stamp{received: never}}
	for _, u := range l.uses {
		if (u.saysCommitted() || u.saysLost() || u.verdict == tooOld) && u.received < closed.received {
			closed = u
		}
	}
	c.checkGuarded(l)
	commits := 0
	for _, u := range l.uses {
		if !u.answered() {
			continue
		}
		c.verified("verdicts")
		switch {
		case u.refusal != nil:
			c.checkRefusal(l, u)
		case l.kind == unissued:
			if u.verdict != invalid && u.verdict != tooOld {
				c.violate(6, "unissued token", by(u.stamp), "%v was never granted, yet got %v", l.token, u.verdict)
			}
		case (u.verdict == renewed || u.verdict == committed) && u.sent > closed.received:
			c.violate(6, "closed token accepted", by(closed.stamp, u.stamp), "%v got %v after %v", l.token, u.verdict, closed.verdict)
		case u.saysCommitted():
			if u.verdict == committed {
				commits++
			}
			c.checkCommitted(l, u, commits)
		case u.saysLost():
			c.checkLost(l, u)
		case u.verdict == invalid:
			c.checkInvalid(l, u)
		case u.verdict == conflict && u.result.isConditional():
			c.checkGuardedConflict(l, u)
		case u.verdict == conflict && u.result != nil && u.result.hasOffsets && u.result.swap == nil:
			c.checkOffsetConflict(l, u)
		case u.verdict == conflict:
			c.checkConflict(l, u)
		case u.verdict == tooOld:
			if u.received < min(c.overriddenFrom(l), c.earliest(deadline{c.heldUntil(l), millis(c.settings.GetVerdictMemoryMs())})) {
				c.violate(6, "verdict forgotten", by(u.stamp), "%v is too old at %v, but was open at %v", l.token, u.received, c.heldUntil(l))
			}
		case u.verdict != renewed || u.release || u.result != nil:
			c.violate(6, "wrong verdict", by(u.stamp), "%v got %v, which does not answer the call", l.token, u.verdict)
		}
	}
}

func (c *Checker) checkRefusal(l *lease, u use) {
	switch code := u.refusal.GetCode(); {
	case code == tampv1.RefusalCode_REFUSAL_CODE_THROTTLED:
		c.violate(8, "result throttled", by(u.stamp), "a call for the lease of %v was throttled", l.token)
	case l.kind != unissued && code != tampv1.RefusalCode_REFUSAL_CODE_DENIED && (u.result == nil || u.result.flaw == ""):
		c.violate(5, "sound call refused", by(u.stamp), "a sound call for %v was refused: %s", l.token, u.refusal.GetReason())
	}
}

func (c *Checker) checkCommitted(l *lease, u use, commits int) {
	switch {
	case l.result == nil || l.result.first.sent > u.received && (u.result == nil || !u.result.sameOutputs(l.result)):
		c.violate(6, "commit invented", by(u.stamp), "%v got %v, but no result that can have committed was sent", l.token, u.verdict)
	case commits > 1 || u.version != l.version || u.result != nil && !u.result.sameOutputs(l.result):
		c.violate(6, "committed twice", by(l.acknowledged, u.stamp), "%v has two commits, at versions %d and %d", l.token, l.version, u.version)
	case l.result.flaw != "":
		c.violate(5, "bad result committed", by(u.stamp), "%v committed although %s", l.token, l.result.flaw)
	}
}

func (c *Checker) checkLost(l *lease, u use) {
	var rivals []*lease
	if l.kind == attempt {
		rivals = l.table.jobs[l.job]
	}
	for _, sent := range l.judgedBy(u) {
		if l.kind == ingest {
			rivals = append(rivals, l.table.rivalsOf(sent)...)
		}
	}
	beaten := slices.ContainsFunc(rivals, func(r *lease) bool { return r != l && r.result.first.sent < u.received })
	winner := certainOf(rivals)
	expiry := c.earliest(l.expiry)
	switch {
	case l.acknowledged.answered():
		c.violate(6, "commit denied", by(l.acknowledged, u.stamp), "%v committed at version %d, and got %v", l.token, l.version, u.verdict)
	case u.saysBeaten() && !beaten:
		c.violate(6, "false duplicate", by(u.stamp), "%v is called a duplicate, but no rival had sent a result", l.token)
	case u.verdict == duplicate && l.kind == ingest && l.answersOnlyFalseReplays(u):
		c.violate(6, "false replay accepted", by(u.stamp), "%v is called a duplicate, but its step was committed with other rows", l.token)
	case u.verdict == sequenceUsed && (l.kind != ingest || c.answersOnlyComparable(l, u)):
		c.violate(6, "replay not compared", by(u.stamp), "%v got %v, but repeats no step that it cannot be compared with", l.token, u.verdict)
	case u.verdict == late && l.kind == attempt && winner != nil && winner.acknowledged.received < u.sent && u.received < l.table.dropSent:
		c.violate(6, "missed duplicate", by(winner.acknowledged, u.stamp), "%v is called late, but %v committed its job", l.token, winner.token)
	case l.givenUp <= u.received || u.saysBeaten() && l.kind == ingest:
	case l.kind == ingest && u.result != nil && slices.ContainsFunc(l.uses, u.followsOtherRepeat):
		// A duplicate ended the ingest, so any other result is late.
	case u.verdict == late && l.kind == ingest && l.table.importBegan <= u.received &&
		slices.ContainsFunc(l.uses, func(o use) bool { return o.result != nil && o.sent < min(u.received, l.table.importEnded) }):
		// A result can have come part-way through an import.
	case u.received < expiry:
		c.violate(7, "lease ended early", by(l.lastOpen, u.stamp), "%v got %v at %v, and was to last until %v", l.token, u.verdict, u.received, expiry)
	case u.result != nil && u.result.flaw == "" && u.result.first.sent+transit < expiry &&
		!c.during(l, u.result.first.sent-transit, u.received, Effect_EFFECT_FAILOVER, Effect_EFFECT_OUTAGE) &&
		!c.clientFailed(u.client, u.result.first.sent-transit, u.received):
		c.violate(8, "result made late", by(u.stamp), "%v sent its result at %v, with a lease until %v, and got %v", l.token, u.result.first.sent, expiry, u.verdict)
	}
}

func (c *Checker) checkInvalid(l *lease, u use) {
	if u.result == nil {
		c.violate(6, "token disowned", by(l.granted, u.stamp), "%v was granted, yet is called invalid", l.token)
		return
	}
	if u.result.flaw != "" || l.result != nil && !l.result.sameOutputs(u.result) {
		return
	}
	// No answer says for sure whether a run is quarantined.
	if l.replacement || l.kind == ingest && l.table.mayHaveExpired(u.result, u.received) {
		return
	}
	if l.kind == ingest && (l.table.mayBeFalseReplay(u) || l.mayRefusePacked(u)) {
		return
	}
	if l.kind == ingest && !u.result.hasOffsets && l.table.mayBeEarly(u.result, u.stamp) {
		return
	}
	c.violate(5, "sound result refused", by(u.stamp), "the result of %v is sound, yet is called invalid", l.token)
}

// checkReservation checks that every earlier attempt on l's inputs had closed, uncommitted, before l's grant.
func (c *Checker) checkReservation(l *lease) {
	var checked *lease
	for _, input := range l.inputs {
		for _, old := range input.takers {
			if old.token.counter >= l.token.counter || old == checked || l.replacement || old.replacement {
				continue
			}
			checked = old
			c.verified("reassignments")
			switch {
			case old.slice != nil && c.checkAfterSlice(old, l, input):
			case old.leavesInputs() && max(old.result.first.sent, old.lastOpen.sent) <= l.granted.received:
			case old.certain:
				c.violate(4, "input granted twice", by(old.result.first, l.granted), "%v holds %v, which %v replaced", l.token, input, old.token)
			case l.granted.received < old.lastOpen.sent:
				c.violate(4, "input granted twice", by(l.granted, old.lastOpen), "%v and %v held %v at once", old.token, l.token, input)
			case l.granted.received < min(c.earliest(old.expiry), old.givenUp):
				c.violate(7, "reassigned early", by(old.lastOpen, l.granted), "%v went to %v at %v, but %v held it until %v",
					input, l.token, l.granted.received, old.token, c.earliest(old.expiry))
			}
		}
	}
}
