package catalog

import (
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file has what the leader's chore of erasure reads. It changes nothing.

// TablesWithEndedDeletions yields those with higher ids, by rising id. They are only for reading, at once.
func (rd *Reader) TablesWithEndedDeletions(after TableID) func(yield func(*Table) bool) {
	return rd.ahead.tablesOf(&rd.tables.hadDeletions, after)
}

// ErasureWork is what the leader can do now for a table's deletions that are done.
type ErasureWork struct {
	Table TableID
	// Source is the table that this one was restored from, or 0.
	Source TableID
	// Waits is set if any deletion is not yet erased.
	Waits bool
	// ToPurge has the requests of the deletions whose files have gone.
	ToPurge []uint64
	// ToSearch has the deletions that only a search of the store can call erased.
	ToSearch []*wire.SavedDeletion
	// Erased has those that the last search has cleared.
	Erased []*wire.SavedDeletion
	// BesideSources has those that must be purged again if a table that this one was restored from is dropped.
	BesideSources []*wire.SavedDeletion
	// Replays is as in wire.Deletions.
	Replays uint64
	// EditionClock is as in Reader. No edition of the table has had a number above LastEdition.
	EditionClock, LastEdition int64
}

// ErasureWork looks at one table.
func (rd *Reader) ErasureWork(t *Table) ErasureWork {
	work := ErasureWork{Table: t.state.TableID, Source: rd.tables.sourceOf(t.state.TableID), Replays: t.state.Deletions.GetReplays()}
	work.EditionClock, work.LastEdition = rd.holds.EditionClock(), rd.holds.lastEditionOf(t)
	for _, d := range t.state.Deletions.GetEnded() {
		if d.Shown.State != tampv1.DeletionState_DELETION_STATE_DONE {
			continue
		}
		if len(d.Erasure.GetLivingSources()) > 0 {
			work.BesideSources = append(work.BesideSources, d)
		}
		if rd.history.isSearchedClean(d) {
			work.Erased = append(work.Erased, d)
			continue
		}
		work.Waits = true
		switch {
		case rd.heldByFiles(t, d, 0).holds() || hadOrderedCategories(t, d) || rd.heldByEarlierRequest(t, d, 0).holds():
		case d.Erasure == nil:
			work.ToPurge = append(work.ToPurge, d.Shown.Request)
		case !rd.heldByChain(t, d, 0).holds() && !rd.heldByPacks(t, d, 0).holds() && !rd.heldByLoads(t, d, 0).holds():
			work.ToSearch = append(work.ToSearch, d)
		}
	}
	if len(work.ToPurge) > 0 && slices.ContainsFunc(rd.remainsOfNamesakes(t, 0), func(r *tampv1.TableCopy) bool { return r.KeptBy != "" }) {
		work.ToPurge = nil
	}
	return work
}

func (hist *shardHistory) isSearchedClean(d *wire.SavedDeletion) bool {
	return d.Erasure.GetSearchedIn() == hist.StoreMark() && d.Erasure.GetFound() == ""
}

// noteImportedFolder keeps the folder that has all of a table's imported paths, or their originals. A search of the store looks there.
func (ap *applier) noteImportedFolder(t *Table, runs []*tampv1.Run) {
	if ap.Level() < wire.Level5 {
		return
	}
	copies, isFirst := rules.ImportCopies(ap.Settings().GetRoot(), t.state.TableID), t.state.ImportedRuns == 0
	for _, run := range runs {
		for _, f := range run.GetFiles() {
			path := strings.TrimPrefix(rules.WithoutTry(copies, f.GetPath()), copies)
			if ap.Level() >= wire.Level6 {
				path, t.state.ImportedUnder = rules.HideFolder(rules.CommonFolder(path, path)), rules.HideFolder(t.state.ImportedUnder)
			}
			if isFirst {
				t.state.ImportedUnder, isFirst = path, false
			}
			t.state.ImportedUnder = rules.CommonFolder(t.state.ImportedUnder, path)
		}
	}
	t.state.ImportedUnder = strings.Clone(t.state.ImportedUnder)
}
