package s3store

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A batch of deletes should take no more than this share of a request's time limit.
	batchShareOfTimeout = 8
	leastBatchKeys      = 8
	// Until a server has shown its speed, a batch has this many keys. A whole page could take the time limit and then be sent again.
	firstBatchKeys = 16
	// A store that takes each key in turn does more only if it gets more batches at once. So a batch's keys should take only this long.
	briefBatch = 2 * time.Second
	// If that leaves it fewer keys than this, it should take half as long, so that one caller's few thousand keys make hundreds of batches.
	fewBatchKeys = 128
	// So many shortened batches of one Store may be in flight. The budget bounds those in the background.
	shortBatchesAtOnce = 128
)

// A batchSizer learns how many keys a server can delete, or list, in one request. Some servers take each key of a batch in turn:
// SeaweedFS on several machines needs a few round trips for each. A whole page then outlasts the request's time limit,
// and would do so again at every retry, so that nothing was ever reported as deleted.
type batchSizer struct {
	// fewer is how many keys less than a page fit in a batch, so that the zero value allows whole pages.
	fewer atomic.Int64
	// observed is set once the server has answered a batch, or let one meet the time limit.
	observed atomic.Bool
}

func (b *batchSizer) keys() int { return PageSize - int(b.fewer.Load()) }

// observe adjusts the size after a batch of n keys took so long. A batch that met the time limit would have taken longer.
func (b *batchSizer) observe(n int, took, timeout time.Duration) {
	b.aimAt(timeout/batchShareOfTimeout, n, took, 0, timeout)
}

// noteBatch takes the time of a batch of deletes.
func (s *Store) noteBatch(ctx context.Context, n int, took time.Duration) {
	readTime, isUnsure := s.background.pressure()
	target := min(briefBatch, s.timeout/batchShareOfTimeout)
	if s.batchSizer.keys() < fewBatchKeys {
		target /= 2
	}
	if isUnsure && isBackground(ctx) {
		target /= 3
	}
	s.batchSizer.aimAt(target, n, took, readTime, s.timeout)
}

// aimAt leaves out the overhead, which is what any request has lately taken, since shorter batches would not save it.
func (b *batchSizer) aimAt(target time.Duration, n int, took, overhead, timeout time.Duration) {
	keys := b.keys()
	switch own := took - overhead; {
	case took >= timeout:
		keys = min(keys, n/batchShareOfTimeout/2)
	case own > target:
		keys = min(keys, int(time.Duration(n)*target/own))
	case own < target/2:
		keys = max(keys, 2*n, int(min(time.Duration(n)*target/2/max(took, 1), PageSize)))
	}
	b.set(keys)
	b.observed.Store(true)
}

func (b *batchSizer) set(keys int) {
	b.fewer.Store(int64(PageSize - min(max(keys, leastBatchKeys), PageSize)))
}

// deleteInShortBatches does the work of deleteBatch in several requests at once, since a server that is slow for each key
// spends that time waiting. The error is that of one batch that left some paths pending.
func (s *Store) deleteInShortBatches(ctx context.Context, pending map[string]bool, failed map[string]error) (err error) {
	var mu sync.Mutex
	var batches sync.WaitGroup
	for paths := range slices.Chunk(slices.Sorted(maps.Keys(pending)), s.batchSizer.keys()) {
		batches.Go(func() {
			left, refused := setOf(paths), map[string]error{}
			batchErr := s.deleteShortBatch(ctx, left, refused)
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(failed, refused)
			for _, path := range paths {
				if !left[path] {
					delete(pending, path)
				}
			}
			if batchErr != nil {
				err = batchErr
			}
		})
	}
	batches.Wait()
	return err
}

func (s *Store) deleteShortBatch(ctx context.Context, pending map[string]bool, failed map[string]error) error {
	if !isBackground(ctx) {
		if err := s.shortBatches.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.shortBatches.Release(1)
	}
	return s.deleteBatch(ctx, pending, failed, true, false)
}

func setOf(paths []string) map[string]bool {
	set := make(map[string]bool, len(paths))
	for _, path := range paths {
		set[path] = true
	}
	return set
}
