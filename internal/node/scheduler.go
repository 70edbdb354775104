package node

import (
	"runtime"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/procs"
)

const (
	// Past this, a mailbox drops messages from other machines, as the network might drop them.
	maxMailboxMessages = 8192
	// Another loop is woken for a machine that would otherwise wait longer than this, which is a few times what waking costs.
	helpAfter = 200 * time.Microsecond
	// A loop that has had no rest for this long asks for all processors. On one, Go would notice the network only every 10 ms.
	hurryAfter = 15 * time.Millisecond
	// So does one machine that has had work of its own for this long, such as the scan of a large table, if the process
	// has only one. Unlike a long round, that goes on.
	hurryForOneAfter = 3 * time.Millisecond
)

// An event runs with its machine to itself.
type event func(now time.Duration)

// A machine is the door, a shard or the flusher, as the scheduler sees it. Only one of its methods runs at a time.
type machine interface {
	tick(now time.Duration)
	// advance acts on the events just delivered. It reports whether it should run again without waiting for another.
	advance(now time.Duration) (more bool)
}

// An exchanger is a machine that can answer messages and finished writes quickly, and leave the rest for a full turn.
type exchanger interface {
	// exchange acts on the events just delivered. It reports whether the machine needs a full turn.
	exchange(now time.Duration) (more bool)
}

// A scheduler runs a node's machines on a few goroutines, its loops.
//
// Machines that have events wait in one queue. Waking a thread costs more than most turns do, so one loop serves
// the whole queue for as long as it keeps up, and another is woken only when a machine would otherwise wait long.
// A lightly loaded node so does each round on one thread, and a slow machine holds up no other.
//
// The queue also makes the batches. A machine that has produced messages or writes puts the flusher at its end,
// so all the machines that were woken together share one frame to each peer, and one sync.
//
// Replication does not go through the queue unless it must. The goroutine that has received a frame, or finished a
// sync, gives each idle replica a short turn itself. So an acknowledgement waits for no thread to wake, and for no apply.
type scheduler struct {
	clock func() time.Duration

	// mu also guards the fields of every mailbox.
	mu    sync.Mutex
	queue []*mailbox
	// idle holds the channels on which loops sleep. The last to fall asleep is woken first, since its thread is warm.
	idle  []chan struct{}
	loops int
	// turnAt is when a turn last began, or a loop was last woken.
	turnAt time.Duration
	// exchanges counts the calls of exchange that are under way. None begins once stopped is set.
	exchanges sync.WaitGroup
	stopped   bool
}

// A mailbox carries events to one machine, in order.
type mailbox struct {
	scheduler *scheduler
	machine   machine
	exchanger exchanger // The machine, if it is one.

	events, spare []event
	// Counted apart, so that a crowd of clients' events cannot push out a heartbeat.
	offered int
	ticked  bool
	// scheduled is true from when the mailbox is queued until its turn ends. again asks for another turn after that.
	scheduled, again bool
	// slow says that the next turn must be a full one, since something other than an exchange has asked for it.
	slow            bool
	queuedAt, ranAt time.Duration
	// took is the longer of its last two turns, which predicts the next.
	took, tookLast time.Duration
	// worked adds up its turns since it last had nothing more to do.
	worked time.Duration
}

func (s *scheduler) mailbox(m machine) *mailbox {
	quick, _ := m.(exchanger)
	return &mailbox{scheduler: s, machine: m, exchanger: quick}
}

// post adds an event that must not be lost. Its sender bounds how many are waiting.
func (m *mailbox) post(e event) { m.scheduler.together(func(b batch) { b.post(m, e) }) }

// offer adds a message that its sender repeats if need be.
func (m *mailbox) offer(e event) { m.scheduler.together(func(b batch) { b.offer(m, e) }) }

// wake gives the machine a turn.
func (m *mailbox) wake() { m.scheduler.together(func(b batch) { b.wake(m) }) }

// A batch adds to mailboxes, with the scheduler locked.
type batch struct {
	*scheduler
	now time.Duration
	// claimed, unless nil, collects the idle exchangers that get events, in place of the queue.
	claimed *[]*mailbox
}

// together lets add queue several machines before any of them runs, so that they share a flush.
func (s *scheduler) together(add func(batch)) {
	now := s.clock()
	s.mu.Lock()
	defer s.mu.Unlock()
	add(batch{scheduler: s, now: now})
	s.wakeLoopIfNeeded(now)
}

