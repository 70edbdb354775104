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
	"github.com/quarrystone/tamp/internal/chores/collector"
	"github.com/quarrystone/tamp/internal/chores/shipper"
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
	shipper.Store
}

// Chores returns the chores of one replica of a shard. They call open for every use of the store, and never close one.
func Chores[S Store](env chores.Env, cfg shipper.Config, genesis *tampv1.Genesis, id uint32, shard Shard, open func(*tampv1.Store) (S, error), log *slog.Logger) []chores.Chore {
	openVault := func(settings *tampv1.Settings) (*backup.Vault, error) {
		store, err := open(settings.GetStore())
		return backup.NewVault(store, settings), err
	}
	openForCollector := func(config *tampv1.Store) (collector.Store, error) { return open(config) }
	cfg.FilesAreThere = func(ctx context.Context) error { return collector.FilesAreThere(ctx, env, shard, openForCollector) }
	ship := shipper.New(env, cfg, genesis, id, shard, func(config *tampv1.Store) (shipper.Store, error) { return open(config) }, log)
	return slices.Concat(ship.Chores(), collector.Chores(env, shard, ship, openForCollector, log), backup.Chores(env, genesis, id, shard, openVault, log))
}

// A Connection is a node's one client of the store, so that all its shards share connections, keys and pacing.
type Connection struct {
	mu     sync.Mutex
	config *tampv1.Store
	store  *s3store.Store
}

// Open returns the client, which it replaces if the settings have changed. The keys are those of the environment.
func (c *Connection) Open(config *tampv1.Store) (*s3store.Store, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.store != nil && proto.Equal(config, c.config) {
		return c.store, nil
	}
	store, err := s3store.Open(config)
	if err != nil {
		return nil, err
	}
	if c.store != nil {
		c.store.Close()
	}
	c.config, c.store = config, store
	return store, nil
}

// Close ends idle connections.
func (c *Connection) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.store != nil {
		c.store.Close()
	}
}
