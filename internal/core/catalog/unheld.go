package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
)

// A complete backup can be restored only while each shard holds its part, since a shard keeps just the files and the links of its own tags.
// After a rollback of the store, two shards may go on from different histories. Say that the register has shard 1's part at link 7.
// Shard 1 goes on from a log in which link 7 was never settled, so it takes that tag again at link 9, and trims link 7.
// Such a backup is disowned: it is listed as missing, and nothing new may use it.

// holdsPart reports whether a shard's tag is of the state that the register has as its part. The tag may be nil.
// If the part is not known, as from a member of an earlier release, any tag will do.
func holdsPart(tag *wire.BackupHold, part *wire.TagLink) bool {
	return tag != nil && (part.GetLink() == "" || tag.At.GetLink() == part.GetLink() && tag.At.GetNumber() == part.GetNumber())
}

// Unheld returns the complete backups of a register whose part a shard with these tags does not hold, and that are not yet disowned.
func Unheld(register *wire.Backups, shard uint32, tags []*wire.BackupHold) []*wire.BackupHold {
	return slices.DeleteFunc(BackupsIn(register, wire.BackupState_BACKUP_STATE_COMPLETE), func(h *wire.BackupHold) bool {
		part := PartOf(h, shard)
		return part.GetLink() == "" || slices.ContainsFunc(tags, func(tag *wire.BackupHold) bool {
			return tag.Id == h.Id && tag.Request == h.Request && holdsPart(tag, part)
		})
	})
}

// PartOf returns a shard's part of a backup in the register, or nil if it has none.
func PartOf(h *wire.BackupHold, shard uint32) *wire.TagLink {
	if h.GetOldLayout() || uint64(shard) >= uint64(len(h.GetParts())) {
		return nil
	}
	return h.Parts[shard]
}

// DisownStep returns the step that disowns a complete backup.
func DisownStep(h *wire.BackupHold) *wire.BackupStep {
	return &wire.BackupStep{Kind: wire.BackupStep_KIND_DISOWN, Cluster: h.Cluster, Id: h.Id, Request: h.Request}
}

// Disown is for a state that a takeover has loaded, and is about to log.
func (off *Offline) Disown(unheld []*wire.BackupHold) {
	for _, h := range unheld {
		off.applier.takeBackupStep(DisownStep(h))
	}
}
