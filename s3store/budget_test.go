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
func TestBackgroundReadsFillAStoreButNotItsQueue(t *testing.T) {
	for _, store := range []struct {
		name  string
		disks int
		each  time.Duration
		// So many of the three nodes have read the store while it was idle. The others take some of its queue for its distance.
		sawIdle  int
		mostWait time.Duration
	}{
		// Here a node is held at the least limit for long enough to do the same.
		{"50 a second", 1, 20 * time.Millisecond, 3, 2 * time.Second},
		{"200 a second", 4, 20 * time.Millisecond, 3, time.Second},
		{"distant", 600, 600 * time.Millisecond, 3, time.Second},
		{"quick", 400, 100 * time.Millisecond, 3, time.Second},
		{"50 a second, and two nodes join a queue", 1, 20 * time.Millisecond, 1, 2 * time.Second},
		{"200 a second, and two nodes join a queue", 4, 20 * time.Millisecond, 1, 2 * time.Second},
	} {
		t.Run(store.name, func(t *testing.T) {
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
					if err := read(ctx, nodes[0]); err != nil || time.Since(began) > store.each+store.mostWait {
						t.Errorf("a look took %v: %v", time.Since(began), err)
					}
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
