package door

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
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
// door also rations tokens, by how many commits it has lately seen answered.
const (
	starvedLag = 10 * time.Millisecond
	// The door is overloaded once it has this many commands at starved leaders. No more than maxLinkOverload count of one
	// shard, whose own admission is enough for a burst in one table.
	overloadCommands = 1024
	maxLinkOverload  = 384
	rationFor        = 2 * time.Second
	// However few commits were answered, this many tokens are given between two sweeps.
	leastRation     = 64
	overloadRetryMs = 100
)

// rationing is what the door remembers of an overload.
type rationing struct {
	// Both count since the last sweep.
	tokensLeft, answered int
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

// ration is called at each sweep. The ration shrinks while the door is overloaded, and otherwise grows.
func (d *Door) ration() {
	r := &d.rationing
	r.tokensLeft = r.answered * 5 / 4
	if d.overloaded() {
		r.tokensLeft = r.answered / 2
		for _, l := range d.links {
			if l.starved(d.now) {
				l.rationedUntil = d.now + rationFor
			}
		}
	}
	r.tokensLeft, r.answered = max(r.tokensLeft, leastRation), 0
}

// admit returns the refusal of a call that asks for new ingests which must wait, or nil. It may shrink a block.
func (d *Door) admit(call Call) *wire.Outcome {
	block := call.Command.GetTakeBlock()
	if block == nil && call.Command.GetBeginIngest() == nil || d.now >= d.links[call.Shard].rationedUntil {
		return nil
	}
	r := &d.rationing
	if r.tokensLeft == 0 {
		outcome := catalog.Refuse(tampv1.RefusalCode_REFUSAL_CODE_THROTTLED, "the coordinators are short of CPU, so new ingests wait for jobs")
		outcome.Refusal.RetryAfterMs = overloadRetryMs
		return outcome
	}
	if block == nil {
		r.tokensLeft--
		return nil
	}
	block.Count = min(block.GetCount(), uint32(r.tokensLeft))
	r.tokensLeft -= int(block.GetCount())
	return nil
}
