package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Once a deletion is done, its rows are only in files that have left the table: garbage, and those that backups keep.

// Deletions describes a table's, at a time in Unix ms. With 0, the times of their erasure count from now.
func (c *Catalog) Deletions(t *Table, nowMs int64) (all []*tampv1.Deletion) {
	// Below level 4 a deletion notes nothing of its table's types.
	isOrdered := len(t.deletions.GetEnded()) > 0 && hasOrderedCategories(t.spec)
	for _, d := range t.allDeletions() {
		shown := t.show(d)
		if shown.State == tampv1.DeletionState_DELETION_STATE_DONE {
			if shown.KeptBy, shown.ErasedUnixMs = c.keeperUntil(t, d, nowMs); d.Ordered || isOrdered {
				shown.KeptBy, shown.ErasedUnixMs = keptAsCategories(shown.KeptBy), 0
			} else if shown.KeptBy == "" {
				shown.State = tampv1.DeletionState_DELETION_STATE_ERASED
			}
		}
		all = append(all, shown)
	}
	// A backup gives the rows of whichever table had the name then.
	for _, id := range c.droppedIDs[t.spec.GetName()] {
		if len(all) > 0 && follows(c.lineOf(t), id) {
			AlsoKeptBy(all, c.Remains(id, nowMs))
		}
	}
	return all
}

// keeperUntil is keeperOf with a time in Unix ms, or 0.
func (c *Catalog) keeperUntil(t *Table, d *wire.SavedDeletion, nowMs int64) (keeper string, untilMs int64) {
	keeper, forMs := c.keeperOf(t, d, nowMs)
	isListed := func(list *wire.LostIngests) bool { return list.Spec.GetName() == t.spec.GetName() }
	uploads := earlier.get(c)
	switch {
	case slices.ContainsFunc(salvage.get(c).GetLists(), isListed):
		return `uploads that a recovery has left out: see "tamp salvage"`, 0
	case uploads.GetMoved():
		return `old files that a copy of the bucket may have kept: see "tamp salvage --remove-uploads"`, 0
	case uploads.GetUploads().GetObjects() > 0 || keeper == "" && c.hasUncountedUploads():
		return `uploads that may be those of lost commits: see "tamp salvage --remove-uploads"`, 0
	case forMs <= 0:
		return keeper, 0
	}
	if loadMs := c.loadsKeepMs(t, d, nowMs); loadMs > forMs {
		return "an Iceberg engine's load", nowMs + loadMs
	}
	return keeper, nowMs + forMs
}

// loadsKeepMs returns for how long the editions in force keep a deletion's garbage. Each has the time that was set at its grant.
func (c *Catalog) loadsKeepMs(t *Table, d *wire.SavedDeletion, nowMs int64) (forMs int64) {
	removedMs := c.timeMs
	if oldest, ok := t.garbage.Oldest(); ok && d.LastHold+d.LastMark == 0 && d.Shown.DoneUnixMs != 0 {
		removedMs = max(oldest.RemovedMs, c.timeMs-(nowMs-d.Shown.DoneUnixMs))
	}
	holds := editions.get(c).GetHolds()
	for _, h := range holds[firstHoldOf(holds, t.table):firstHoldOf(holds, t.table+1)] {
		if h.SinceMs <= removedMs {
			forMs = max(forMs, h.UntilMs-c.EditionClock())
		}
	}
	return forMs
}

