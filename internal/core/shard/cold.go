package shard

import "github.com/quarrystone/tamp/internal/core/batcher"

// A leader logs a command only once all that it needs is in memory, so no entry keeps other tables waiting for the disk.
// Until then the command waits here, and so do those behind it in its queue.
type coldCommands struct {
	waiting []coldCommand
	queues  map[batcher.Queue]bool // Those that have any.
	due     bool                   // Something has arrived since they were last tried.
}

type coldCommand struct {
	request
	queue batcher.Queue
	// One more than the catalog's count of sweeps when it was last found ready, or 0.
	readyIn uint64
}

// take is the way in for every command.
func (l *leader) take(r request) {
	if r.Command.GetClaim() != nil || !l.catalog.Pager().HasItems() {
		l.takeWarm(r)
		return
	}
	c := coldCommand{request: r}
	if l.ready(&c) && len(l.cold.waiting) == 0 {
		l.takeWarm(r)
		return
	}
	c.queue = l.queueOf(r)
	l.takeOrPark(c)
}

func (l *leader) ready(c *coldCommand) bool {
	now := l.catalog.Sweeps() + 1
	if c.readyIn != now && l.catalog.ReadyFor(c.Step()) {
		c.readyIn = now
	}
	return c.readyIn == now
}

// takeOrPark follows ready. Renewals keep no order.
func (l *leader) takeOrPark(c coldCommand) {
	if c.readyIn == l.catalog.Sweeps()+1 && (!l.cold.queues[c.queue] || c.Command.GetRenew() != nil) {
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
		l.ready(&c)
		l.takeOrPark(c)
	}
	clear(waiting[len(l.cold.waiting):])
}
