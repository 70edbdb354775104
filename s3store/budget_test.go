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
				defer s.background.noteRead(time.Now(), true)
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
			if s.background.inFlight != 0 || len(s.background.waiting) != 0 {
				t.Errorf("%d places are still taken, and %d are waited for", s.background.inFlight, len(s.background.waiting))
			}
		}
	})
	return longest
}

func TestBackgroundReadsFillAStoreButNotItsQueue(t *testing.T) {
	for _, store := range []queuedStore{
		{"200 a second", 4, 20 * time.Millisecond, 3},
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

// A node takes the queue for the store's distance if it begins behind it, or is held at the least limit for long.
func TestKnownBugANodeTakesOtherNodesQueueForTheStoresDistance(t *testing.T) {
	for _, store := range []queuedStore{
		{"50 a second", 1, 20 * time.Millisecond, 3},
		{"50 a second, and new to two nodes", 1, 20 * time.Millisecond, 1},
		{"200 a second, and new to two nodes", 4, 20 * time.Millisecond, 1},
	} {
		t.Run(store.name, func(t *testing.T) {
			if wait := store.longestWaitOfALook(t); wait <= time.Second {
				t.Errorf("the bug is gone: a look waited only %v", wait)
			} else if wait > 2*time.Second {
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
		for range firstBudget + 3 {
			requests.Go(func() {
				_ = s.do(ctx, call{lane: deletes}, func(context.Context) error { time.Sleep(time.Second); return nil })
			})
		}
		if requests.Wait(); checks.Load() != 3 {
			t.Errorf("three requests waited, and %d were checked", checks.Load())
		}
	})
}
