package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// How often a leader looks at its own catalog for something to do.
	rest           = 100 * time.Millisecond
	stepTimeout    = 10 * time.Second
	maxReasonBytes = 1000
)

// A Shard is a replica through which the steps of backups are logged.
type Shard interface {
	chores.Shard
	// Step logs a step on any shard, and returns the backup that it concerns.
	Step(ctx context.Context, shard uint32, step *wire.BackupStep) (*wire.BackupHold, error)
}

// A keeper does one replica's work while it leads. Each decision is logged before it is carried out,
// and carrying one out twice does no harm. Only storing a backup needs a view that is current.
type keeper struct {
	env     chores.Env
	genesis *tampv1.Genesis
	id      uint32
	shard   Shard
	open    func(*tampv1.Settings) (*Vault, error)
	log     *slog.Logger
	// The last backup whose part this keeper was done with, and when. It looks again in case someone deleted the part.
	saved   uint64
	savedAt time.Time
	// Whether it has told shard 0 that there is data to back up.
	announced bool
}

// A view is what a keeper takes from the catalog.
type view struct {
	*wire.Backups
	settings *tampv1.Settings
	frozen   io.WriterTo
	// freezing is set while frozen is not yet complete.
	freezing bool
	// stamped is set if the shard may use its store.
	stamped  bool
	hasFiles bool
}

func (v *view) take(c *catalog.Catalog) {
	*v = view{c.Backups(), c.Settings(), c.FrozenForBackup(), c.Freezing(), c.Chain().MayDelete(), c.HasFiles()}
}

// NewRequest returns a number for a new request.
func NewRequest() uint64 { return rand.Uint64() | 1 }

// Begin returns the step that begins a request's backup, or asks after it. The time is that of Vault.Now.
func Begin(genesis *tampv1.Genesis, request uint64, now time.Time) *wire.BackupStep {
	return &wire.BackupStep{Kind: wire.BackupStep_KIND_BEGIN, Cluster: genesis.GetClusterId(), Request: request, WallMs: now.UnixMilli()}
}

// Ask begins a request's backup, or asks after it. If a change of leader has failed that, it begins another, and
// returns the number by which to ask after that one. A repeat of the first request leads there too.
func Ask(ctx context.Context, genesis *tampv1.Genesis, request uint64, now time.Time, log LogStep) (*wire.BackupHold, uint64, error) {
	hold, err := log(ctx, catalog.BackupShard, Begin(genesis, request, now))
	// The register forgets the reason once a later backup is complete.
	if err != nil && (strings.Contains(err.Error(), errNotFrozen.Error()) || strings.Contains(err.Error(), catalog.ForgottenFailure)) {
		request = (request + 2) | 1
		hold, err = log(ctx, catalog.BackupShard, Begin(genesis, request, now))
	}
	return hold, request, err
}

// Chores returns the chores of one replica of a shard. A cluster without a store has none.
// They call open for every use of the store, and never close one.
func Chores(env chores.Env, genesis *tampv1.Genesis, id uint32, shard Shard,
	open func(*tampv1.Settings) (*Vault, error), log *slog.Logger,
) []chores.Chore {
	if genesis.GetSettings().GetStore().GetEndpoint() == "" {
		return nil
	}
	k := &keeper{env: env, genesis: genesis, id: id, shard: shard, open: open, log: log}
	var all []chores.Chore
	add := func(name string, do task) {
		all = append(all, chores.Chore{Name: name, Step: k.stepOf(do), Idle: rest})
	}
	add("saving a backup", k.savePart)
	add("asking for the first backup", k.announceData)
	add("releasing the files of old backups", k.release)
	if id == catalog.BackupShard {
		add("scheduling and expiring backups", (&registrar{keeper: k}).step)
		for other := range genesis.GetShards() {
			if other != id {
				add(fmt.Sprintf("telling shard %d of backups", other), k.informer(other))
			}
		}
	}
	return all
}

func (k *keeper) since(t time.Time) time.Duration { return k.env.Now().Sub(t) }

// A task acts on a view that may be behind.
type task func(context.Context, view) error

func (k *keeper) stepOf(do task) chores.Step {
	return func(ctx context.Context) (time.Duration, error) {
		var v view
		if err := k.shard.Inspect(ctx, v.take); err != nil {
			return 0, err
		}
		return rest, do(ctx, v)
	}
}

func (k *keeper) logStep(ctx context.Context, shard uint32, step *wire.BackupStep) (*wire.BackupHold, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return k.shard.Step(ctx, shard, step)
}

