package transport

import (
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/core/timing"
)

// Nothing overtakes what a connection has taken, and on a slow link one large entry takes longer than an election
// timeout. So heartbeats have a connection of their own. But a leader whose links cannot carry its load should lose
// its place to one whose links can, so they wait behind the entries while those are stuck, or once they have long been late
// and are not catching up.

const (
	// A connection is stuck after this many pings with no receipt. That leaves time for an election before it is
	// replaced. A false alarm costs only the heartbeats that are sent before the next receipt.
	stuckPings = 2
	// Parcels are late if those that were queued this many pings ago have not all arrived.
	latePings = int(time.Second / timing.LinkPing)
	// A backlog must shrink by a quarter within this many.
	maxLatePings = int32(10 * time.Second / timing.LinkPing)
)

// A backlog follows how far a connection is behind its queue.
type backlog struct {
	queued, arrived atomic.Uint64     // In bytes, as the queue counts them.
	lateFor         atomic.Int32      // In pings.
	queuedBefore    [latePings]uint64 // At the last pings, oldest first.
	behind          uint64            // When it began to be late.
}

func (b *backlog) ping() {
	arrived := b.arrived.Load()
	if behind := b.queued.Load() - arrived; arrived < b.queuedBefore[0] && (b.lateFor.Load() == 0 || behind > b.behind/4*3) {
		if b.lateFor.Add(1) == 1 {
			b.behind = behind
		}
	} else {
		b.lateFor.Store(0)
	}
	copy(b.queuedBefore[:], b.queuedBefore[1:])
	b.queuedBefore[latePings-1] = b.queued.Load()
}

// reset is called between connections.
func (b *backlog) reset() {
	b.queued.Store(0)
	b.arrived.Store(0)
	b.lateFor.Store(0)
	clear(b.queuedBefore[:])
}

// forHeartbeats returns the link that a heartbeat takes, given that of the entries.
func (l *link) forHeartbeats() *link {
	if h := l.heartbeats; h != nil && h.connected.Load() && l.silentPings.Load() < stuckPings && l.backlog.lateFor.Load() < maxLatePings {
		return h
	}
	return l
}
