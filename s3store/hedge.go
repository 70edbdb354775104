package s3store

import (
	"context"
	"fmt"
	"math/bits"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/hedge"
)

const (
	// Up to this size, the time of a write hardly depends on its size.
	maxSmallWriteBytes = 1 << 20
	// Larger writes are compared only with those of about their size: up to 2 MiB, up to 4, and so on up to one part.
	largeWriteClasses = 5
)

type hedges struct {
	budget        hedge.Budget
	reads, writes hedge.Times
	// Large writes earn their own copies, which so add at most that share to the bytes that are sent.
	largeBudget hedge.Budget
	largeWrites [largeWriteClasses]hedge.Times
	// Requests with a limit have their own, so that no others use up their copies.
	limitedBudget hedge.Budget
	limited       hedge.Times
	limitedWrites writeTimes
	// How long the last two reads with a limit took.
	lastRead, readBefore atomic.Int64
}

// open is send for a caller that reads the answer's body itself, and closes it. Only a read is ever sent twice at once.
func (s *Store) open(ctx context.Context, r request) (_ *http.Response, err error) {
	kind, limited := r.kind(), hedge.LimitOf(ctx) != 0
	isRead := kind == getRequest || kind == headRequest || kind == listRequest && limited
	if isRead || kind == listRequest && isLook(ctx) {
		timedAs := objectRead
		if kind == listRequest {
			timedAs = listingRead
		}
		defer func(sent time.Time) {
			if s.background.noteRead(timedAs, sent, err == nil); limited && err == nil {
				s.hedges.readBefore.Store(s.hedges.lastRead.Swap(int64(time.Since(sent))))
			}
		}(time.Now())
	}
	if !isRead || !s.mayHedge(ctx, reads, r.path) {
		return s.openOnce(ctx, r)
	}
	send := func(ctx context.Context) (*http.Response, error) { return s.openOnce(ctx, r) }
	budget, times := &s.hedges.budget, &s.hedges.reads
	if limited {
		budget, times = &s.hedges.limitedBudget, &s.hedges.limited
	}
	return hedge.Do(ctx, budget, times, send, func(answer *http.Response) { _ = answer.Body.Close() })
}

func (s *Store) mayHedge(ctx context.Context, l lane, path string) bool {
	return ctx.Value(beforeRetryKey{}) == nil && !s.pacers.find(l, folderOf(path)).isSlowed()
}

// HedgeWrite is for package worker. It calls send, and once more beside that if a write of one request is late by this store's
// recent times. Each call of send must write a path of its own, and return it. The result is the first that succeeds.
func (s *Store) HedgeWrite(ctx context.Context, path string, size int64, send func(context.Context) (string, error)) (string, error) {
	if size > maxSmallWriteBytes<<largeWriteClasses || !s.mayHedge(ctx, writes, path) {
		return send(ctx)
	}
	budget, times := &s.hedges.budget, &s.hedges.writes
	if s.traits.isVersity.Load() {
		// A worker that starts in a burst sees no quick answer. But a copy would wait for the same disk as the first write.
		budget.NoteClose()
	}
	if size > maxSmallWriteBytes {
		budget, times = &s.hedges.largeBudget, &s.hedges.largeWrites[bits.Len64(uint64(size-1)/maxSmallWriteBytes)-1]
	}
	return hedge.Do(ctx, budget, times, send, func(string) {})
}

// writeTimes has how long the latest writes with a limit took, those that their callers gave up included.
type writeTimes struct {
	mu     sync.Mutex
	latest [16]time.Duration
	count  int
}

func (t *writeTimes) add(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.latest[t.count%len(t.latest)] = took
	t.count++
}

// patience is twice the second longest. So one stalled connection changes nothing, but in a store that takes 3 s
// for every write, the third write is waited for.
func (t *writeTimes) patience() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	sorted := t.latest
	slices.Sort(sorted[:])
	return 2 * sorted[len(sorted)-2]
}

// writePatience also goes by the reads. A caller that gives a write up must read much before it writes again, and in a store
// that is slow for every request it would otherwise do so twice.
func (h *hedges) writePatience() time.Duration {
	return max(h.limitedWrites.patience(), 2*time.Duration(min(h.lastRead.Load(), h.readBefore.Load())))
}

// awaitWrite makes one try at a write under hedge.WithLimit. If that is late, it fails at once, so that the caller can go on
// under another name. The request is left to finish, within the usual time limit, so write must not use the caller's memory.
func (s *Store) awaitWrite(ctx context.Context, write func(context.Context) error) error {
	began, times, done := time.Now(), &s.hedges.limitedWrites, make(chan error, 1)
	own, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.timeout)
	defer context.AfterFunc(ctx, cancel)()
	go func() {
		defer cancel()
		err := write(own)
		if err == nil {
			times.add(time.Since(began))
		}
		done <- err
	}()
	for wait := hedge.LimitOf(ctx); wait > 0; wait = s.hedges.writePatience() - time.Since(began) {
		select {
		case err := <-done:
			return err
		case <-time.After(wait):
		}
	}
	return fmt.Errorf("no answer in %v", time.Since(began).Round(100*time.Millisecond))
}
