package catalog

import (
	"cmp"
	"slices"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// A tag keeps one state of the shard restorable. Its hold keeps the state's files from becoming garbage, as kept.go
// says, and names the link that has the state, which trimming then leaves. Nothing is promised of a tag until that link is settled.
//
// A backup's tag takes the state at the next cut. A link that is named may never be written, so until its link is in the
// store, the tag takes the state again at each cut. An epoch's tag cannot wait, since the new epoch may be a rehearsal that
// drops a table at once. So it holds files from the epoch's start, and its link's state leads back there, as undo.go says.
//
// A hold that is taken again keeps all that it kept before, so a later hold still names every live file that an earlier one does.

// Backups returns the shard's tags. They never change.
func (hs *holdSet) Backups() *wire.Backups { return hs.backups.Backups }

// HasFiles reports whether any table has a live file.
func (sh *shared) HasFiles() bool { return sh.gauges.files > 0 }

// KeepsFiles reports whether any table keeps a file that only backups name.
func (rd *Reader) KeepsFiles() bool { return rd.gauges.kept > 0 }

// addHold follows a change.
func (hs *holdSet) addHold(h *wire.BackupHold) {
	b := hs.backups.Backups
	b.Last = max(b.Last+1, h.Id)
	h.Number, b.Holds, b.WaitingFrom = b.Last, append(b.Holds, h), cmp.Or(b.WaitingFrom, b.Last)
}

// takeHolds follows a change. It makes the holds from a number on, and all that wait, keep the live files.
func (ap *applier) takeHolds(from uint64) {
	b, open := ap.holds.backups.Backups, ap.openTokens()
	first, _ := table.FindHold(b.Holds, min(from, cmp.Or(b.WaitingFrom, from)))
	for _, h := range b.Holds[first:] {
		h.LastCounter, h.Open, h.Unspent = ap.lastCounter, open.Leases, open.Unspent
	}
	b.WaitingFrom = 0
}

// endHolds follows a change.
func (ap *applier) endHolds(ends func(*wire.BackupHold) bool) {
	b, before := ap.holds.backups.Backups, len(ap.holds.backups.Holds)
	b.Holds = slices.DeleteFunc(b.Holds, func(h *wire.BackupHold) bool {
		ended := ends(h)
		if ended {
			b.HighestEnded = max(b.HighestEnded, h.Number)
			ap.history.forgetSilences(h.Number)
		}
		return ended
	})
	undoing.of(ap.parts).forget(b.Holds)
	if len(b.Holds) < before && ap.gauges.kept > 0 {
		b.ReleaseFrom, b.ReleaseLeft, ap.holds.backups.PassMovedIn = uint64(ap.tableID(1)), 0, ap.entries
	}
}

// tagBackup follows a change, and gives the shard its tag of a backup. For an epoch's, that is the one that it took then, if it did.
func (ap *applier) tagBackup(of *wire.BackupHold) *wire.BackupHold {
	h := UnregisteredTag(ap.holds.backups.Backups)
	if h == nil || !of.Epoch {
		h = &wire.BackupHold{Id: of.Id}
		ap.holds.addHold(h)
	}
	h.Cluster, h.Id, h.Request, h.Epoch = of.Cluster, of.Id, of.Request, of.Epoch
	if !h.Settled {
		ap.history.wantLink()
	}
	return h
}

// UnregisteredTag returns the oldest tag of an epoch that is not yet part of a backup, or nil.
func UnregisteredTag(b *wire.Backups) *wire.BackupHold {
	if i := slices.IndexFunc(b.GetHolds(), func(h *wire.BackupHold) bool { return h.Id == 0 }); i >= 0 {
		return b.Holds[i]
	}
	return nil
}

func (ap *applier) tagsAtEpoch() {
	switch {
	case ap.holds.backups.HeadTagged:
		ap.holds.backups.Change().HeadTagged = false
	case ap.HasStore() && ap.HasFiles():
		ap.tagEpoch()
	}
}

// tagEpoch takes a tag of the present state, which no link has.
func (ap *applier) tagEpoch() {
	b := ap.holds.backups.Change()
	ap.holds.addHold(&wire.BackupHold{Epoch: true, At: &wire.TagLink{Number: b.Last + 1}})
	ap.takeHolds(b.Last)
	undoing.of(ap.parts).begin(b.Last, ap.tableID(ap.lastTable))
}

// TagHead is for a takeover that has loaded the head of a chain. It makes this state the shard's part of its next so many
// backups of epochs. The head is "" if the store in which the shard goes on lacks it.
//
// Any other backup that is running fails, since a shard that took its part now could lack what that was asked to include.
func (off *Offline) TagHead(head string, parts int) {
	off.applier.tagsAtSettle(head)
	b := off.holds.backups.Change()
	b.HeadTagged = true
	for _, h := range BackupsIn(b, wire.BackupState_BACKUP_STATE_RUNNING) {
		if off.shard == BackupShard && !h.Epoch {
			off.applier.failBackup(h, "a restore or a takeover interrupted it")
		}
	}
	for range parts {
		if head == "" {
			off.applier.tagEpoch()
			continue
		}
		off.holds.addHold(&wire.BackupHold{Epoch: true, At: &wire.TagLink{Link: head}, Settled: true})
		off.applier.takeHolds(b.Last)
	}
}

// EpochParts counts the coming backups of epochs of which a shard has its part already. It is -1 if it lacks that of the one that is running.
func EpochParts(shard, register *wire.Backups) (parts int) {
	for _, h := range shard.GetHolds() {
		if h.Id == 0 {
			parts++
		}
	}
	for _, h := range BackupsIn(register, wire.BackupState_BACKUP_STATE_RUNNING) {
		if h.Epoch && !hasTag(shard, h) {
			parts--
		}
	}
	return parts
}

func hasTag(shard *wire.Backups, of *wire.BackupHold) bool {
	return slices.ContainsFunc(shard.GetHolds(), func(own *wire.BackupHold) bool { return own.Id == of.Id && own.Request == of.Request })
}

// tagsAtCut ends the entry that names a link.
func (ap *applier) tagsAtCut(cut *wire.Cut) {
	head := max(cut.GetHead(), cut.GetParent())
	unwritten := func(h *wire.BackupHold) bool {
		return !h.Settled && !h.OldLayout && (h.At.GetLink() == "" || h.At.GetLink() > head)
	}
	first := slices.IndexFunc(ap.holds.backups.Holds, unwritten)
	if first < 0 {
		return
	}
	b := ap.holds.backups.Change()
	ap.takeHolds(b.Holds[first].Number)
	for _, h := range b.Holds[first:] {
		switch at := h.At; {
		case !unwritten(h):
		case ap.history.chain.GetStage() == chainstate.Sealed:
			// This link is for a store that the shard is leaving. No table changes until its first in the next.
			h.At = &wire.TagLink{Number: at.GetNumber()}
		default:
			h.At = &wire.TagLink{Link: cut.GetName(), Number: at.GetNumber()}
		}
	}
}

// tagsAtSettle waits out a move, whose last look may be past. The new store's head then says whether it has the link.
func (ap *applier) tagsAtSettle(link string) {
	if ap.Fenced() || ap.history.chain.GetStage() == chainstate.Sealed {
		return
	}
	settles := func(h *wire.BackupHold) bool { return !h.Settled && h.At.GetLink() != "" && h.At.GetLink() <= link }
	if slices.ContainsFunc(ap.holds.backups.Holds, settles) {
		for _, h := range ap.holds.backups.Change().Holds {
			h.Settled = h.Settled || settles(h)
		}
		undoing.of(ap.parts).forget(ap.holds.backups.Holds)
	}
}
