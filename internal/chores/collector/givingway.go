package collector

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/quarrystone/tamp/s3store"
)

const (
	// Deletes that have taken this long show that the store is slow.
	slowDeletes = 2 * time.Second
	// A page of a listing waits no longer for them, so that a sweep ends even if the deletes never catch up.
	longestGivingWay = 10 * time.Second
	// So few orphans are deleted without asking whether they are still there.
	fewOrphans = 100
)

// givingWay is a store for listing a shard's whole folder. Such a listing would take a slow store's time from the deletes of
// replaced files, and most of what it found would be those very files.
type givingWay struct {
	Store
	*collector
}

func (g givingWay) List(ctx context.Context, prefix, after string) ([]s3store.Entry, error) {
	for began := g.env.Now(); g.since(began).Abs() < longestGivingWay; {
		if !g.deletesAreSlow() || !g.env.Sleep(ctx, idleRest) {
			break
		}
	}
	return g.Store.List(ctx, prefix, after)
}

func (c *collector) deletesAreSlow() bool {
	since := c.deletingSince.Load()
	return since != nil && c.since(*since) >= slowDeletes
}

// withoutDeleted leaves out the orphans that a slow store no longer has. A replaced file that was deleted after the sweep
// listed it looks like an orphan, and such a store takes far longer to delete a key than to look it up.
// Uploads in parts have no sizes, and are never left out.
func (c *collector) withoutDeleted(ctx context.Context, store Store, seen *Seen, orphans []string) []string {
	if len(orphans) <= fewOrphans || len(seen.sizes) == 0 || !c.deletesAreSlow() {
		return orphans
	}
	listed := func(yield func(string, uint64) bool) {
		for _, orphan := range orphans {
			if !yield(orphan, uint64(seen.sizes[orphan])) {
				return
			}
		}
	}
	found, err := RollCall(ctx, c.env, store, listed)
	if err != nil {
		return orphans
	}
	gone := maps.Collect(found.Unticked(listed))
	return slices.DeleteFunc(orphans, func(orphan string) bool {
		_, isGone := gone[orphan]
		return isGone
	})
}
