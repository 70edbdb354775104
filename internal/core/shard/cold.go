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
}

type coldCommand struct {
	request
	queue batcher.Queue
}

// take is the way in for every command.
func (l *leader) take(r request) {
	if r.Command.GetClaim() != nil || !l.catalog.Pager().HasItems() {
		l.takeWarm(r)
		return
	}
	r.plain = r.Result != "" && !wire.IsRare(r.Result)
	if l.ready(&r) && len(l.cold.waiting) == 0 {
		l.takeWarm(r)
		return
	}
	l.takeOrPark(coldCommand{r, l.queueOf(r)})
}

// readiness is never 0, and changes whenever a plain result that was ready may need something more.
func (l *leader) readiness() uint64 { return 1 + l.catalog.Sweeps() + l.cold.upsets }

// noteApplied counts the commands that may change where a table's next runs go.
func (c *coldCommands) noteApplied(cmd *wire.Command) {
	switch cmd.GetOp().(type) {
	case *wire.Command_Grant, *wire.Command_Renew, *wire.Command_Collected, *wire.Command_TakeBlock, *wire.Command_BeginIngest:
	default:
		c.upsets++
	}
}

func (l *leader) ready(r *request) bool {
	now := l.readiness()
	if r.readyIn != now && l.catalog.ReadyFor(r.Step()) {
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

func (l *leader) takeArrived() {
	if !l.cold.due {
		return
	}
	waiting := l.cold.waiting
	l.cold.waiting, l.cold.due = waiting[:0], false
	clear(l.cold.queues)
	for _, c := range waiting {
		l.ready(&c.request)
		l.takeOrPark(c)
	}
	clear(waiting[len(l.cold.waiting):])
}
