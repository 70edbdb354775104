package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A parent's new leader has this many seconds to follow its claim with a link.
const headTries = 15

// ErrNotKept means that a backup could expire under its clone.
var ErrNotKept = errors.New(`the parent has not promised to keep the backup for this clone: with the parent running, repeat "tamp clone"`)

// FindKeptFor is FindComplete for a backup that every later history of its cluster will keep for a clone.
// It trusts only the store. If no chain has the backup, it leaves the mark that earlier releases, and the upgrade, heed.
func (v *Vault) FindKeptFor(ctx context.Context, id ID, clone uint64) (Info, error) {
	in, err := v.FindComplete(ctx, id)
	if err == nil && in.Chain == 0 {
		in, err = v.markFor(ctx, in, clone)
	}
	if err != nil || in.Chain == 0 {
		return in, err
	}
	for range headTries {
		c, head, err := v.folder(in.Chain, catalog.BackupShard).LoadHead(ctx)
		switch {
		case err != nil:
			return in, err
		case c == nil || !slices.ContainsFunc(Held(in.Chain, c.Reader().Backups()).GetBackups(), func(b *tampv1.Backup) bool {
			return b.GetId() == id.String() && slices.Contains(b.GetUses().GetClones(), clone)
		}):
			return in, ErrNotKept
		case head.Last == head.Link.Name: // Whoever claims later will read this link.
			return in, nil
		case !v.env.Sleep(ctx, time.Second):
			return in, ctx.Err()
		}
	}
	return in, ErrNotKept
}

// markFor marks a backup of the old layout, and only then looks for it and for a chain. Whoever ends one does the reverse.
func (v *Vault) markFor(ctx context.Context, in Info, clone uint64) (Info, error) {
	var err error
	if !slices.Contains(in.Uses.GetClones(), clone) {
		err = v.markOld(ctx, in.ID, restoredPrefix+tampv1.FormatClusterID(clone))
	}
	var chains []uint64
	if err == nil {
		chains, err = chain.IDs(ctx, v.store, v.root)
	}
	if err == nil {
		in, err = v.FindComplete(ctx, in.ID)
	}
	if err == nil && in.Chain == 0 && len(chains) > 0 {
		err = fmt.Errorf("%w %s: the cluster has been upgraded, and does not hold its files", ErrNoBackup, in.ID)
	}
	return in, err
}
