package shard

import (
	"github.com/quarrystone/tamp/internal/core/batcher"
	"github.com/quarrystone/tamp/internal/wire"
)

// A leader logs a command only once all that it needs is in memory, so no entry keeps other tables waiting for the disk.
// Until then the command waits here, and so do those behind it in its queue.
type coldCommands struct {
	waiting []coldCommand
	queues  map[batcher.Queue]bool // Those that have any.
	due     bool                   // Something has arrived since they were last tried.
	upsets  uint64

	// A replacement's try can take as long as a whole entry's apply, so a step has a budget for them.
	spent    int
	spender  batcher.Queue // The last to use it.
	deferred bool          // One waits for the next step's.
}

type coldCommand struct {
	request
	queue batcher.Queue
	// missed is set for a replacement that has been tried in vain since the last arrival.
	replaces, missed bool
}

// take is the way in for every command.
func (l *leader) take(r request) {
	if r.Command.GetClaim() != nil || !l.catalog.Reader().Pager().HasItems() {
		l.takeWarm(r)
		return
	}
	r.plain = r.Result != "" && !wire.IsRare(r.Result)
	switch {
	case !r.plain && isReplacement(r.Result):
		l.takeReplacement(coldCommand{request: r, queue: l.queueOf(r), replaces: true})
	case l.ready(&r) && len(l.cold.waiting) == 0:
		l.takeWarm(r)
	default:
		l.takeOrPark(coldCommand{request: r, queue: l.queueOf(r)})
	}
}

func isReplacement(packed string) bool { return unpacked(packed).Rare.GetReplace() != nil }

// unpacked is empty for a request that is no result.
func unpacked(packed string) (result wire.Result) {
	if packed != "" {
		result.Unpack(packed)
	}
	return result
}

// takeReplacement tries one only if it is first in its queue, and the budget allows.
func (l *leader) takeReplacement(c coldCommand) {
	switch {
	case c.missed || l.cold.queues[c.queue]:
	case l.cold.spent >= entryLimit.Items:
		l.cold.deferred = true
	default:
		before := l.catalog.Reader().TriedWork()
		c.missed = !l.ready(&c.request)
		l.cold.spent, l.cold.spender = l.cold.spent+l.catalog.Reader().TriedWork()-before, c.queue
	}
	l.takeOrPark(c)
}

// readiness is never 0, and changes whenever a plain result that was ready may need something more.
func (l *leader) readiness() uint64 { return 1 + l.catalog.Storage().Sweeps() + l.cold.upsets }

// noteApplied counts the commands that may change where a table's next runs go.
func (cold *coldCommands) noteApplied(cmd *wire.Command) {
	switch cmd.GetOp().(type) {
	case *wire.Command_Grant, *wire.Command_Renew, *wire.Command_Collected, *wire.Command_TakeBlock, *wire.Command_BeginIngest:
	default:
		cold.upsets++
	}
}

func (l *leader) ready(r *request) bool {
	now := l.readiness()
	if r.readyIn != now && l.catalog.Reader().ReadyFor(r.Step()) {
		r.readyIn = now
	}
	return r.readyIn == now
}

// nextIsReady is for the oldest proposal. Most of its results were found ready as they came.
func (l *leader) nextIsReady() bool {
	ready, requests := true, l.proposed[0].requests
	for i := range requests {
		r := &requests[i]
		if !r.plain {
			r.readyIn = 0
		}
		ready = l.ready(r) && ready
	}
	return ready
}

// takeOrPark follows ready. Renewals keep no order.
func (l *leader) takeOrPark(c coldCommand) {
	if c.readyIn == l.readiness() && (!l.cold.queues[c.queue] || c.Command.GetRenew() != nil) {
		l.takeWarm(c.request)
		return
	}
	if l.cold.queues == nil {
		l.cold.queues = map[batcher.Queue]bool{}
	}
	l.cold.waiting, l.cold.queues[c.queue] = append(l.cold.waiting, c), true
}

// retryCold has the next step try the waiting commands again. The leader may be nil.
func (l *leader) retryCold() {
	if l != nil {
		l.cold.due = len(l.cold.waiting) > 0
	}
}

// takeArrived begins each step.
func (l *leader) takeArrived() {
	cold := &l.cold
	if cold.spent = 0; !cold.due && !cold.deferred {
		return
	}
	waiting, arrived := cold.waiting, cold.due
	if cold.deferred {
		cold.putSpenderLast()
	}
	cold.waiting, cold.due, cold.deferred = waiting[:0], false, false
	clear(cold.queues)
	for _, c := range waiting {
		if c.missed = c.missed && !arrived; c.replaces {
			l.takeReplacement(c)
		} else {
			l.ready(&c.request)
			l.takeOrPark(c)
		}
	}
	clear(waiting[len(cold.waiting):])
}

func (cold *coldCommands) putSpenderLast() {
	var its []coldCommand
	others := cold.waiting[:0]
	for _, c := range cold.waiting {
		if c.queue == cold.spender {
			its = append(its, c)
		} else {
			others = append(others, c)
		}
	}
	copy(cold.waiting[len(others):], its)
}
