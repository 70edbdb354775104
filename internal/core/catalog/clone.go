package catalog

import (
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file gives a clone its first state, from a backup of its parent.
//
// A clone reads its parent's data files in place, and must never delete one. So it lists them as imported files that
// are borrowed, which are never deleted, and it treats whatever else it imports in the same way. For example, when the
// clone merges two of its parent's files, it writes the output under its own root, and leaves both inputs in the store.

var ancestry = registerRecord[wire.Ancestry]("ancestry", nil)

// Parents returns what the cluster was cloned from, then what that was, and so on. It is empty unless this is a clone.
func (hist *shardHistory) Parents() []*tampv1.Parent { return ancestry.get(hist.parts).GetParents() }

func (hist *shardHistory) isClone() bool { return len(hist.Parents()) > 0 }

// CheckClonesRoot reports why a clone of this state, which is under the parent's root, cannot have a root.
func (rd *Reader) CheckClonesRoot(root string) error {
	for _, parent := range append([]*tampv1.Parent{{Root: rd.Settings().GetRoot()}}, rd.history.Parents()...) {
		if err := rules.CheckRootsApart(root, parent.GetRoot()); err != nil {
			return err
		}
	}
	return nil
}

// Clone returns the first state of a clone's shard, given its backup's. It has the tables, with their rows and
// sequences, and no credentials, exports, jobs or backups. It is fit only to be frozen.
func (off *Offline) Clone(genesis *tampv1.Genesis) (*Catalog, error) {
	next := NewAtLevel(genesis.GetLevel(), off.shard, rules.FirstIncarnation(genesis, off.shard), genesis.GetSettings())
	if err := off.reader.CheckClonesRoot(next.state.Settings().GetRoot()); err != nil {
		return nil, err
	}
	if next.state.entries++; off.pager.HasDisk() {
		next.storage.UseDisk(segment.NewWriter(off.pager.Writer().Store()))
	}
	next.applier.noteRise(0)
	ancestry.set(next.state.parts, &wire.Ancestry{Parents: slices.Insert(slices.Clone(off.history.Parents()), 0, genesis.GetClonedFrom())})
	for t := range off.tables.TablesAfter(0) {
		if t.state.Dropped {
			continue
		}
		if err := next.offline.cloneTable(t); err != nil {
			return nil, fmt.Errorf("table %q: %w", t.state.Spec.GetName(), err)
		}
		next.storage.ShedAtOnce(loadingBytes)
	}
	return next, nil
}

func (off *Offline) cloneTable(old *Table) (err error) {
	off.lastTable++
	t, image := off.applier.addTable(off.tableID(off.lastTable), withDownsamplingPaused(old.state.Spec)), old.Image()
	off.tables.name(t)
	off.tables.indexDownsampling(t)
	off.tables.indexPacks(t)
	off.tables.setJoining(t, table.WithJoiningPaused(old.state.Joining))
	off.applier.raiseSequences(t, slices.Collect(image.Producers))
	changed := old.state.ChangedElsewhere
	image.UnpackedRuns(func(run *tampv1.Run) bool {
		for path, e := range off.ledgerEntriesOf(t, run) {
			off.tables.ledger.set(path, e)
		}
		t.state.ImportedRuns, t.state.Borrowed, changed = t.state.ImportedRuns+1, true, changed || madeByTamp(run)
		if old.state.Deletions.GetLast() > 0 {
			t.state.LastPosition = Position(run.GetPosition()) - 1 // It must stay on its side of each fence.
		}
		off.applier.addRuns(t, rules.PackImported(run), table.ImportedOrigin)
		off.tables.table(t.state.TableID) // A use keeps it awake.
		off.storage.ShedAtOnce(4 * loadingBytes)
		err = rules.CheckOutsideRoot(off.Settings().GetRoot(), run)
		return err == nil
	})
	t.state.RunList.FlushAll()
	// The clone's ledger has only the live files, so a repeated import would bring back those that the parent has dropped.
	// A table with no file left starts afresh.
	changed = changed || off.Level() >= wire.Level6 && t.state.ImportedRuns > 0 && t.state.ImportedRuns < old.state.ImportedRuns
	t.state.ChangedElsewhere = off.Level() >= wire.Level4 && changed
	off.cloneDeletions(t, old)
	t.state.MergingPaused, t.state.Importing, t.state.ImportName = old.state.MergingPaused, old.state.Importing, old.state.ImportName
	off.tables.setRetention(t, old.state.Retention)
	t.state.UnretainedWindowSeconds = old.state.UnretainedWindowSeconds
	return err
}

// cloneDeletions keeps the open ones, paused.
func (off *Offline) cloneDeletions(t, old *Table) {
	if old.state.Deletions.GetLast() == 0 {
		return
	}
	t.state.LastPosition, t.state.DeletedRows = old.state.LastPosition, old.state.DeletedRows
	t.state.Deletions = &wire.Deletions{Last: old.state.Deletions.Last, LastRequest: old.state.Deletions.LastRequest, Paused: len(old.state.Deletions.Open) > 0}
	t.state.Deletions.SweptFrom, t.state.Deletions.SweptDrops = old.state.Deletions.SweptFrom, old.state.Deletions.SweptDrops
	for _, d := range old.state.Deletions.Open {
		t.state.Deletions.Open = append(t.state.Deletions.Open, &wire.SavedDeletion{Shown: d.Shown, Filter: d.Filter, Left: d.Left, Sweeps: d.Sweeps, Ordered: d.Ordered})
	}
	off.tables.indexDeletions(t)
}
