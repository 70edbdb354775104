// Package hedge sends a second copy of a request that is late, and takes the first answer. See journal/waiting-for-a-distant-store.md.
package hedge

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Each copy is paid for by this many requests.
	requestsPerCopy = 40
	// A new process may send a few on credit, and a calm spell saves up only so many.
	creditCopies, savedCopies = 3, 50

	// A request is late only by comparison with others.
	leastSamples = 4
	// A server that can answer this fast is close. If it is late, it has a queue, which copies would lengthen.
	closeTime = 5 * time.Millisecond
	// In a burst, even the quickest of a close server's latest answers may be slow. So for a while after any quick answer,
	// a request is copied only if it seems to have stalled.
	closeFor, stalledTime = 10 * time.Minute, 2 * time.Second
)

// A Budget bounds the copies that one server gets. The zero value is ready for concurrent use.
type Budget struct {
	mu sync.Mutex
	// earned is in requests.
	earned int
	// closeUntil is in Unix nanoseconds.
	closeUntil atomic.Int64
}

// NoteClose says that the server is close, however long its answers take at present.
func (b *Budget) NoteClose() { b.closeUntil.Store(time.Now().Add(closeFor).UnixNano()) }

func (b *Budget) earn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.earned = min(b.earned+1, savedCopies*requestsPerCopy)
}

func (b *Budget) spend() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.earned < (1-creditCopies)*requestsPerCopy {
		return false
	}
	b.earned -= requestsPerCopy
	return true
}

// Times has how long the latest requests of one kind took. The zero value is ready for concurrent use.
type Times struct {
	// late is 0 while no request should be copied.
	late atomic.Int64

	mu     sync.Mutex
	latest [128]time.Duration
	count  int
}

func (t *Times) add(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.latest[t.count%len(t.latest)] = took
	t.count++
	if t.count < leastSamples || t.count > 32 && t.count%32 != 0 {
		return
	}
	all := t.latest
	sorted := all[:min(t.count, len(all))]
	slices.Sort(sorted)
	late := max(2*sorted[len(sorted)/2], sorted[(len(sorted)-1)*97/100])
	if sorted[0] < closeTime {
		late = 0
	}
	t.late.Store(int64(late))
}

// Do calls send, and once more beside that if it is late. It returns the first success, or else the first call's failure.
// The other call's context ends, and discard gets any answer that it still gives. The winner's lasts until ctx ends, as it must.
func Do[T any](ctx context.Context, budget *Budget, times *Times, send func(context.Context) (T, error), discard func(T)) (T, error) {
	budget.earn()
	began, late := time.Now(), time.Duration(times.late.Load())
	if late != 0 && began.UnixNano() < budget.closeUntil.Load() {
		late = max(late, stalledTime)
	}
	var answer T
	var err error
	if late = cmp.Or(LimitOf(ctx), late); late == 0 {
		answer, err = send(ctx)
	} else {
		answer, err = race(ctx, budget, late, send, discard)
	}
	if took := time.Since(began); err == nil {
		if times.add(took); took < closeTime {
			budget.NoteClose()
		}
	}
	return answer, err
}

func race[T any](ctx context.Context, budget *Budget, late time.Duration, send func(context.Context) (T, error), discard func(T)) (T, error) {
	first, cancelFirst := context.WithCancel(ctx)
	second, cancelSecond := context.WithCancel(ctx)
	var decided atomic.Bool
	won := make(chan T, 1)
	defer time.AfterFunc(late, func() {
		if !budget.spend() {
			return
		}
		switch answer, err := send(second); {
		case err != nil:
			cancelSecond()
		case decided.Swap(true):
			discard(answer)
		default:
			won <- answer
			cancelFirst()
		}
	}).Stop()
	answer, err := send(first)
	if !decided.Swap(true) {
		cancelSecond()
		return answer, err
	}
	if err == nil {
		discard(answer)
	}
	return <-won, nil
}

type writesKey struct{}

// AllowWrites returns a context under which uploads may be copied too. Each copy has a name of its own: see package freshname.
func AllowWrites(ctx context.Context) context.Context {
	return context.WithValue(ctx, writesKey{}, true)
}

// AllowsWrites reports whether ctx comes from [AllowWrites].
func AllowsWrites(ctx context.Context) bool { return ctx.Value(writesKey{}) != nil }

type limitKey struct{}

// WithLimit is for requests that must not wait out a lost connection. A read is copied after this long, whatever others took.
// A small write is not copied, but fails as one that is in doubt, unless the store has lately been that slow for all.
func WithLimit(ctx context.Context, limit time.Duration) context.Context {
	return context.WithValue(ctx, limitKey{}, limit)
}

// LimitOf returns what [WithLimit] was given, or 0.
func LimitOf(ctx context.Context) time.Duration {
	limit, _ := ctx.Value(limitKey{}).(time.Duration)
	return limit
}
