package catalog

import (
	"cmp"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file protects other clusters' rows when a recovery gives up commits.
//
// Suppose that the lost commits had promised a backup's files to a clone. The recovered cluster knows nothing of that
// promise, so it would let the backup expire, and delete files that the clone still reads. The operator has agreed to
// lose this cluster's commits, and not the clone's rows. So the cluster holds every file that such a promise could have
// named, until an operator deletes the backup that holds it.

// MayBeLent returns the backups that a register may have promised in commits which it has lost, given each shard's tags.
// The last stands for those of which no shard has a trace, and is named after the time of the register's head.
func MayBeLent(chain uint64, shards []*wire.Backups, headMs int64) (lent []*wire.BackupHold) {
	register, last := shards[BackupShard], uint64(headMs)
	for shard, tags := range shards {
		last = max(last, tags.GetLastId())
		for _, h := range Register(tags) {
			// A running backup of an epoch goes on by itself.
			known := shard == BackupShard && (h.State == wire.BackupState_BACKUP_STATE_COMPLETE || h.State == wire.BackupState_BACKUP_STATE_RUNNING && !h.Epoch)
			if (known || h.Id > register.GetLastId()) && !hasTag(&wire.Backups{Holds: lent}, h) {
				lent = append(lent, &wire.BackupHold{Cluster: h.Cluster, Id: h.Id, Request: h.Request, Epoch: h.Epoch})
			}
		}
	}
	slices.SortFunc(lent, func(a, b *wire.BackupHold) int { return cmp.Compare(a.Id, b.Id) })
	return append(lent, &wire.BackupHold{Cluster: chain, Id: last + 1, Epoch: true})
}

// Lent returns the backups of a register that something uses.
func Lent(register *wire.Backups) []*wire.BackupHold {
	return slices.DeleteFunc(Register(register), func(h *wire.BackupHold) bool { return h.Uses.SizeVT() == 0 })
}

// HoldLent is for a state that a takeover has loaded. It holds its live files for each of these backups of which it has no tag.
// The register marks them all as exported, and lists as missing those that it had not completed.
func (off *Offline) HoldLent(lent []*wire.BackupHold, shards int) {
	b := off.holds.backups.Change()
	for _, of := range lent {
		if !hasTag(b, of) {
			off.holds.addHold(&wire.BackupHold{Cluster: of.Cluster, Id: of.Id, Request: of.Request, Epoch: of.Epoch, At: &wire.TagLink{}, Settled: true})
			off.applier.takeHolds(b.Last)
		}
		b.LastId = max(b.LastId, of.Id)
	}
	for _, h := range b.Holds {
		if off.shard != BackupShard || !hasTag(&wire.Backups{Holds: lent}, h) {
			continue
		}
		for h.State == wire.BackupState_BACKUP_STATE_RUNNING && len(h.Parts) < shards {
			h.Parts = append(h.Parts, &wire.TagLink{})
		}
		h.State, h.Uses = wire.BackupState_BACKUP_STATE_COMPLETE, off.applier.withExports(h.Uses, &tampv1.BackupUses{Exported: true})
	}
}
