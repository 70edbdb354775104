package backup

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// How often a leader looks at its own catalog for something to do.
	rest = 100 * time.Millisecond
	// It is longer than a shard lets anyone wait for a link, so that the shard's reason is heard.
	stepTimeout = 25 * time.Second
	// A shard asks this often for the backup of its epoch, until it has its part in one.
	askEvery = 2 * time.Second
)

// A Shard is a replica through which the steps of backups are logged.
type Shard interface {
	chores.Shard
	chores.Logger
}

// A Guard says when the store is the shard's own to delete from. The methods are those of shipper.Shipper.
type Guard interface {
	Confirm(context.Context) (chainstate.State, error)
	Look(context.Context, chainstate.State) error
}

// A keeper does one replica's work while it leads. The catalog judges each step again, so a view that is behind does no harm.
type keeper struct {
	env     chores.Env
	genesis *tampv1.Genesis
	id      uint32
	shard   Shard
	open    func(*tampv1.Store) (Store, error)
	log     *slog.Logger
	// Whether it has told shard 0 that there is data to back up, and when it last told it of an epoch.
	announced bool
	askedAt   time.Time
}

// A view is what a keeper takes from the catalog.
type view struct {
	*wire.Backups
	settings *tampv1.Settings
	chain    uint64
	store    *tampv1.Store
	// open is set while the shard may make and end backups.
	open, hasFiles bool
	level          uint32
}

// Chores returns the chores of one replica of a shard. A cluster without a store has none.
// They call open for every use of the store, and never close one.
func Chores(env chores.Env, genesis *tampv1.Genesis, id uint32, shard Shard, guard Guard, open func(*tampv1.Store) (Store, error), log *slog.Logger) []chores.Chore {
	if genesis.GetSettings().GetStore().GetEndpoint() == "" {
		return nil
	}
	k := &keeper{env: env, genesis: genesis, id: id, shard: shard, open: open, log: log}
	all := []chores.Chore{k.chore("tending the shard's tags", k.release, k.announceData, k.announceEpoch)}
	if id == catalog.BackupShard {
		s, r := &scheduler{keeper: k, guard: guard}, &registrar{keeper: k, told: make([]told, genesis.GetShards())}
		all = append(all, k.chore("scheduling and expiring backups", s.schedule, s.expire, s.removeOld), k.chore("completing backups", r.step))
	}
	return all
}

// chore makes one of tasks that each act on a view, which may be behind.
func (k *keeper) chore(name string, tasks ...func(context.Context, view) error) chores.Chore {
	return chores.Chore{Name: name, Idle: rest, Step: func(ctx context.Context) (time.Duration, error) {
		var v view
		err := k.shard.Inspect(ctx, k.into(&v))
		if err == nil && v.open {
			for _, task := range tasks {
				err = errors.Join(err, task(ctx, v))
			}
		}
		return rest, err
	}}
}

func (k *keeper) into(v *view) func(*catalog.Reader) {
	return func(c *catalog.Reader) {
		*v = view{c.Backups(), c.Settings(), ChainOf(k.genesis, c), c.ChainStore(), c.Chain().MayDelete(), c.HasFiles(), c.Level()}
	}
}

func (k *keeper) since(t time.Time) time.Duration { return k.env.Now().Sub(t).Abs() }

func (k *keeper) vault(v view) (*Vault, error) {
	store, err := k.open(v.store)
	return NewVault(k.env, store, v.settings), err
}

func (k *keeper) storeTime(ctx context.Context, v view) (time.Time, error) {
	vault, err := k.vault(v)
	if err != nil {
		return time.Time{}, err
	}
	return vault.Now(ctx)
}

// Log implements chores.Logger, and does not wait long for a shard that has no leader.
func (k *keeper) Log(ctx context.Context, shard uint32, commands ...*wire.Command) (*wire.Outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	outcome, err := k.shard.Log(ctx, shard, commands...)
	if refusal := outcome.GetRefusal(); refusal != nil {
		return nil, refusedError(refusal.GetReason())
	}
	return outcome, err
}

// A refusedError is a shard's answer, and not its silence.
type refusedError string

func (e refusedError) Error() string { return string(e) }

func isRefusal(err error) bool {
	_, refused := errors.AsType[refusedError](err)
	return refused
}

// announceData brings a new cluster's first backup forward.
func (k *keeper) announceData(ctx context.Context, v view) error {
	if k.announced || !v.hasFiles {
		return nil
	}
	for _, h := range v.Holds {
		if !h.Epoch {
			return nil
		}
	}
	now, err := k.storeTime(ctx, v)
	if err == nil {
		_, err = Log(ctx, k, &wire.BackupStep{Kind: wire.BackupStep_KIND_FIRST_DATA, WallMs: now.UnixMilli()})
	}
	k.announced = err == nil
	return err
}

// announceEpoch asks for the backup that gives an epoch's tag an id, and an end.
func (k *keeper) announceEpoch(ctx context.Context, v view) error {
	if !catalog.UnregisteredTag(v.Backups).GetSettled() || k.since(k.askedAt) < askEvery {
		return nil
	}
	now, err := k.storeTime(ctx, v)
	if err != nil {
		return err
	}
	k.askedAt = k.env.Now()
	step := Begin(v.chain, k.env.Uint64()|1, now)
	step.Epoch = true
	_, err = Log(ctx, k, step)
	return err
}

// release turns the files of ended holds into garbage, a bounded step at a time.
func (k *keeper) release(ctx context.Context, v view) (err error) {
	for err == nil && v.ReleaseFrom != 0 && k.shard.Leads() {
		if _, err = k.Log(ctx, k.id, commandOf(&wire.BackupStep{Kind: wire.BackupStep_KIND_RELEASE})); err == nil {
			err = k.shard.Inspect(ctx, k.into(&v))
		}
	}
	return err
}
