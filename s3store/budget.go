package s3store

import (
	"context"
	"slices"
	"sync"
	"time"
)

// This file keeps a process's background requests from filling the store's queue.
//
// A store serves requests in about the order of their arrival. Say that it does 200 a second, and the collector has 3,000 reads
// in flight. The look that renews the store lease then waits 15 s behind them. So background requests wait in this process,
// and only so many are sent at once. All other requests go straight to the store. See journal/one-budget-for-the-background.md.

const (
	// These bound the background requests in flight. The limit begins at firstBudget, and returns to it after a rest.
	leastBudget, firstBudget, mostBudget = 4, 64, 256
	budgetRest                           = 5 * time.Second
	// A read is late if it takes this much longer than twice the store's time with no queue.
	allowedQueueing = 500 * time.Millisecond
	// That time counts as no more than this, in case the queue of other processes is mistaken for it.
	slowestUnqueued = 500 * time.Millisecond
)

type backgroundKey struct{}

// InBackground returns a context whose requests nobody waits for. They share one limit, which shrinks when the store's answers are late.
func InBackground(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundKey{}, true)
}

// A budget admits background requests in order of arrival. The zero budget is ready for use.
type budget struct {
	mu       sync.Mutex
	limit    float64
	inFlight int
	waiting  []chan struct{}
	usedAt   time.Time

	// unqueued is the time of the quickest read. hasRoom is set if the latest one was far from late.
	unqueued time.Duration
	hasRoom  bool
	cutAt    time.Time
}

// enter returns when a request may be sent, and reports whether that took any time. Unless it fails, leave must follow.
func (b *budget) enter(ctx context.Context) (waited bool, err error) {
	b.mu.Lock()
	if b.inFlight == 0 && time.Since(b.usedAt) > budgetRest {
		b.limit = firstBudget
	}
	if len(b.waiting) == 0 && b.inFlight < int(b.limit) {
		b.inFlight++
		b.mu.Unlock()
		return false, nil
	}
	turn := make(chan struct{})
	b.waiting = append(b.waiting, turn)
	b.mu.Unlock()
	select {
	case <-turn:
		return true, nil
	case <-ctx.Done():
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.Index(b.waiting, turn); i >= 0 {
		b.waiting = slices.Delete(b.waiting, i, i+1)
	} else {
		b.passOn()
	}
	return true, ctx.Err()
}

func (b *budget) leave() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.hasRoom && len(b.waiting) > 0 {
		b.limit = min(b.limit+0.5, mostBudget)
	}
	b.passOn()
}

// passOn frees a request's place.
func (b *budget) passOn() {
	b.inFlight, b.usedAt = b.inFlight-1, time.Now()
	for len(b.waiting) > 0 && b.inFlight < int(b.limit) {
		close(b.waiting[0])
		b.waiting, b.inFlight = b.waiting[1:], b.inFlight+1
	}
}

// noteRead takes a read or a look that has just got its answer, in the background or not. Only their times show the store's queue:
// a page of deletes may take seconds in an idle store.
func (b *budget) noteRead(sent time.Time, answered bool) {
	took := time.Since(sent)
	b.mu.Lock()
	defer b.mu.Unlock()
	// At the least limit, a late answer is not this process's doing.
	if answered && (b.unqueued == 0 || took < b.unqueued || b.limit == leastBudget && sent.After(b.cutAt.Add(budgetRest))) {
		b.unqueued = min(took, slowestUnqueued)
	}
	late := 2*b.unqueued + allowedQueueing
	b.hasRoom = answered && took < late-allowedQueueing/2
	// A read from before the last cut says nothing of the present limit.
	if took > late && sent.After(b.cutAt) && b.limit > leastBudget {
		b.limit, b.cutAt = max(b.limit*min(late.Seconds()/took.Seconds(), 0.7), leastBudget), time.Now()
	}
}

// admit waits for a background request's turn. The caller must call leave once the request has ended, unless admit fails.
func (s *Store) admit(ctx context.Context) (leave func(), waited bool, err error) {
	if ctx.Value(backgroundKey{}) == nil {
		return func() {}, false, nil
	}
	waited, err = s.background.enter(ctx)
	return s.background.leave, waited, err
}
