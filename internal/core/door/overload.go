package door

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A leader bounds its own queue, but a node's shards share its cores, and dozens of bounded queues are seconds of work.
// Jobs would wait behind all of it, and heartbeats too. So when several leaders are short of CPU, and this door has much
// waiting at them, it refuses new ingests for them itself. That costs the leaders nothing.
//
// The sign is a leader's late ticks, not its slow answers: a slow disk or network is best served by more commands in flight.
const (
	starvedLag = 10 * time.Millisecond
	// The door refuses once it has this many commands at starved leaders. No more than maxLinkOverload count of one
	// shard, whose own admission is enough for a burst in one table.
	overloadCommands = 1024
	maxLinkOverload  = 384
	overloadRetryMs  = 100
)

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

// refusal returns the outcome of a call that asks for new ingests which must wait, or nil.
func (d *Door) refusal(call Call) *wire.Outcome {
	begins := call.Command.GetBeginIngest() != nil || call.Command.GetTakeBlock() != nil
	if !begins || !d.links[call.Shard].starved(d.now) || !d.overloaded() {
		return nil
	}
	outcome := catalog.Refuse(tampv1.RefusalCode_REFUSAL_CODE_THROTTLED, "the coordinators are short of CPU, so new ingests wait for jobs")
	outcome.Refusal.RetryAfterMs = overloadRetryMs
	return outcome
}