func (k *keeper) advance(ctx context.Context, kind wire.BackupStep_Kind, id ID) (*wire.BackupHold, error) {
	return k.logStep(ctx, catalog.BackupShard, &wire.BackupStep{Kind: kind, Number: id.Number})
}

func (k *keeper) fail(ctx context.Context, id ID, cause error) error {
	reason := cause.Error()
	step := &wire.BackupStep{Kind: wire.BackupStep_KIND_FAIL, Number: id.Number, Reason: strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "?")}
	hold, err := k.logStep(ctx, catalog.BackupShard, step)
	if hold.GetState() == wire.BackupState_BACKUP_STATE_FAILED {
		k.log.Warn("a backup failed", "backup", id, "error", cause)
	}
	return err
}

// stillRuns asks a quorum. A deposed leader that trusted its own view could store a backup that has ended, and so holds no files.
func (k *keeper) stillRuns(ctx context.Context, id ID) (runs bool, err error) {
	var v view
	if err := k.shard.Read(ctx, v.take); err != nil {
		return false, err
	}
	return catalog.RunningBackup(v.Backups).GetNumber() == id.Number, nil
}

// While a backup runs, a shard looks this often for the part that it saved. A store that was rolled back may have lost it.
const recheckPartEvery = 10 * time.Second

// A leader that was sent a later snapshot cannot save its part.
var errNotFrozen = errors.New("its new leader does not have the state that was frozen")

// savePart uploads this shard's part of the running backup, unless an earlier leader has.
func (k *keeper) savePart(ctx context.Context, v view) error {
	hold := catalog.RunningBackup(v.Backups)
	if hold == nil || v.freezing || hold.Number == k.saved && k.since(k.savedAt) < recheckPartEvery {
		return nil
	}
	if runs, err := k.stillRuns(ctx, IDOf(hold)); !runs {
		return err
	}
	err := k.store(ctx, v, IDOf(hold))
	// A node that has lost the lead may also have lost the store, and its successor may not have. Nor is it a
	// failure not to find a part again: the backup may be on offer by now.
	if err != nil && ctx.Err() == nil && k.shard.Leads() && hold.Number != k.saved {
		err = k.fail(ctx, IDOf(hold), fmt.Errorf("shard %d: %w", k.id, err))
	}
	if err == nil {
		k.saved, k.savedAt = hold.Number, k.env.Now()
	}
	return err
}

// store makes sure that the store has acknowledged this shard's part of a backup.
func (k *keeper) store(ctx context.Context, v view, id ID) error {
	vault, err := k.open(v.settings)
	if err != nil {
		return err
	}
	if in, err := vault.Find(ctx, id); err != nil || in.Complete() || in.deleted || slices.Contains(in.saved, k.id) {
		return err
	}
	if v.frozen == nil {
		return errNotFrozen
	}
	start := k.env.Now()
	size, err := vault.save(ctx, part{headerOf(id, k.id, k.genesis.GetShards()), v.frozen})
	if err == nil {
		k.log.Debug("saved a part of a backup", "bytes", size, "took", k.since(start))
	}
	return err
}

// announceData brings a new cluster's first backup forward.
func (k *keeper) announceData(ctx context.Context, v view) error {
	if k.announced || v.Last != 0 || !v.hasFiles {
		return nil
	}
	vault, err := k.open(v.settings)
	if err != nil {
		return err
	}
	now, err := vault.Now(ctx)
	if err == nil {
		_, err = k.logStep(ctx, catalog.BackupShard, &wire.BackupStep{Kind: wire.BackupStep_KIND_FIRST_DATA, WallMs: now.UnixMilli()})
	}
	k.announced = err == nil
	return err
}

// release turns the files of ended holds into garbage, a bounded step at a time.
func (k *keeper) release(ctx context.Context, v view) (err error) {
	for err == nil && v.ReleaseFrom != 0 && k.shard.Leads() {
		if _, err = k.logStep(ctx, k.id, &wire.BackupStep{Kind: wire.BackupStep_KIND_RELEASE}); err == nil {
			err = k.shard.Inspect(ctx, v.take)
		}
	}
	return err
}

// informer returns the task that tells another shard of each change to the register. It also repeats
// itself now and then, for a shard that has lost history.
func (k *keeper) informer(shard uint32) task {
	var told *wire.Backups
	var at time.Time
	return func(ctx context.Context, v view) error {
		if v.Last == 0 || v.Backups == told && k.since(at) < tidyEvery {
			return nil
		}
		_, err := k.logStep(ctx, shard, catalog.FollowStep(v.Backups))
		if err == nil {
			told, at = v.Backups, k.env.Now()
		}
		return err
	}
}
