// Package intake bounds the memory that requests take on their way in: while their bytes arrive, and once they are decoded.
package intake

import (
	"context"
	"fmt"
	"slices"
	"sync"
)

const (
	// BudgetBytes is the size of each of a node's budgets.
	BudgetBytes = 256 << 20
	// SmallBytes is the size up to which a request is not weighed, since it takes little more than its call does anyway.
	SmallBytes = 2 << 10
	// The most requests of one caller that wait for room, and their size.
	maxWaiting      = 4096
	maxWaitingBytes = BudgetBytes / 2

	// About the size of a decoded file, which is the largest kind of part.
	partBytes = 192
)

// ErrCrowded refuses a request that may not wait.
var ErrCrowded = fmt.Errorf("this caller's large requests that wait at this node are at their limit, of %d or %d MiB", maxWaiting, maxWaitingBytes>>20)

// A Budget divides BudgetBytes among callers. Each may hold as much as remains free, so one that floods the node
// stops at half, and only its own requests wait. The zero value is empty.
type Budget struct {
	mu      sync.Mutex
	total   int
	callers map[uint64]*share
	// turns has the callers whose requests wait.
	turns []*share
}

type share struct {
	held, waitingBytes int
	waiting            []*reservation
}

type reservation struct {
	bytes, cost int
	granted     chan struct{}
}

// Take waits until there is room for a request of so many bytes and parts. The function that it returns must be called once.
func (b *Budget) Take(ctx context.Context, caller uint64, bytes, parts int) (release func(), err error) {
	return b.take(ctx, caller, bytes, 2*bytes+parts*partBytes)
}

// TakeUpTo is Take for a request whose size is not known. While it waits it counts with the bytes that have come.
func (b *Budget) TakeUpTo(ctx context.Context, caller uint64, come, most int) (release func(), err error) {
	return b.take(ctx, caller, come, 2*most)
}

func (b *Budget) take(ctx context.Context, caller uint64, bytes, cost int) (release func(), err error) {
	c := &reservation{bytes: bytes, cost: min(cost, BudgetBytes/2), granted: make(chan struct{})}
	b.mu.Lock()
	if b.callers == nil {
		b.callers = map[uint64]*share{}
	}
	s := b.callers[caller]
	if s == nil {
		s = &share{}
		b.callers[caller] = s
	}
	if len(s.waiting) == maxWaiting || s.waitingBytes >= maxWaitingBytes {
		b.mu.Unlock()
		return nil, ErrCrowded
	}
	if len(s.waiting) == 0 {
		b.turns = append(b.turns, s)
	}
	s.waiting, s.waitingBytes = append(s.waiting, c), s.waitingBytes+bytes
	b.grant()
	b.mu.Unlock()

	release = func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		select {
		case <-c.granted:
			s.held, b.total = s.held-c.cost, b.total-c.cost
		default:
			s.waitingBytes -= bytes
			s.waiting = slices.DeleteFunc(s.waiting, func(other *reservation) bool { return other == c })
		}
		b.grant()
		if s.held == 0 && len(s.waiting) == 0 {
			delete(b.callers, caller)
		}
	}
	select {
	case <-c.granted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, ctx.Err()
	}
}

// HasWaiting reports whether any request waits for room.
func (b *Budget) HasWaiting() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.turns) > 0
}

// grant lets in what fits, in order for each caller. It needs the lock.
func (b *Budget) grant() {
	b.turns = slices.DeleteFunc(b.turns, func(s *share) bool {
		for len(s.waiting) > 0 {
			c := s.waiting[0]
			if s.held+c.cost > BudgetBytes-b.total {
				return false
			}
			s.held, b.total, s.waiting = s.held+c.cost, b.total+c.cost, s.waiting[1:]
			s.waitingBytes -= c.bytes
			close(c.granted)
		}
		return true
	})
}
