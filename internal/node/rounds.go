package node

import (
	"runtime"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/core/pace"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/timing"
)

// Even a single core gets a few loops, so that one stuck machine does not stop the rest.
const minLoops, maxLoops = 4, 16

// runMachines runs the loops, and ticks every machine, until the node stops.
func (n *Node) runMachines(m *member) {
	var loops sync.WaitGroup
	defer loops.Wait()
	defer m.scheduler.stopExchanges()
	for range min(max(runtime.NumCPU(), minLoops), maxLoops) {
		loops.Go(func() { m.scheduler.loop(n.ctx.Done()) })
	}
	loops.Go(func() { n.gather(m.door) })
	// The machines tick together, so an idle node wakes once for them all, and their heartbeats share a frame.
	untilTick := func() time.Duration { return replica.TickInterval - n.now()%replica.TickInterval }
	timer := time.NewTimer(untilTick())
	defer timer.Stop()
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-timer.C:
		}
		timer.Reset(untilTick())
		repeated := false
		for _, h := range m.hosted() {
			repeated = h.repeater.tick() || repeated
		}
		if repeated {
			m.transport.Flush()
		}
		m.scheduler.together(func(b batch) {
			for _, h := range m.hosted() {
				if h.isLoaded() {
					b.tick(h.mailbox)
				}
			}
			b.tick(m.door.mailbox)
			b.tick(m.balancer.mailbox) // Last, since it measures how long it waits behind the others.
		})
	}
}

// The flusher ends a round. It hands what the machines have produced to the network and to the log, and
// decides when the shards that the node leads cut their next entries. They all cut together.
type flusher struct {
	member  *member
	mailbox *mailbox
	alarm   alarm
	pacer   pace.Pacer
	// hasCut says that its last turn let the leaders cut. Their turns come before its next.
	hasCut bool
}

func newFlusher(m *member) *flusher {
	f := &flusher{member: m}
	f.mailbox = m.scheduler.mailbox(f)
	return f
}

func (*flusher) tick(time.Duration) {}

func (f *flusher) advance(now time.Duration) bool {
	m := f.member
	if f.hasCut {
		f.hasCut = false
		m.appends.hear(m.id, now)
	}
	m.flush()
	var waiting, inFlight int
	for _, h := range m.hosted() {
		waiting, inFlight = waiting+int(h.waiting.Load()), inFlight+int(h.inFlight.Load())
	}
	// A busy door's batch starts the entries. Other doors' commands wait to join them, unless it is late.
	lateAt := time.Duration(m.door.busyCutAt.Load()) + timing.BusyBeat + timing.EntryBeat
	if waiting > 0 && now < lateAt {
		f.alarm.set(f.mailbox, now, lateAt)
		return false
	}
	due, wakeAt := f.pacer.Cut(now, waiting, inFlight, m.door.patient.Load() && !m.forwards.isComplete(now))
	f.alarm.set(f.mailbox, now, wakeAt)
	if f.hasCut = due; due {
		m.scheduler.together(m.allowCuts)
	}
	return false
}

// flush hands what the machines have produced to the network and to the log. A leader's entries leave before its
// own write starts, so that the syncs overlap.
func (m *member) flush() {
	m.transport.Flush()
	m.log.flush()
}

// allowCuts lets every leader that has commands waiting put them in an entry.
func (m *member) allowCuts(b batch) {
	for _, h := range m.hosted() {
		if commands := h.waiting.Swap(0); commands > 0 {
			h.inFlight.Add(commands)
			b.post(h.mailbox, h.allowCut)
		}
	}
}

// An alarm gives a machine a turn by some time. Only that machine uses it.
type alarm struct {
	timer *time.Timer
	at    time.Duration
}

// set leaves an earlier alarm as it is, since moving a timer may wake a thread, and an early turn does no harm. 0 sets none.
func (a *alarm) set(m *mailbox, now, at time.Duration) {
	if at == 0 || now < a.at && a.at <= at {
		return
	}
	a.at = at
	if a.timer == nil {
		a.timer = time.AfterFunc(at-now, m.wake)
	} else {
		a.timer.Reset(at - now)
	}
}
