// Package backup makes and expires backups, and reads them again. README.md says how they are kept.
//
// A backup is a tag in every shard's catalog, and an entry in the register of shard 0. It has no objects of its
// own: its states are in the shards' chains. Those of earlier releases do, and are in the old layout.
package backup

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/pager"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// Store is what backups need of an object store. The methods are those of s3store.Store.
type Store interface {
	chain.Store
	Stat(ctx context.Context, path string) (size int64, err error)
	Now(ctx context.Context, prefix string) (time.Time, error)
	Close()
}

// A Vault is the backups under one root of a bucket.
type Vault struct {
	env   chores.Env
	store Store
	root  string
	// Register, if it is set, asks a cluster for its backups. Otherwise they are those of the head of each chain
	// under the root, and those of the old layout.
	Register func(context.Context) (*tampv1.HeldBackups, error)
	// How the store was opened, if by Open.
	config  *tampv1.Store
	options []s3store.Option
}

// Open returns the vault of a cluster with these settings. It sends no request.
func Open(settings *tampv1.Settings, options ...s3store.Option) (*Vault, error) {
	store, err := s3store.Open(settings.GetStore(), options...)
	if err != nil {
		return nil, err
	}
	v := NewVault(chores.Machine{}, store, settings)
	v.config, v.options = settings.GetStore(), options
	return v, nil
}

// NewVault returns the vault of a cluster with these settings, in a store that is already open.
func NewVault(env chores.Env, store Store, settings *tampv1.Settings) *Vault {
	return &Vault{env: env, store: store, root: cmp.Or(settings.GetRoot(), "tamp")}
}

// Close ends idle connections.
func (v *Vault) Close() { v.store.Close() }

// EncryptAs makes a vault that was opened with no encryption ask for that of a backup's settings, as a bucket's policy may demand.
func (v *Vault) EncryptAs(saved *tampv1.Settings) error {
	if v.config == nil || v.config.GetEncryption() != "" || saved.GetStore().GetEncryption() == "" {
		return nil
	}
	config := proto.CloneOf(v.config)
	config.Encryption, config.EncryptionKey = saved.GetStore().GetEncryption(), saved.GetStore().GetEncryptionKey()
	store, err := s3store.Open(config, v.options...)
	if err == nil {
		v.store.Close()
		v.store, v.config = store, config
	}
	return err
}

// Now returns the time by the store's clock. Backups are dated by it, so that no one coordinator's clock matters.
func (v *Vault) Now(ctx context.Context) (time.Time, error) { return v.store.Now(ctx, v.oldFolder()) }

func (v *Vault) folder(id uint64, shard uint32) chain.Folder {
	return chain.Folder{Env: v.env, Store: v.store, Root: v.root, ID: id, Shard: shard}
}

// Load reads and verifies one shard of a complete backup.
func (v *Vault) Load(ctx context.Context, in Info, shard uint32) (*catalog.Catalog, error) {
	return v.load(ctx, in, shard, false)
}

func (v *Vault) load(ctx context.Context, in Info, shard uint32, past bool) (*catalog.Catalog, error) {
	if in.OldLayout {
		return v.loadOld(ctx, in, shard, past)
	}
	return v.folder(in.Chain, shard).LoadTag(ctx, in.parts[shard])
}

// eachShard calls do for every shard, even if it fails for some, and returns the lowest one's error.
func eachShard(env chores.Env, shards uint32, do func(shard uint32) error) error {
	errs := make([]error, shards)
	if limit := env.Parallel(int(shards)); limit > 1 {
		var group errgroup.Group
		group.SetLimit(limit)
		for shard := range shards {
			group.Go(func() error {
				errs[shard] = pager.Guard(func() error { return do(shard) })
				return nil
			})
		}
		return cmp.Or(group.Wait(), cmp.Or(errs...))
	}
	for shard := range shards {
		errs[shard] = pager.Guard(func() error { return do(shard) })
	}
	return cmp.Or(errs...)
}
