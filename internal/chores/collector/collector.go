// Package collector is the only part of Tamp that deletes data files: files that were replaced, and
// orphans, which were uploaded under a lease and never committed.
//
// What it decides stays true for ever, so it needs no lease of its own. A collector that is paused,
// deposed or running beside another can only repeat a deletion. It works where the shard leads just to
// avoid that waste.
package collector

import (
	"context"
	"log/slog"
	"sync"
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

type collector struct {
	env   chores.Env
	shard Shard
	open  func(*tampv1.Store) (Store, error)
	log   *slog.Logger

	mu sync.Mutex
	// The open store, and the settings that it was opened with.
	store  Store
	config *tampv1.Store
}

// Run collects a shard's garbage whenever this node leads it, until ctx ends.
func Run(ctx context.Context, shard Shard, open func(*tampv1.Store) (Store, error), log *slog.Logger) {
	env := chores.Machine{}
	all, closeStore := Chores(env, shard, open, log)
	defer closeStore()
	chores.Runner{Env: env, Shard: shard, Log: log}.RepeatAll(ctx, all)
}

// Chores returns the collector's chores for one replica, and what closes their store once they have ended.
func Chores(env chores.Env, shard Shard, open func(*tampv1.Store) (Store, error), log *slog.Logger) (all []chores.Chore, closeStore func()) {
	c := &collector{env: env, shard: shard, open: open, log: log}
	return []chores.Chore{
		{Name: "deleting replaced files", Step: (&replaced{collector: c}).deleteDue, Idle: idleRest},
		{Name: "retrying held files", Step: (&replaced{collector: c}).retryHeld, Idle: idleRest},
		{Name: "sweeping suspect tables", Step: (&suspects{collector: c, visits: map[uint64]visit{}}).step, Idle: idleRest},
		{Name: "sweeping the whole folder", Step: (&fullSweep{collector: c, ended: env.Now()}).step, Idle: idleRest},
	}, c.closeStore
}

func (c *collector) closeStore() {
	if c.store != nil {
		c.store.Close()
	}
}

func (c *collector) since(t time.Time) time.Duration { return c.env.Now().Sub(t) }

// inspect runs f on this replica's catalog, and returns the store that its settings name. That is nil
// in a cluster that holds only metadata.
func (c *collector) inspect(ctx context.Context, f func(*catalog.Catalog)) (Store, error) {
	var config *tampv1.Store
	err := c.shard.Inspect(ctx, func(cat *catalog.Catalog) {
		config = cat.Settings().GetStore()
		f(cat)
	})
	if err != nil || config.GetEndpoint() == "" {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	// Settings are replaced, never changed.
	if config != c.config {
		store, err := c.open(config)
		if err != nil {
			return nil, err
		}
		c.closeStore()
		c.store, c.config = store, config
	}
	return c.store, nil
}
