package worker

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	firstPause = 100 * time.Millisecond
	maxPause   = 4 * time.Second
)

// A gate holds a worker's slots back while the store is down. It lets one
// through after each pause, so trouble costs one attempt a pause however many slots there are. A success opens it.
type gate struct {
	shut atomic.Bool

	mu     sync.Mutex
	pause  time.Duration
	turn   time.Time     // When the next slot may pass.
	opened chan struct{} // Closed when the gate opens.
}

// close reports whether the gate was open.
func (g *gate) close() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.shut.Swap(true) {
		return false
	}
	g.pause, g.turn, g.opened = firstPause, time.Now().Add(firstPause), make(chan struct{})
	return true
}

// open reports whether the gate was shut.
func (g *gate) open() bool {
	if !g.shut.Load() {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.shut.Swap(false) {
		return false
	}
	close(g.opened)
	return true
}

// wait returns when the slot may poll, or ctx has ended.
func (g *gate) wait(ctx context.Context) {
	for g.shut.Load() && ctx.Err() == nil {
		g.mu.Lock()
		left, opened := time.Until(g.turn), g.opened
		if left <= 0 {
			g.pause = min(2*g.pause, maxPause)
			g.turn = time.Now().Add(g.pause/2 + rand.N(g.pause/2))
		}
		g.mu.Unlock()
		if left <= 0 {
			return
		}
		select {
		case <-time.After(left):
		case <-opened:
		case <-ctx.Done():
		}
	}
}
