package door

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A leader bounds its own queue, but a node's shards share its cores, and dozens of bounded queues are seconds of work.
// Jobs would wait behind all of it, and heartbeats too. So when several leaders are short of CPU, and this door has much
// waiting at them, it holds back new ingests for them itself. That costs the leaders nothing.
//
// The sign is a leader's late ticks, not its slow answers: a slow disk or network is best served by more commands in flight.
//
// A block lets its ingests in all at once, some time after the door has passed it. So for a while after an overload the
// door also rations tokens, by how many commits it has lately seen answered. Requests beyond the ration wait their turn in the door.
const (
	starvedLag = 10 * time.Millisecond
	// The door is overloaded once it has this many commands at starved leaders. No more than maxLinkOverload count of one
	// shard, whose own admission is enough for a burst in one table.
	overloadCommands = 1024
	maxLinkOverload  = 384
	rationFor        = 2 * time.Second
	// However few commits were answered, this many tokens are given between two sweeps.
	leastRation = 64
	mostRation  = 1 << 30
	// A block is not cut below this, since it costs the leader a command too.
	leastBlock = 8
	// A session's further requests are refused, so that they leave room in its stream for its results.
	maxHeldCalls    = 1024
	overloadRetryMs = 100
)

// rationing is what the door remembers of an overload.
type rationing struct {
	size int // The tokens to give between two sweeps.
	// Both count since the last sweep.
	tokensLeft, answered int
	// turns has each session with held calls once, the next to be served first.
	turns []*Session
	// held counts the calls that wait for tokens now, and delayed all that have had to wait or were refused.
	held    int
	delayed uint64
}

// Rationing reports whether the door is rationing tokens, how many calls wait for them, and how many it has ever delayed.
func (d *Door) Rationing() (active bool, held int, delayed uint64) {
	return slices.ContainsFunc(d.links, func(l *link) bool { return d.now < l.rationedUntil }), d.rationing.held, d.rationing.delayed
}

func (l *link) starved(now time.Duration) bool { return l.lag >= starvedLag && l.reachable(now) }

// overloaded reports whether starved leaders have enough of this door's commands.
func (d *Door) overloaded() bool {
	commands := 0
	for _, l := range d.links {
		if l.starved(d.now) {
			commands += min(l.open, maxLinkOverload)
		}
	}
	return commands >= overloadCommands
}

// ration is called at each sweep. The ration shrinks while the door is overloaded, and otherwise grows. Rationing
// lasts for as long as callers want more than the ration, or all that they had saved up would come in at once.
func (d *Door) ration() {
	r := &d.rationing
	overloaded := d.overloaded()
	switch {
	case overloaded:
		r.size = r.answered / 2
	case r.held > 0 && !slices.ContainsFunc(d.links, func(l *link) bool { return l.starved(d.now) }):
		r.size = max(r.size, r.answered) * 5 / 4
	default:
		r.size = r.answered * 5 / 4
	}
	for _, l := range d.links {
		if overloaded && l.starved(d.now) || r.held > 0 && d.now < l.rationedUntil {
			l.rationedUntil = d.now + rationFor
		}
	}
	r.size = min(max(r.size, leastRation), mostRation)
	r.tokensLeft, r.answered = r.size, 0
	d.releaseHeld()
}

// mustHold reports whether a call asks for new ingests of a shard that is rationed.
func (d *Door) mustHold(call Call) bool {
	return d.now < d.links[call.Shard].rationedUntil && (call.Command.GetTakeBlock() != nil || call.Command.GetBeginIngest() != nil)
}

// hold queues a request for tokens, and lets it go at once if there are tokens left.
func (d *Door) hold(s *Session, call Call) {
	r := &d.rationing
	if r.tokensLeft == 0 {
		r.delayed++
	}
	if len(s.held) >= maxHeldCalls {
		outcome := wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_THROTTLED, "the coordinators are short of CPU, so new ingests wait for jobs")
		outcome.Refusal.RetryAfterMs = overloadRetryMs
		d.answer(s, call.ID, outcome)
		return
	}
	if len(s.held) == 0 {
		r.turns = append(r.turns, s)
	}
	s.held = append(s.held, call)
	r.held++
	d.releaseHeld()
}

// releaseHeld spends the ration. Sessions take turns, and each one's calls go in the order in which they came.
// A block is cut down to an even share of what is left, so that a few large ones cannot keep the others waiting.
func (d *Door) releaseHeld() {
	r := &d.rationing
	for len(r.turns) > 0 && (r.tokensLeft > 0 || !d.mustHold(r.turns[0].held[0])) {
		s := r.turns[0]
		call := s.held[0]
		if !s.closed {
			if d.mustHold(call) {
				r.spend(call.Command.GetTakeBlock())
			}
			d.forward(s, call)
		}
		r.held--
		r.turns, s.held = r.turns[1:], s.held[1:]
		if len(s.held) > 0 {
			r.turns = append(r.turns, s)
		}
	}
}

// spend takes the tokens for a block, or for a single ingest if it is nil.
func (r *rationing) spend(block *tampv1.TakeBlockRequest) {
	if block == nil {
		r.tokensLeft--
		return
	}
	block.Count = min(block.GetCount(), uint32(max(r.tokensLeft/r.held, leastBlock)))
	r.tokensLeft = max(r.tokensLeft-int(block.GetCount()), 0)
}
