package node

import (
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/core/replica"
)

// Past this, messages from other machines are dropped as the network might drop them.
const maxMailboxMessages = 8192

// An event runs on its machine's goroutine.
type event func(now time.Duration)

// A machine is a door or a shard, as its loop sees it.
type machine interface {
	tick(now time.Duration)
	// advance acts on the events just delivered, and reports whether work remains.
	advance(now time.Duration) (more bool)
}

// A mailbox carries events to one machine, in order.
type mailbox struct {
	wake chan struct{}

	mu     sync.Mutex
	events []event
	// Counted apart, so that a crowd of clients' events cannot push out a heartbeat.
	offered int
}

func newMailbox() *mailbox { return &mailbox{wake: make(chan struct{}, 1)} }

// post adds an event that must not be lost. Its sender bounds how many are waiting.
func (m *mailbox) post(e event) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.add(e)
}

// offer adds a message that its sender repeats if need be.
func (m *mailbox) offer(e event) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.offered < maxMailboxMessages {
		m.offered++
		m.add(e)
	}
}

func (m *mailbox) add(e event) {
	if m.events = append(m.events, e); len(m.events) == 1 {
		signal(m.wake)
	}
}

// run drives a machine until stop closes. Whatever arrives during one round is the next round's batch.
func (m *mailbox) run(stop <-chan struct{}, clock func() time.Duration, target machine) {
	// All of a node's machines tick at the same moments, so an idle process wakes once for them all.
	untilTick := func() time.Duration { return replica.TickInterval - clock()%replica.TickInterval }
	ticker := time.NewTimer(untilTick())
	defer ticker.Stop()
	var batch []event
	for {
		ticked := false
		select {
		case <-stop:
			return
		case <-ticker.C:
			ticked = true
			ticker.Reset(untilTick())
		case <-m.wake:
		}
		m.mu.Lock()
		batch, m.events, m.offered = m.events, batch[:0], 0
		m.mu.Unlock()

		// Events go before the tick: a heartbeat that has arrived must not be counted as missing.
		now := clock()
		for _, e := range batch {
			e(now)
		}
		clear(batch)
		if ticked {
			target.tick(now)
		}
		if target.advance(now) {
			signal(m.wake)
		}
	}
}
