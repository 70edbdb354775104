package s3store

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Three nodes each want 1,024 reads in flight, from a store that serves in order of arrival. A look goes beside them each second.
// A queuedStore serves so many reads at once, in order of arrival.
type queuedStore struct {
	name  string
	disks int
	each  time.Duration
	// So many of the three nodes have read the store while it was idle. The others begin behind their queue.
	sawIdle int
}

// longestWaitOfALook has three nodes keep the store busy with background reads, and times looks beside them.
func (store queuedStore) longestWaitOfALook(t *testing.T) (longest time.Duration) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		const seconds = 20
		ctx, cancel := context.WithCancel(t.Context())
		disks := make(chan struct{}, store.disks)
		read := func(ctx context.Context, s *Store) error {
			return s.do(ctx, call{}, func(context.Context) error {
				defer s.background.noteRead(objectRead, time.Now(), true)
				disks <- struct{}{}
				time.Sleep(store.each)
				<-disks
				return nil
			})
		}
		var reads atomic.Int64
		var readers sync.WaitGroup
		nodes := []*Store{{timeout: time.Hour}, {timeout: time.Hour}, {timeout: time.Hour}}
		for _, s := range nodes[:store.sawIdle] {
			if err := read(ctx, s); err != nil {
				t.Fatal(err)
			}
		}
		for _, s := range nodes {
			for range 1024 {
				readers.Go(func() {
					for ctx.Err() == nil && read(InBackground(ctx), s) == nil {
						reads.Add(1)
					}
				})
			}
			synctest.Wait()
		}
		// The first requests are sent before it is known how many the store can take.
		time.Sleep(15 * time.Second)
		before, end := reads.Load(), time.Now().Add(seconds*time.Second)
		for ; time.Now().Before(end); time.Sleep(time.Second) {
			began := time.Now()
			if err := read(ctx, nodes[0]); err != nil {
				t.Errorf("a look failed: %v", err)
			}
			longest = max(longest, time.Since(began)-store.each)
		}
		if done, most := reads.Load()-before, int64(store.disks)*int64(seconds*time.Second/store.each); done < most*9/10 {
			t.Errorf("the store did %d reads, and could have done %d", done, most)
		}
		cancel()
		readers.Wait()
		for _, s := range nodes {
			if s.background.inFlight != 0 || len(s.background.claims) != 0 {
				t.Errorf("%d places are still taken, and %d claims are left", s.background.inFlight, len(s.background.claims))
			}
		}
	})
	return longest
}

func TestBackgroundReadsFillAStoreButNotItsQueue(t *testing.T) {
	for _, store := range []queuedStore{
		{"200 a second", 4, 20 * time.Millisecond, 3},
		{"50 a second", 1, 20 * time.Millisecond, 3},
		{"50 a second, and new to two nodes", 1, 20 * time.Millisecond, 1},
		{"200 a second, and new to two nodes", 4, 20 * time.Millisecond, 1},
		{"50 a second, and new to every node", 1, 20 * time.Millisecond, 0},
		{"200 a second, and new to every node", 4, 20 * time.Millisecond, 0},
		{"distant", 600, 600 * time.Millisecond, 3},
		{"quick", 400, 100 * time.Millisecond, 3},
		{"distant, and new to every node", 600, 600 * time.Millisecond, 0},
		{"quick, and new to every node", 400, 100 * time.Millisecond, 0},
	} {
		t.Run(store.name, func(t *testing.T) {
			if wait := store.longestWaitOfALook(t); wait > time.Second {
				t.Errorf("a look waited %v", wait)
			}
		})
	}
}

func TestADeleteThatWaitedForTheBudgetIsCheckedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Store{timeout: time.Hour}
		var checks atomic.Int64
		ctx := BeforeRetry(InBackground(t.Context()), func() error { checks.Add(1); return nil })
		var requests sync.WaitGroup
		for range firstDeletes + 3 {
			requests.Go(func() {
				_ = s.do(ctx, call{lane: deletes}, func(context.Context) error { time.Sleep(time.Second); return nil })
			})
		}
		if requests.Wait(); checks.Load() != 3 {
			t.Errorf("three requests waited, and %d were checked", checks.Load())
		}
	})
}

// keepBusy has a node want so many requests in flight until the test ends, and returns the count of those that have ended.
func keepBusy(ctx context.Context, t *testing.T, s *Store, wanted int, request func()) *atomic.Int64 {
	t.Helper()
	var (
		ended    atomic.Int64
		requests sync.WaitGroup
	)
	for range wanted {
		requests.Go(func() {
			for ctx.Err() == nil && s.do(InBackground(ctx), call{}, func(context.Context) error { request(); return nil }) == nil {
				ended.Add(1)
			}
		})
	}
	t.Cleanup(requests.Wait)
	return &ended
}

func TestSharesGetPlacesByTheirBacklogsAndNoneStarves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Store{timeout: time.Hour}
		busy := func(backlog int) *atomic.Int64 {
			share := &Share{}
			share.SetBacklog(backlog)
			defer synctest.Wait()
			return keepBusy(WithShare(t.Context(), share), t, s, 200, func() { time.Sleep(time.Second) })
		}
		small, large, tiny := busy(10_000), busy(30_000), busy(1)
		time.Sleep(100 * time.Second)
		if large.Load() < 5*small.Load()/2 || large.Load() > 7*small.Load()/2 || tiny.Load() < 90 {
			t.Errorf("backlogs of 30,000, 10,000 and 1 got %d, %d and %d requests", large.Load(), small.Load(), tiny.Load())
		}
	})
}

// In these stores more requests make none slower, so the budget has no cause to stay small.
func TestSlowAnswersThatAreNoQueueDoNotHoldTheBudgetDown(t *testing.T) {
	for name, took := range map[string]func(n int64) time.Duration{
		"one read in ten takes 3 s": func(n int64) time.Duration {
			if n%10 == 0 {
				return 3 * time.Second
			}
			return 100 * time.Millisecond
		},
		"every read takes 1.7 s": func(int64) time.Duration { return 1700 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &Store{timeout: time.Hour}
				var sent atomic.Int64
				keepBusy(t.Context(), t, s, 300, func() {
					defer s.background.noteRead(objectRead, time.Now(), true)
					time.Sleep(took(sent.Add(1)))
				})
				time.Sleep(2 * time.Minute)
				s.background.mu.Lock()
				defer s.background.mu.Unlock()
				if s.background.inFlight < firstBudget {
					t.Errorf("%d requests are in flight", s.background.inFlight)
				}
			})
		})
	}
}
