// Package roster puts together the chores that work on a shard's store, in the same way for a real node and for the simulator.
package roster

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/checks"
	"github.com/quarrystone/tamp/internal/chores/collector"
	"github.com/quarrystone/tamp/internal/chores/erasure"
	"github.com/quarrystone/tamp/internal/chores/migration"
	"github.com/quarrystone/tamp/internal/chores/rewrites"
	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/chores/takeover"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A Shard is a replica that all the chores can use.
type Shard interface {
	collector.Shard
	backup.Shard
	shipper.Shard
}

// A Store is an object store that all the chores can use.
type Store interface {
	collector.Store
	backup.Store
	erasure.Store
	shipper.Store
	takeover.Store
}

// Chores returns the chores of one replica of a shard. They call open for every use of the store, and never close one.
func Chores[S Store](env chores.Env, cfg shipper.Config, genesis *tampv1.Genesis, id uint32, shard Shard, desk *checks.Desk,
	open func(*tampv1.Store) (S, error), log *slog.Logger,
) []chores.Chore {
	openForBackups := func(config *tampv1.Store) (backup.Store, error) { return open(config) }
	openInBackground := func(config *tampv1.Store) (Store, error) {
		store, err := open(config)
		return background{store}, err
	}
	openForCollector := func(config *tampv1.Store) (collector.Store, error) { return openInBackground(config) }
	erase := erasure.Chore(env, genesis, id, shard, func(config *tampv1.Store) (erasure.Store, error) { return openInBackground(config) })
	operator := takeover.Operator{Env: env, Genesis: genesis, Cluster: shard, Open: func(config *tampv1.Store) (takeover.Store, error) { return open(config) }}
	cfg.FilesAreThere = func(ctx context.Context) error { return operator.FilesAreThere(ctx, shard) }
	cfg.StoreIsNotLeft = func(ctx context.Context) error { return operator.StoreIsNotLeft(ctx, shard) }
	notCopied := cfg.MayClaim
	cfg.MayClaim = func(ctx context.Context) error {
		if notCopied != nil {
			if err := notCopied(ctx); err != nil {
				return err
			}
		}
		return cfg.StoreIsNotLeft(ctx)
	}
	ship := shipper.New(env, cfg, genesis, id, shard, func(config *tampv1.Store) (shipper.Store, error) { return open(config) }, log)
	migrate := migration.Chores(env, migration.Config{Watch: cfg.Watch, MayClaim: cfg.MayClaim}, genesis, id, shard, openForBackups, log)
	return slices.Concat(ship.Chores(), migrate, []chores.Chore{operator.NoteLeftStore(shard, log), operator.OutdateNotes(shard), operator.FollowGivenUp(shard), rewrites.Deletions(env, id, shard), rewrites.Unpacking(env, id, shard), erase}, collector.Chores(env, shard, ship, desk, openForCollector, log),
		backup.Chores(env, genesis, id, shard, ship, openForBackups, log))
}

// A node keeps clients of so many stores. It uses more than one only around a move.
const maxOpenStores = 4

// A Connection is a node's one client of each store, so that all its shards share connections, keys and pacing.
type Connection struct {
	mu sync.Mutex
	// The last used comes first.
	open []openStore
}

type openStore struct {
	config *tampv1.Store
	*s3store.Store
}

// Open returns the client for some settings. The keys are those of the environment.
func (c *Connection) Open(config *tampv1.Store) (*s3store.Store, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.open, func(s openStore) bool { return proto.Equal(config, s.config) })
	if i < 0 {
		store, err := s3store.Open(config)
		if err != nil {
			return nil, err
		}
		if len(c.open) == maxOpenStores {
			c.open[maxOpenStores-1].Close()
			c.open = c.open[:maxOpenStores-1]
		}
		i, c.open = len(c.open), append(c.open, openStore{config, store})
	}
	used := c.open[i]
	c.open = slices.Insert(slices.Delete(c.open, i, i+1), 0, used)
	return used.Store, nil
}

// Close ends idle connections.
func (c *Connection) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.open {
		s.Close()
	}
}
