package collector

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/s3store"
)

// A site is a store, with the terms on which it was opened. What was found in it counts only while they last.
type site struct {
	Store
	terms terms
}

// The terms change with an override, with a move or an acceptance of the store, and with the delete delay.
type terms struct {
	incarnation                  uint32
	storeAccepted, deleteDelayMs uint64
}

func termsOf(c *catalog.Catalog) terms {
	return terms{c.Incarnation(), c.Settings().GetStoreAccepted(), c.Settings().GetDeleteDelayMs()}
}

var errNewTerms = errors.New("the store or the delete delay has changed since the files were judged, so they will be judged again")

func (c *collector) checkTerms(ctx context.Context, store *site) error {
	var now terms
	err := c.shard.Inspect(ctx, func(cat *catalog.Catalog) { now = termsOf(cat) })
	if err == nil && now != store.terms {
		return errNewTerms
	}
	return err
}

// checkSite fails unless the store is still the one in which the files were judged. The terms come last, since
// the guard passes any store that has just been accepted.
func (c *collector) checkSite(ctx context.Context, store *site) error {
	if err := c.guard.Check(ctx); err != nil {
		return err
	}
	return c.checkTerms(ctx, store)
}

// pausedOf asks a quorum in which of these tables deleting has stopped.
func (c *collector) pausedOf(ctx context.Context, tables []catalog.TableID) (map[catalog.TableID]bool, error) {
	paused := map[catalog.TableID]bool{}
	err := c.shard.Read(ctx, func(cat *catalog.Catalog) {
		for _, id := range tables {
			paused[id] = cat.DeletingWaits(id)
		}
	})
	return paused, err
}

// deleteAll returns the cause for each path that may remain. It fails if none went: the store is down.
// The guard must just have been asked. It is asked again before each later request, be that a further page or a retry.
func (c *collector) deleteAll(ctx context.Context, store *site, paths []string) (map[string]error, error) {
	var (
		mu        sync.Mutex
		undeleted = map[string]error{}
		deletes   errgroup.Group
	)
	deletes.SetLimit(c.env.Parallel(parallelDeletes))
	guarded := s3store.BeforeRetry(ctx, func() error { return c.checkSite(ctx, store) })
	// Whole pages keep one request in flight until the collector falls behind. A store works through
	// a request's objects in turn, so each further one is a further queue at its disk, ahead of writes.
	for i, batch := range slices.Collect(slices.Chunk(paths, s3store.PageSize)) {
		check := c.checkSite
		if i == 0 {
			check = c.checkTerms
		}
		deletes.Go(func() error {
			failed := map[string]error{}
			if err := check(ctx, store); err == nil {
				failed = store.Delete(guarded, batch)
			} else {
				for _, path := range batch {
					failed[path] = err
				}
			}
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(undeleted, failed)
			return nil
		})
	}
	_ = deletes.Wait()
	if len(paths) > 0 && len(undeleted) == len(paths) {
		return nil, undeleted[paths[0]]
	}
	return undeleted, nil
}
