package catalog

import (
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file is the one place that decides whether a deletion which is done is also erased. It is erased only if no holder
// in the list below holds its rows. The last of them is a search of the store, so nothing is called erased unchecked.

// A holder is something that may still have a deletion's rows in the store. The zero holder is none.
type holder struct {
	// what can follow the words "kept by".
	what string
	// untilMs is about when it lets go, in Unix ms. It is 0 if that takes an operator, or is not known.
	untilMs int64
}

func (h holder) holds() bool { return h.what != "" }

// holdersOfRows are asked in order, and a deletion names the first that holds. Those that waiting does not end come first.
var holdersOfRows = []func(ss *shardState, t *Table, d *wire.SavedDeletion, nowMs int64) holder{
	(*shardState).heldByCategories,
	(*shardState).heldByBucket,
	(*shardState).heldByFiles,
	(*shardState).heldByPacks,
	(*shardState).heldByLoads,
	(*shardState).heldByEarlierRequest,
	(*shardState).heldByChain,
	(*shardState).heldInStore,
}

// Deletions describes a table's, at a time in Unix ms. With 0, the times of their erasure count from now.
func (rd *Reader) Deletions(t *Table, nowMs int64) (all []*tampv1.Deletion) {
	for _, d := range t.state.AllDeletions() {
		shown := t.state.ShowDeletion(d)
		if shown.State == tampv1.DeletionState_DELETION_STATE_DONE {
			shown.LivingSources = d.Erasure.GetLivingSources()
			if h := rd.holderOf(t, d, nowMs); h.holds() {
				shown.KeptBy, shown.ErasedUnixMs = h.what, h.untilMs
			} else {
				shown.State = tampv1.DeletionState_DELETION_STATE_ERASED
			}
		}
		all = append(all, shown)
	}
	if len(all) > 0 {
		for _, remains := range rd.remainsOfNamesakes(t, nowMs) {
			AlsoKeptBy(all, remains)
		}
	}
	return all
}

func (rd *Reader) holderOf(t *Table, d *wire.SavedDeletion, nowMs int64) holder {
	// The holders go by the table as it is now. What it has gained since a clean search, such as other garbage, never had the rows.
	if rd.history.isSearchedClean(d) {
		return holder{}
	}
	for _, ask := range holdersOfRows {
		if h := ask(rd.shardState, t, d, nowMs); h.holds() {
			return h
		}
	}
	return holder{}
}

func (rd *Reader) remainsOfNamesakes(t *Table, nowMs int64) (all []*tampv1.TableCopy) {
	for _, id := range rd.tables.namesakesOf(t) {
		all = append(all, rd.Remains(id, nowMs))
	}
	return all
}

// hadOrderedCategories also looks at the table as it is, since below level 4 a deletion notes nothing of its types.
func hadOrderedCategories(t *Table, d *wire.SavedDeletion) bool {
	return d.Ordered || table.HasOrderedCategories(t.state.Spec)
}

func (ss *shardState) heldByCategories(t *Table, d *wire.SavedDeletion, nowMs int64) holder {
	if !hadOrderedCategories(t, d) {
		return holder{}
	}
	return holder{what: keptAsCategories(ss.heldByFiles(t, d, nowMs).what)}
}

func (ss *shardState) heldByBucket(*Table, *wire.SavedDeletion, int64) holder {
	return holder{what: ss.history.Purges().GetBucketKeeps()}
}

// heldByFiles covers the data files that the catalog knows of: garbage, those that backups keep, imported ones, and lost uploads.
func (ss *shardState) heldByFiles(t *Table, d *wire.SavedDeletion, nowMs int64) holder {
	what, untilMs := ss.keeperUntil(t, d, nowMs)
	return holder{what, untilMs}
}

// heldByLoads covers the files that engines write themselves, which stay until their edition ends even if they never commit.
func (ss *shardState) heldByLoads(_ *Table, d *wire.SavedDeletion, nowMs int64) holder {
	if forMs := d.GetLastEdition() - ss.holds.EditionClock(); forMs > 0 && d.GetLastEdition() != 0 {
		return holder{"an Iceberg engine's load", nowMs + forMs}
	}
	return holder{}
}

// heldByEarlierRequest puts off a purge, which cannot forget the condition of a deletion that is still open.
func (ss *shardState) heldByEarlierRequest(t *Table, d *wire.SavedDeletion, _ int64) holder {
	for _, open := range t.state.Deletions.GetOpen() {
		if open.Shown.Number < d.Shown.Number && ss.HasStore() {
			return holder{what: fmt.Sprintf("the request of deletion %d, which may name them too, until that is done or cancelled", open.Shown.Number)}
		}
	}
	return holder{}
}

// heldByChain covers the links and checkpoints that have the request, and the keys and bounds of the replaced files.
func (ss *shardState) heldByChain(_ *Table, d *wire.SavedDeletion, nowMs int64) holder {
	const history = "the catalog's history, which has the request and the old files' first and last keys"
	if !ss.HasStore() {
		return holder{}
	}
	if ss.Level() < wire.Level5 {
		return holder{what: history + `, until "tamp upgrade finish"`}
	}
	cleanFrom := ""
	if d.Erasure != nil {
		cleanFrom = CleanFrom(ss.history.Purges(), d.Erasure.Purges[0].Number)
	}
	isEarlier := func(h *wire.BackupHold) bool {
		return cleanFrom == "" || h.At.GetLink() != "" && h.At.GetLink() < cleanFrom
	}
	switch {
	case slices.ContainsFunc(ss.holds.backups.Holds, isEarlier):
		return holder{what: history + `, until the backups that need it have expired: see "tamp backup list"`}
	case cleanFrom == "" || ss.history.chain.GetFloor() < cleanFrom:
		return holder{history, nowMs + int64(ss.holds.deleteDelayMs())}
	}
	return holder{}
}

// heldInStore gives the result of the last search of the store, if the store is still as it was then.
func (ss *shardState) heldInStore(_ *Table, d *wire.SavedDeletion, _ int64) holder {
	switch {
	case !ss.HasStore():
		return holder{}
	case d.Erasure.GetSearchedIn() != ss.history.StoreMark():
		return holder{what: "perhaps objects that the catalog does not list, until the store has been searched"}
	}
	return holder{what: d.Erasure.GetFound()}
}

// keeperUntil is keeperOf with a time in Unix ms, or 0.
func (ss *shardState) keeperUntil(t *Table, d *wire.SavedDeletion, nowMs int64) (keeper string, untilMs int64) {
	keeper, forMs := ss.holds.keeperOf(t, d, nowMs)
	isListed := func(list *wire.LostIngests) bool { return list.Spec.GetName() == t.state.Spec.GetName() }
	uploads := earlier.get(ss.parts)
	switch {
	case slices.ContainsFunc(salvage.get(ss.parts).GetLists(), isListed):
		return `uploads that a recovery has left out: see "tamp salvage"`, 0
	case uploads.GetMoved():
		return `old files that a copy of the bucket may have kept: see "tamp salvage --remove-uploads"`, 0
	case uploads.GetUploads().GetObjects() > 0 || keeper == "" && ss.history.hasUncountedUploads():
		return `uploads that may be those of lost commits: see "tamp salvage --remove-uploads"`, 0
	case forMs <= 0:
		return keeper, 0
	}
	if loadMs := ss.holds.loadsKeepMs(t, d, nowMs); loadMs > forMs {
		return "an Iceberg engine's load", nowMs + loadMs
	}
	return keeper, nowMs + forMs
}

// loadsKeepMs returns for how long the editions in force keep a deletion's garbage. Each has the time that was set at its grant.
func (hs *holdSet) loadsKeepMs(t *Table, d *wire.SavedDeletion, nowMs int64) (forMs int64) {
	removedMs := hs.timeMs
	if oldest, ok := t.state.Garbage.Oldest(); ok && d.LastHold+d.LastMark == 0 && d.Shown.DoneUnixMs != 0 {
		removedMs = max(oldest.RemovedMs, hs.timeMs-(nowMs-d.Shown.DoneUnixMs))
	}
	holds := editions.get(hs.parts).GetHolds()
	for _, h := range holds[firstHoldOf(holds, t.state.TableID):firstHoldOf(holds, t.state.TableID+1)] {
		if h.SinceMs <= removedMs {
			forMs = max(forMs, h.UntilMs-hs.EditionClock())
		}
	}
	return forMs
}

// keeperOf says what may keep a deletion's rows in the store for longest, or "", and for about how long. That is 0 if it takes an operator.
func (hs *holdSet) keeperOf(t *Table, d *wire.SavedDeletion, nowMs int64) (keeper string, forMs int64) {
	// A published table's editions keep files for up to twice their time.
	settings, delayMs := hs.Settings(), int64(hs.deleteDelayMs()+2*t.state.Spec.GetIceberg().GetKeepMs())
	n, _ := table.FindHold(hs.backups.Holds, d.LastHold+1)
	older, newer := hs.backups.Holds[:n], hs.backups.Holds[n:]
	isKept := d.LastHold != 0 && (t.state.Kept.Files > 0 || d.LastMark != 0)
	inBackup, isGarbage := isKept && len(older) > 0, isKept || d.LastMark != 0 || t.state.Garbage.Collected() < d.LastGarbage
	switch {
	case t.state.Borrowed:
		return "imported files, which are another cluster's to delete", 0
	case t.state.DeletingPaused && isGarbage:
		return `the table's pause of deleting: see "tamp resume --deleting"`, 0
	case t.state.Garbage.Holds():
		return `replaced files that are held: see "tamp status"`, 0
	case t.state.UnneededLog.Totals().Files > 0:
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
func (hs *holdSet) noteKeepers(t *Table, d *wire.SavedDeletion) {
	if d.PacksThrough = hs.packsThroughNow(t); hs.Level() >= wire.Level6 {
		d.LastEdition = new(hs.lastEditionOf(t))
	}
	if d.LastGarbage = t.state.Garbage.Last(); t.Tidying() {
		d.LastMark = uint64(t.state.RunList.Marks[len(t.state.RunList.Marks)-1].Through)
	}
	if t.state.Kept.Files > 0 || t.Tidying() {
		d.LastHold = hs.backups.GetLast()
	}
}

// reviveKeepers follows a rewind, given the deletions that had ended in the state that it left, and whether it has moved garbage.
// If one had not ended there, an earlier rewind had brought its rows back, so they have only now left the table.
func (off *Offline) reviveKeepers(t *Table, hadEnded []*wire.SavedDeletion, moved bool) {
	if len(t.state.Deletions.GetEnded()) == 0 {
		return
	}
	ended := off.applier.changeDeletions(t).Ended
	for i := range ended {
		d := copyOfDeletion(ended[i])
		ended[i] = d
		if j := table.IndexOfRequest(hadEnded, d.Shown.Request); j >= 0 && hadEnded[j].Shown.State == d.Shown.State && !moved {
			d.LastGarbage, d.LastMark, d.LastHold = hadEnded[j].LastGarbage, 0, hadEnded[j].LastHold
			d.PacksThrough, d.LastEdition = hadEnded[j].PacksThrough, hadEnded[j].LastEdition
		} else {
			off.holds.noteKeepers(t, d)
			d.Erasure = nil
		}
	}
}

// followKeepers follows the making of garbage from files that left the table earlier: dropped runs, or all those that ended backups had kept.
func (ap *applier) followKeepers(t *Table, released bool) {
	waits := func(d *wire.SavedDeletion) bool { return d.LastMark != 0 || released && d.LastHold != 0 }
	if !slices.ContainsFunc(t.state.Deletions.GetEnded(), waits) {
		return
	}
	ended := ap.changeDeletions(t).Ended
	for i, d := range ended {
		if !waits(d) {
			continue
		}
		d = copyOfDeletion(d)
		if ended[i], d.LastGarbage = d, t.state.Garbage.Last(); !t.Tidying() || uint64(t.state.RunList.Marks[0].Through) > d.LastMark {
			d.LastMark = 0
		}
		if older, _ := table.FindHold(ap.holds.backups.Holds, d.LastHold+1); released && older == 0 {
			d.LastHold = 0
		}
	}
}
