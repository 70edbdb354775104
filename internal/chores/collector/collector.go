// Package collector is the only part of Tamp that deletes data files: files that were replaced, and
// orphans, which were uploaded under a lease and never committed.
//
// What it decides stays true for ever, so it needs no lease of its own. A collector that is paused,
// deposed or running beside another can only repeat a deletion. It works where the shard leads just to
// avoid that waste.
//
// The catalog alone cannot know that the store is still the one that it describes, so a Guard is asked before every batch.
package collector

import (
	"context"
	"log/slog"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// How often a chore with nothing to do looks again. It also lets work gather into batches.
const idleRest = 500 * time.Millisecond

// A Shard is a replica that the collector can report to.
type Shard interface {
	chores.Shard
	// Log returns once the reports are applied.
	Log(context.Context, []*wire.Collected) error
}

// A Guard knows the reasons for not deleting that are outside the catalog.
type Guard interface {
	// Check fails unless the store is up, and is the shard's own.
	Check(context.Context) error
	// Needed makes that check, and returns a function that says why a file must stay, or else nil. Unless fresh is set, it may
	// go by a recent look at the store. It is asked after the catalog is read, and just before anything is deleted.
	Needed(ctx context.Context, fresh bool) (func(path string) error, error)
}

type collector struct {
	env   chores.Env
	shard Shard
	guard Guard
	open  func(*tampv1.Store) (Store, error)
	log   *slog.Logger
}

// Chores returns the collector's chores for one replica. They call open for every use of the store.
func Chores(env chores.Env, shard Shard, guard Guard, open func(*tampv1.Store) (Store, error), log *slog.Logger) []chores.Chore {
	c := &collector{env: env, shard: shard, guard: guard, open: open, log: log}
	return []chores.Chore{
		{Name: "deleting replaced files", Step: (&replaced{collector: c}).deleteDue, Idle: idleRest},
		{Name: "retrying held files", Step: (&replaced{collector: c}).retryHeld, Idle: idleRest},
		{Name: "sweeping suspect tables", Step: (&suspects{collector: c, visits: map[catalog.TableID]visit{}}).step, Idle: idleRest},
		{Name: "sweeping the whole folder", Step: (&fullSweep{collector: c, ended: env.Now()}).step, Idle: idleRest},
	}
}

func (c *collector) since(t time.Time) time.Duration { return c.env.Now().Sub(t) }

// workSince returns how much of a step counts as work, for the rest that follows it.
func (c *collector) workSince(start time.Time) time.Duration { return min(c.since(start), maxStepWork) }

// mayDelete reports whether what this view of the catalog calls garbage can be acted on. A shard that has just lost
// history may have forgotten an export, and has no stamp until it has asked the store.
func mayDelete(c *catalog.Catalog) bool {
	return c.Settings().GetStore().GetEndpoint() == "" || c.TiedToStore()
}

// inspect runs f on this replica's catalog, and returns the store that its settings name. That is nil
// in a cluster that holds only metadata.
func (c *collector) inspect(ctx context.Context, f func(*catalog.Catalog)) (*site, error) {
	var config *tampv1.Store
	var now terms
	err := c.shard.Inspect(ctx, func(cat *catalog.Catalog) {
		config, now = cat.Settings().GetStore(), termsOf(cat)
		f(cat)
	})
	if err != nil || config.GetEndpoint() == "" {
		return nil, err
	}
	store, err := c.open(config)
	if err != nil {
		return nil, err
	}
	return &site{store, now}, nil
}