// exchange is together, but the caller's goroutine gives a short turn to each exchanger that was idle. The events
// for those must be quick. The caller flushes what they produce.
func (s *scheduler) exchange(add func(batch)) {
	now := s.clock()
	var claimed []*mailbox
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped {
		return
	}
	s.exchanges.Add(1)
	defer s.exchanges.Done()
	add(batch{s, now, &claimed})
	s.wakeLoopIfNeeded(now)
	for _, m := range claimed {
		now = s.run(m, now, true)
		s.wakeLoopIfNeeded(now)
	}
}

// stopExchanges waits for the short turns that are under way, and allows no more.
func (s *scheduler) stopExchanges() {
	s.mu.Lock()
	s.stopped = true
	s.mu.Unlock()
	s.exchanges.Wait()
}

func (s *scheduler) wakeLoopIfNeeded(now time.Duration) {
	if len(s.queue) > 0 && (len(s.idle) == s.loops || now-min(s.turnAt, s.queue[0].queuedAt) > helpAfter) {
		s.wakeLoop(now)
	}
}

func (b batch) post(m *mailbox, e event) {
	m.events = append(m.events, e)
	b.wake(m)
}

func (b batch) offer(m *mailbox, e event) {
	if m.offered < maxMailboxMessages {
		m.offered++
		b.post(m, e)
	}
}

func (b batch) tick(m *mailbox) {
	m.ticked = true
	b.wake(m)
}

func (b batch) wake(m *mailbox) {
	m.again = true
	m.slow = m.slow || b.claimed == nil
	if m.scheduled {
		return
	}
	m.scheduled, m.queuedAt = true, b.now
	if b.claimed != nil && m.exchanger != nil {
		*b.claimed = append(*b.claimed, m)
	} else {
		b.queue = append(b.queue, m)
	}
}

func (s *scheduler) wakeLoop(now time.Duration) {
	if last := len(s.idle) - 1; last >= 0 {
		s.idle[last] <- struct{}{}
		s.idle, s.turnAt = s.idle[:last], now
		s.queue[0].queuedAt = now // It has its help, and needs no more yet.
	}
}

// loop gives machines their turns until stop closes.
func (s *scheduler) loop(stop <-chan struct{}) {
	woken := make(chan struct{}, 1)
	s.mu.Lock()
	s.loops++
	now := s.clock()
	for busySince := now; ; {
		if len(s.queue) > 0 {
			m := s.queue[0]
			now = s.turn(now)
			if now-busySince > hurryAfter || m.worked > hurryForOneAfter && runtime.GOMAXPROCS(0) == 1 {
				busySince, m.worked = now, 0
				s.hurry()
			}
			select {
			case <-stop:
				s.mu.Unlock()
				return
			default:
				continue
			}
		}
		s.idle = append(s.idle, woken)
		s.mu.Unlock()
		select {
		case <-stop:
			return
		case <-woken:
		}
		now = s.clock()
		busySince = now
		s.mu.Lock()
	}
}

// hurry is called with the lock held, and drops it meanwhile.
func (s *scheduler) hurry() {
	s.mu.Unlock()
	defer s.mu.Lock()
	procs.Hurry()
}

// turn runs the first machine in the queue, and returns the time. It is called with the lock held, and drops it meanwhile.
func (s *scheduler) turn(now time.Duration) time.Duration {
	m := s.queue[0]
	s.queue = s.queue[:copy(s.queue, s.queue[1:])]
	now = max(now, m.queuedAt)
	s.turnAt = now
	if len(s.queue) > 0 && m.took+now-s.queue[0].queuedAt > helpAfter {
		s.wakeLoop(now)
	}
	return s.run(m, now, false)
}

// run gives a machine a full or a short turn, and returns the time. It is called with the lock held, and drops it meanwhile.
func (s *scheduler) run(m *mailbox, now time.Duration, short bool) time.Duration {
	if short && m.slow {
		s.queue = append(s.queue, m)
		return now
	}
	// The machine's clock must not go back, and this goroutine may have waited for the lock while another ran it.
	now = max(now, m.ranAt)
	events, ticked := m.events, m.ticked
	m.events, m.offered, m.ticked, m.slow, m.again = m.spare, 0, false, false, false
	s.mu.Unlock()

	// Events go before the tick: a heartbeat that has arrived must not be counted as missing.
	for _, e := range events {
		e(now)
	}
	clear(events)
	if ticked {
		m.machine.tick(now)
	}
	var more bool
	if short {
		more = m.exchanger.exchange(now)
	} else {
		more = m.machine.advance(now)
	}

	ended := s.clock()
	s.mu.Lock()
	m.spare, m.scheduled, m.ranAt = events[:0], false, now
	if !short {
		m.took, m.tookLast = max(ended-now, m.tookLast), ended-now
	}
	m.worked += ended - now
	if !more {
		m.worked = 0
	}
	if more || m.again {
		batch{scheduler: s, now: ended}.wake(m)
	}
	return ended
}
