package catalog

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// An operator can go on in a store that lacks some files, and so give them up. From level 5 the shard remembers which, for two reasons:
//
//   - A backup that names such a file must not be called complete.
//   - The file must not stop the next recovery, since it is lost already.
//
// For example, a restore gives up the file f, and the operator removes f from its table. The restore's own backup still names f,
// so it is listed as lacking files. The next backup is complete, and a later takeover needs no --allow-missing.
//
// The catalog cannot see the store. Package chores/takeover looks there, and logs the whole record each time that it changes.

var givenUpFiles = registerRecord[wire.GivenUpFiles]("given-up files", nil)

// GivenUpFiles returns the record, which may be nil, and never changes.
func (hist *shardHistory) GivenUpFiles() *wire.GivenUpFiles { return givenUpFiles.get(hist.parts) }

// HashOfGivenUp stands for a path in the record. It is stored, so it must never change.
func HashOfGivenUp(path string) uint64 { return xxhash.Sum64String(path) }

// IsGivenUp reports whether a record has a path.
func IsGivenUp(g *wire.GivenUpFiles, path string) bool {
	_, found := slices.BinarySearch(g.GetHashes(), HashOfGivenUp(path))
	return found
}

// StillLacksFiles reports whether a record's last look found any file missing.
func StillLacksFiles(g *wire.GivenUpFiles) bool { return g.GetAnyTable() || len(g.GetTables()) > 0 }

func (hist *shardHistory) setGivenUpFiles(step *wire.RecoveryStep) *wire.Outcome {
	if step.GetTenure() != hist.chain.GetTenure() || step.GetGivenUp().GetRevision() != hist.GivenUpFiles().GetRevision()+1 {
		return hist.disturbed()
	}
	givenUpFiles.set(hist.parts, table.CloneMessage(step.GetGivenUp()))
	return nil
}

// SettledThrough returns the number of the last tag before any that is unsettled. The files of the tags up to there can no longer change.
func SettledThrough(b *wire.Backups) (number uint64) {
	for _, h := range b.GetHolds() {
		if !h.Settled && !h.OldLayout {
			break
		}
		number = h.Number
	}
	return number
}

// Tags returns copies of the shard's tags, as others need to know them.
func (ss *shardState) Tags() (tags []*wire.BackupHold) {
	for _, h := range ss.holds.backups.GetHolds() {
		tags = append(tags, ss.history.describeTag(h))
	}
	return tags
}

// describeTag says whether a tag lacks files. While that is not yet known, it shows the tag as unsettled, so that its backup waits.
func (hist *shardHistory) describeTag(h *wire.BackupHold) *wire.BackupHold {
	h, g := WithoutCounters(h), hist.GivenUpFiles()
	if _, lacks := slices.BinarySearch(g.GetLacking(), h.Number); lacks && h.At != nil {
		h.At.LacksFiles = true
	}
	h.Settled = h.Settled && (!StillLacksFiles(g) || h.Number <= g.GetCheckedThrough())
	return h
}

// markLacking applies one shard's word to the register, and follows a change.
func (ap *applier) markLacking(step *wire.BackupStep) {
	lacking := &wire.Backups{Holds: step.Holds}
	for _, h := range ap.holds.backups.Holds {
		if uint64(step.Shard) >= uint64(len(h.Parts)) {
			continue
		}
		if part, lacks := h.Parts[step.Shard], hasTag(lacking, h); part.LacksFiles != lacks {
			part.LacksFiles = lacks
			ap.history.wantLink()
		}
	}
}

// LacksFiles reports whether a complete backup in the register names files that were given up.
func LacksFiles(h *wire.BackupHold) bool {
	return slices.ContainsFunc(h.GetParts(), (*wire.TagLink).GetLacksFiles)
}
