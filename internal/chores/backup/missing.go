package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// sourceOf returns the place among the holds of the backup that the cluster was restored from, or -1. The parent may have expired
// the backups before that one, and not have a record of it any more. While that one is held, so is every file of theirs.
func sourceOf(genesis *tampv1.Genesis, holds []*wire.BackupHold) int {
	return slices.IndexFunc(holds, func(h *wire.BackupHold) bool { return IDOf(h).String() == genesis.GetRestoredFrom() })
}

// Held returns those of a register's backups that count as missing if the store has neither them nor a record of their deletion.
func Held(genesis *tampv1.Genesis, register *wire.Backups) (ids []string) {
	holds := register.GetHolds()
	for _, h := range holds[max(0, sourceOf(genesis, holds)):] {
		if h.State == wire.BackupState_BACKUP_STATE_COMPLETE || h.State == wire.BackupState_BACKUP_STATE_EXPIRED && h.Cluster == genesis.GetClusterId() {
			ids = append(ids, IDOf(h).String())
		}
	}
	return ids
}

// ListWithHeld is List, with the backups that a cluster misses although the store has no note of that, as when it is full.
// It also returns those by themselves. What the cluster holds must have been read before the call.
func (v *Vault) ListWithHeld(ctx context.Context, cluster uint64, held []string) (infos []Info, unnoted []ID, err error) {
	infos, err = v.list(ctx, v.folder())
	if err != nil {
		return nil, nil, err
	}
	for _, name := range held {
		id, badID := ParseID(name)
		if in := infoOf(infos, id); badID == nil && !in.exists() && !in.deleted && !in.noted {
			in.noted = true
			infos = append(slices.DeleteFunc(infos, func(other Info) bool { return other.ID == id }), in)
			unnoted = append(unnoted, id)
		}
	}
	slices.SortStableFunc(infos, func(a, b Info) int { return cmp.Compare(a.ID.Number, b.ID.Number) })
	return slices.DeleteFunc(infos, func(in Info) bool { return len(in.paths) == 0 && !in.noted }), unnoted, nil
}

// LogStep is Shard.Step.
type LogStep func(ctx context.Context, shard uint32, step *wire.BackupStep) (*wire.BackupHold, error)

// ErrPresent means that a backup cannot be given up, since it is not missing.
var ErrPresent = errors.New(`the store has the backup; remove it with "tamp backup delete"`)

// GiveUp makes a cluster, which holds these backups, let go of the files of one that an operator has deleted without a record.
func (v *Vault) GiveUp(ctx context.Context, cluster uint64, held []string, id ID, log LogStep) error {
	in, err := v.Find(ctx, id)
	switch {
	case err != nil:
		return err
	case in.exists():
		return ErrPresent
	}
	// The log knows a backup only by its number, which another cluster's may share.
	if slices.Contains(held, id.String()) {
		if err := v.endHold(ctx, cluster, in, log); err != nil {
			return err
		}
	}
	return v.delete(ctx, v.path(id, missingName))
}

// endHold expires a backup. It also forgets the cluster's own, which in a full store would pass for missing again.
func (v *Vault) endHold(ctx context.Context, cluster uint64, in Info, log LogStep) error {
	advance := func(kind wire.BackupStep_Kind) error {
		_, err := log(ctx, catalog.BackupShard, &wire.BackupStep{Kind: kind, Number: in.ID.Number})
		return err
	}
	if err := advance(wire.BackupStep_KIND_EXPIRE); err != nil || in.ID.Cluster != cluster {
		return err
	}
	if gone, err := v.expire(ctx, in, func(context.Context) error { return nil }); !gone || err != nil {
		return err
	}
	return advance(wire.BackupStep_KIND_FORGET)
}

func infoOf(stored []Info, id ID) Info {
	if i := slices.IndexFunc(stored, func(in Info) bool { return in.ID == id }); i >= 0 {
		return stored[i]
	}
	return Info{ID: id}
}
