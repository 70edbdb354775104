package backup

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ChainOf returns the id of a cluster's chain, by the state of any of its shards.
func ChainOf(genesis *tampv1.Genesis, c *catalog.Reader) uint64 {
	return cmp.Or(c.Chain().GetId(), genesis.GetClusterId())
}

// Held describes the register of a chain's first shard.
func Held(chain uint64, b *wire.Backups) *tampv1.HeldBackups {
	held := &tampv1.HeldBackups{Chain: chain, CopyUses: b.GetCopyUses()}
	for _, h := range catalog.Register(b) {
		if h.State == wire.BackupState_BACKUP_STATE_COMPLETE {
			held.Ids = append(held.Ids, IDOf(h).String())
		}
		if h.State <= wire.BackupState_BACKUP_STATE_COMPLETE {
			held.Backups = append(held.Backups, Describe(h))
		}
	}
	return held
}

// Describe returns what the API says of an entry of the register.
func Describe(h *wire.BackupHold) *tampv1.Backup {
	record, _ := (&wire.BackupHold{Parts: h.GetParts(), OldLayout: h.GetOldLayout()}).MarshalVT() // It came out of an entry.
	return &tampv1.Backup{
		Id: IDOf(h).String(), Complete: h.GetState() == wire.BackupState_BACKUP_STATE_COMPLETE, LacksFiles: catalog.LacksFiles(h),
		Epoch: h.GetEpoch(), Uses: h.GetUses(), Record: record,
	}
}

// NewRequest returns a number for a new request.
func NewRequest() uint64 { return rand.Uint64() | 1 }

// Begin returns the step that begins a request's backup, or asks after it. The time is that of Vault.Now.
func Begin(chain, request uint64, now time.Time) *wire.BackupStep {
	return &wire.BackupStep{Kind: wire.BackupStep_KIND_BEGIN, Cluster: chain, Request: request, WallMs: now.UnixMilli()}
}

func stepOn(id ID, kind wire.BackupStep_Kind) *wire.BackupStep {
	return &wire.BackupStep{Kind: kind, Cluster: id.Cluster, Id: id.Number}
}

// Keep returns the step that adds uses to a backup.
func Keep(id ID, uses *tampv1.BackupUses) *wire.BackupStep {
	step := stepOn(id, wire.BackupStep_KIND_KEEP)
	step.Uses = uses
	return step
}

// Export returns the use by a manifest that was made at some time.
func Export(at time.Time) *tampv1.BackupUses {
	return &tampv1.BackupUses{Exported: true, Exports: []int64{at.UnixMilli()}}
}

// Unkeep returns the step that ends uses of a backup, or with the zero ID, of all.
func Unkeep(id ID, uses *tampv1.BackupUses) *wire.BackupStep {
	step := stepOn(id, wire.BackupStep_KIND_UNKEEP)
	step.Uses = uses
	return step
}

// Delete returns the step that ends a backup, unless it has a use that the request does not allow for.
func Delete(id ID, req *tampv1.DeleteBackupRequest) *wire.BackupStep {
	step := stepOn(id, wire.BackupStep_KIND_DELETE)
	step.Delete = req
	return step
}

// Lack returns the step by which a shard with these tags tells the register which backups lack files.
func Lack(shard uint32, tags []*wire.BackupHold) *wire.BackupStep {
	step := &wire.BackupStep{Kind: wire.BackupStep_KIND_LACK, Shard: shard}
	for _, h := range tags {
		if h.Id != 0 && h.At.GetLacksFiles() {
			step.Holds = append(step.Holds, &wire.BackupHold{Id: h.Id, Request: h.Request, State: h.State})
		}
	}
	return step
}

func commandOf(step *wire.BackupStep) *wire.Command {
	return &wire.Command{Op: &wire.Command_Backup{Backup: step}}
}

// Log logs a step in the register, and returns the backup that it concerns.
func Log(ctx context.Context, to chores.Logger, step *wire.BackupStep) (*wire.BackupHold, error) {
	outcome, err := to.Log(ctx, catalog.BackupShard, commandOf(step))
	return outcome.GetBackup(), err
}

// Promise is Log, but returns only once no takeover can undo the step.
func Promise(ctx context.Context, to chores.Logger, step *wire.BackupStep) (*wire.BackupHold, error) {
	outcome, err := logAndSettle(ctx, to, catalog.BackupShard, step)
	return outcome.GetBackup(), err
}

// ErrNotHeld refuses a use of a backup whose files may be deleted.
var ErrNotHeld = errors.New("a shard no longer holds the backup's files, as after a rollback of the store: make another backup")

// Lend is the Promise of some uses. If they outlast the cluster, it has every shard settle its tag again, since a rollback
// may have taken that, and whoever went on from there would delete the files.
func Lend(ctx context.Context, env chores.Env, to chores.Logger, id ID, uses *tampv1.BackupUses) (*wire.BackupHold, error) {
	hold, err := Promise(ctx, to, Keep(id, uses))
	if err != nil || hold.GetOldLayout() || len(catalog.ExportsOf(uses))+len(uses.GetClones()) == 0 {
		return hold, err
	}
	return hold, eachShard(env, uint32(len(hold.GetParts())), func(shard uint32) error {
		if hold.GetParts()[shard].GetLink() == "" {
			return ErrNotHeld
		} else if shard == catalog.BackupShard {
			return nil
		}
		// With no last id, this view of the register ends no other hold.
		outcome, err := logAndSettle(ctx, to, shard, catalog.FollowStepOf(&wire.Backups{Holds: []*wire.BackupHold{hold}}, shard))
		if err == nil && len(outcome.GetTags()) > 0 {
			return ErrNotHeld
		}
		return err
	})
}

func logAndSettle(ctx context.Context, to chores.Logger, shard uint32, step *wire.BackupStep) (*wire.Outcome, error) {
	for {
		outcome, err := to.Log(ctx, shard, commandOf(step))
		if err != nil {
			return nil, err
		}
		if same, err := settle(ctx, to, shard, outcome.GetChain().GetTenure()); same || err != nil {
			return outcome, err
		}
	}
}

// settle waits until all that a shard has applied is settled. It reports whether that was in a tenure, and so in the same history.
func settle(ctx context.Context, to chores.Logger, shard uint32, tenure uint64) (same bool, err error) {
	after, err := chores.LogChain(ctx, to, shard, &wire.ChainStep{Step: &wire.ChainStep_Want{Want: true}})
	return err == nil && after.GetTenure() == tenure, err
}

// Create begins a request's backup, or finds the one that it began, and returns once that is complete and promised.
func Create(ctx context.Context, env chores.Env, to chores.Logger, begin *wire.BackupStep) (*wire.BackupHold, error) {
	for pause := 20 * time.Millisecond; ; pause = min(pause*3/2, time.Second) {
		hold, err := Log(ctx, to, begin)
		if hold.GetState() == wire.BackupState_BACKUP_STATE_COMPLETE {
			hold, err = Promise(ctx, to, begin)
		}
		if err != nil || hold.GetState() == wire.BackupState_BACKUP_STATE_COMPLETE {
			return hold, err
		}
		if !env.Sleep(ctx, pause) {
			return nil, ctx.Err()
		}
	}
}
