package s3store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// This file keeps a process's background requests from filling the store's queue.
//
// A store serves requests in about the order of their arrival. Say that it does 200 a second, and the collector has 3,000 reads
// in flight. The look that renews the store lease then waits 15 s behind them. So background requests wait in this process,
// and only so many are sent at once. All other requests go straight to the store. budgetlimit.go says how many that is.
// See journal/one-budget-for-the-background.md.

// Reads and listings end soon, and need no more places than this.
const mostReads = 256

type (
	backgroundKey struct{}
	shareKey      struct{}
	lookKey       struct{}
)

// InBackground returns a context whose requests nobody waits for. They share one limit, which shrinks when the store's answers are late.
func InBackground(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundKey{}, true)
}

func isBackground(ctx context.Context) bool { return ctx.Value(backgroundKey{}) != nil }

// AsLook returns a context whose listings are short, so that their times show the store's queue as those of reads do.
func AsLook(ctx context.Context) context.Context { return context.WithValue(ctx, lookKey{}, true) }

func isLook(ctx context.Context) bool { return ctx.Value(lookKey{}) != nil }

// A Share is one caller's part of the budget. While requests must wait, each Share gets places in proportion to its backlog,
// so that all backlogs end together, and one that has no place gets the next. The requests without a Share get up to half.
type Share struct{ backlog atomic.Int64 }

// SetBacklog says how many objects the caller has yet to delete.
func (s *Share) SetBacklog(objects int) { s.backlog.Store(int64(objects)) }

// WithShare returns a context whose background requests count towards a share.
func WithShare(ctx context.Context, share *Share) context.Context {
	return context.WithValue(ctx, shareKey{}, share)
}

// A claim is the deletes, or the other requests, of one Share or of none, that are in flight or waiting.
type claim struct {
	share    *Share
	deletes  bool
	inFlight int
	waiting  []waiter
}

type waiter struct {
	arrival uint64
	turn    chan struct{}
}

// A budget admits background requests. The zero budget is ready for use.
type budget struct {
	mu    sync.Mutex
	limit budgetLimit
	// deleting counts those in flight that delete.
	inFlight, deleting int
	claims             []*claim
	arrivals           uint64
	usedAt, deletedAt  time.Time
}

// enter returns when a request may be sent, and reports whether that took any time. Unless it fails, leave must follow.
func (b *budget) enter(ctx context.Context, deletes bool) (_ *claim, waited bool, err error) {
	share, _ := ctx.Value(shareKey{}).(*Share)
	b.mu.Lock()
	if b.inFlight == 0 && time.Since(b.usedAt) > budgetRest {
		b.limit.reset()
	}
	if b.deletesHaveRested() {
		b.limit.deletePlaces = firstDeletes
	}
	c := b.claimOf(share, deletes)
	if len(c.waiting) == 0 && b.hasPlaceFor(c) {
		b.count(c, 1)
		b.mu.Unlock()
		return c, false, nil
	}
	b.arrivals++
	w := waiter{b.arrivals, make(chan struct{})}
	c.waiting = append(c.waiting, w)
	b.mu.Unlock()
	select {
	case <-w.turn:
		return c, true, nil
	case <-ctx.Done():
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.Index(c.waiting, w); i >= 0 {
		c.waiting = slices.Delete(c.waiting, i, i+1)
	} else {
		b.count(c, -1)
	}
	b.passOn()
	return nil, true, ctx.Err()
}

func (b *budget) leave(c *claim) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.usedAt = time.Now(); c.deletes {
		b.deletedAt = b.usedAt
		if b.deleting >= int(b.limit.deletePlaces) && slices.ContainsFunc(b.claims, func(c *claim) bool { return c.deletes && len(c.waiting) > 0 }) {
			b.limit.noteDelete(b.usedAt)
		}
	}
	b.count(c, -1)
	b.passOn()
}

func (b *budget) deletesHaveRested() bool {
	return b.deleting == 0 && time.Since(b.deletedAt) > deletesRest
}

// isNewToDeletes reports whether what the store showed of background deletes is too old to go by.
func (b *budget) isNewToDeletes() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.deletesHaveRested()
}

func (b *budget) count(c *claim, requests int) {
	if b.inFlight, c.inFlight = b.inFlight+requests, c.inFlight+requests; c.deletes {
		b.deleting += requests
	}
}

func (b *budget) claimOf(share *Share, deletes bool) *claim {
	for _, c := range b.claims {
		if c.share == share && c.deletes == deletes {
			return c
		}
	}
	b.claims = append(b.claims, &claim{share: share, deletes: deletes})
	return b.claims[len(b.claims)-1]
}

func (b *budget) hasPlaceFor(c *claim) bool {
	if c.deletes {
		return b.inFlight < int(b.limit.places) && b.deleting < int(b.limit.deletePlaces)
	}
	return b.inFlight < int(b.limit.places) && b.inFlight-b.deleting < mostReads
}

// passOn gives out the free places.
func (b *budget) passOn() {
	for c := b.neediest(); c != nil; c = b.neediest() {
		close(c.waiting[0].turn)
		c.waiting = c.waiting[1:]
		b.count(c, 1)
	}
	b.claims = slices.DeleteFunc(b.claims, func(c *claim) bool { return c.inFlight+len(c.waiting) == 0 })
}

// neediest returns the claim that gets the next place, or nil if there is no place or no such claim.
func (b *budget) neediest() (best *claim) {
	var all int64
	for _, c := range b.claims {
		if c.share != nil {
			all += c.share.backlog.Load()
		}
	}
	var least float64
	for _, c := range b.claims {
		if len(c.waiting) == 0 || !b.hasPlaceFor(c) {
			continue
		}
		weight := all
		if c.share != nil {
			weight = c.share.backlog.Load()
		}
		held := float64(c.inFlight) / float64(max(weight, 1))
		if best == nil || held < least || held == least && c.waiting[0].arrival < best.waiting[0].arrival {
			best, least = c, held
		}
	}
	return best
}

// noteRead takes a read or a look that has just ended, in the background or not. Only their times show the store's queue:
// a page of deletes may take seconds in an idle store.
func (b *budget) noteRead(kind readKind, sent time.Time, answered bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	isFull := b.inFlight >= int(b.limit.places) && slices.ContainsFunc(b.claims, func(c *claim) bool { return len(c.waiting) > 0 })
	b.limit.note(kind, sent, answered, isFull, b.deleting)
	b.passOn()
}

// pressure returns what a read or a look has lately taken, or 0. isUnsure says that the store is not known to take the
// background deletes that it may get next: even a few delay it, or their number is surging.
func (b *budget) pressure() (readTime time.Duration, isUnsure bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	isSurging := b.limit.deletesSurge && b.deleting >= int(b.limit.deletePlaces)
	return b.limit.lately(time.Now()), isSurging || b.limit.deletePlaces < 2*firstDeletes
}

// admit waits for a background request's turn. The caller must call leave once the request has ended, unless admit fails.
func (s *Store) admit(ctx context.Context, l lane) (leave func(), waited bool, err error) {
	if !isBackground(ctx) {
		return func() {}, false, nil
	}
	c, waited, err := s.background.enter(ctx, l == deletes)
	return func() { s.background.leave(c) }, waited, err
}
