package collector

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/s3store"
)

const (
	// Deletes that have taken this long show that the store is slow.
	slowDeletes = 2 * time.Second
	// A page of a listing waits no longer for them, so that a sweep ends even if the deletes never catch up.
	longestGivingWay = 10 * time.Second
)

// givingWay is a store for listing a shard's whole folder. Such a listing would take a slow store's time from the deletes of
// replaced files, and most of what it found would be those very files.
type givingWay struct {
	Store
	*collector
}

func (g givingWay) List(ctx context.Context, prefix, after string) ([]s3store.Entry, error) {
	for began := g.env.Now(); g.since(began).Abs() < longestGivingWay; {
		if !g.deletesHaveTaken(slowDeletes) || !g.env.Sleep(ctx, idleRest) {
			break
		}
	}
	return g.Store.List(ctx, prefix, after)
}

func (c *collector) deletesHaveTaken(d time.Duration) bool {
	since := c.deletingSince.Load()
	return since != nil && c.since(*since) >= d
}