// keeperOf says what may keep a deletion's rows in the store for longest, or "", and for about how long. That is 0 if it takes an operator.
func (c *Catalog) keeperOf(t *Table, d *wire.SavedDeletion, nowMs int64) (keeper string, forMs int64) {
	// A published table's editions keep files for up to twice their time.
	settings, delayMs := c.Settings(), int64(c.deleteDelayMs()+2*t.spec.GetIceberg().GetKeepMs())
	n, _ := findHold(c.backups.Holds, d.LastHold+1)
	older, newer := c.backups.Holds[:n], c.backups.Holds[n:]
	isKept := d.LastHold != 0 && (t.kept.files > 0 || d.LastMark != 0)
	inBackup, isGarbage := isKept && len(older) > 0, isKept || d.LastMark != 0 || t.garbage.Collected() < d.LastGarbage
	switch {
	case t.borrowed:
		return "imported files, which are another cluster's to delete", 0
	case t.deletingPaused && isGarbage:
		return `the table's pause of deleting: see "tamp resume --deleting"`, 0
	case t.garbage.Holds():
		return `replaced files that are held: see "tamp status"`, 0
	case t.unneeded.Totals().Files > 0:
		return `imported files, until they are released: see "tamp unneeded"`, 0
	case inBackup:
		toCome := int64(settings.GetBackupsKept()) - int64(len(slices.DeleteFunc(slices.Clone(newer), func(h *wire.BackupHold) bool {
			return h.Epoch || h.State != wire.BackupState_BACKUP_STATE_COMPLETE
		})))
		if toCome <= 0 {
			return `a backup that is past the count, and may be exported or cloned: see "tamp backup list"`, 0
		}
		return "backups", toCome*int64(settings.GetBackupEveryMs()) + delayMs
	case isGarbage && t.garbageBlocked():
		return "a reader's pin", max(delayMs, int64(settings.GetMaxPinMs()))
	case isGarbage && d.Shown.DoneUnixMs+delayMs > nowMs:
		return "the delete delay", min(delayMs, d.Shown.DoneUnixMs+delayMs-nowMs)
	case isGarbage:
		return "the delete delay", delayMs
	}
	return "", 0
}

// noteKeepers follows the end of a deletion.
func (c *Catalog) noteKeepers(t *Table, d *wire.SavedDeletion) {
	if d.LastGarbage = t.garbage.Last(); t.Tidying() {
		d.LastMark = uint64(t.runs.Marks[len(t.runs.Marks)-1].Through)
	}
	if t.kept.files > 0 || t.Tidying() {
		d.LastHold = c.backups.GetLast()
	}
}

// reviveKeepers follows a rewind, given the deletions that had ended in the state that it left, and whether it has moved garbage.
// If one had not ended there, an earlier rewind had brought its rows back, so they have only now left the table.
func (c *Catalog) reviveKeepers(t *Table, hadEnded []*wire.SavedDeletion, moved bool) {
	if len(t.deletions.GetEnded()) == 0 {
		return
	}
	ended := c.changeDeletions(t).Ended
	for i := range ended {
		d := copyOfDeletion(ended[i])
		ended[i] = d
		if j := indexOfRequest(hadEnded, d.Shown.Request); j >= 0 && hadEnded[j].Shown.State == d.Shown.State && !moved {
			d.LastGarbage, d.LastMark, d.LastHold = hadEnded[j].LastGarbage, 0, hadEnded[j].LastHold
		} else {
			c.noteKeepers(t, d)
		}
	}
}

// followKeepers follows the making of garbage from files that left the table earlier: dropped runs, or all those that ended backups had kept.
func (c *Catalog) followKeepers(t *Table, released bool) {
	waits := func(d *wire.SavedDeletion) bool { return d.LastMark != 0 || released && d.LastHold != 0 }
	if !slices.ContainsFunc(t.deletions.GetEnded(), waits) {
		return
	}
	ended := c.changeDeletions(t).Ended
	for i, d := range ended {
		if !waits(d) {
			continue
		}
		d = copyOfDeletion(d)
		if ended[i], d.LastGarbage = d, t.garbage.Last(); !t.Tidying() || uint64(t.runs.Marks[0].Through) > d.LastMark {
			d.LastMark = 0
		}
		if older, _ := findHold(c.backups.Holds, d.LastHold+1); released && older == 0 {
			d.LastHold = 0
		}
	}
}
