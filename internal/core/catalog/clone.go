package catalog

import (
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A clone has its parent's files as imported ones that are borrowed, and borrows whatever else it imports.
// So it deletes only what it has named under its own root.

var ancestry = registerRecord[wire.Ancestry]("ancestry", nil)

// Parents returns what the cluster was cloned from, then what that was, and so on. It is empty unless this is a clone.
func (c *Catalog) Parents() []*tampv1.Parent { return ancestry.get(c).GetParents() }

func (c *Catalog) isClone() bool { return len(c.Parents()) > 0 }

// CheckClonesRoot reports why a clone of this state, which is under the parent's root, cannot have a root.
func (c *Catalog) CheckClonesRoot(root string) error {
	for _, parent := range append([]*tampv1.Parent{{Root: c.Settings().GetRoot()}}, c.Parents()...) {
		if err := rules.CheckRootsApart(root, parent.GetRoot()); err != nil {
			return err
		}
	}
	return nil
}

// Clone returns the first state of a clone's shard, given its backup's. It has the tables, with their rows and
// sequences, and no credentials, exports, jobs or backups. It is fit only to be frozen.
func (c *Catalog) Clone(genesis *tampv1.Genesis) (*Catalog, error) {
	next := NewAtLevel(genesis.GetLevel(), c.shard, rules.FirstIncarnation(genesis, c.shard), genesis.GetSettings())
	if err := c.CheckClonesRoot(next.Settings().GetRoot()); err != nil {
		return nil, err
	}
	if next.entries++; c.pager.HasDisk() {
		next.UseDisk(segment.NewWriter(c.pager.Writer().Store()))
	}
	ancestry.set(next, &wire.Ancestry{Parents: slices.Insert(slices.Clone(c.Parents()), 0, genesis.GetClonedFrom())})
	for t := range c.TablesAfter(0) {
		if t.dropped {
			continue
		}
		if err := next.cloneTable(t); err != nil {
			return nil, fmt.Errorf("table %q: %w", t.spec.GetName(), err)
		}
		next.ShedAtOnce(loadingBytes)
	}
	return next, nil
}

func (c *Catalog) cloneTable(old *Table) (err error) {
	c.lastTable++
	t, image := c.addTable(c.tableID(c.lastTable), withDownsamplingPaused(old.spec)), old.Image()
	c.name(t)
	c.indexDownsampling(t)
	c.setJoining(t, withJoiningPaused(old.joining))
	c.raiseSequences(t, slices.Collect(image.Producers))
	changed := old.changedElsewhere
	image.List(&tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
		e := c.entryOf(t, run)
		for _, f := range run.GetFiles() {
			c.ledger.set(f.GetPath(), e)
		}
		t.importedRuns, t.borrowed, changed = t.importedRuns+1, true, changed || madeByTamp(run)
		if old.deletions.GetLast() > 0 {
			t.lastPosition = Position(run.GetPosition()) - 1 // It must stay on its side of each fence.
		}
		c.addRuns(t, rules.PackImported(run), imported)
		c.table(t.table) // A use keeps it awake.
		c.ShedAtOnce(4 * loadingBytes)
		err = rules.CheckOutsideRoot(c.Settings().GetRoot(), run)
		return err == nil
	})
	t.runs.FlushAll()
	t.changedElsewhere = c.Level() >= wire.Level4 && changed
	c.cloneDeletions(t, old)
	t.mergingPaused, t.importing, t.importName = old.mergingPaused, old.importing, old.importName
	c.setRetention(t, old.retention)
	t.unretainedWindowSeconds = old.unretainedWindowSeconds
	return err
}

// cloneDeletions keeps the open ones, paused.
func (c *Catalog) cloneDeletions(t, old *Table) {
	if old.deletions.GetLast() == 0 {
		return
	}
	t.lastPosition, t.deletedRows = old.lastPosition, old.deletedRows
	t.deletions = &wire.Deletions{Last: old.deletions.Last, LastRequest: old.deletions.LastRequest, Paused: len(old.deletions.Open) > 0}
	t.deletions.SweptFrom, t.deletions.SweptDrops = old.deletions.SweptFrom, old.deletions.SweptDrops
	for _, d := range old.deletions.Open {
		t.deletions.Open = append(t.deletions.Open, &wire.SavedDeletion{Shown: d.Shown, Filter: d.Filter, Left: d.Left, Sweeps: d.Sweeps, Ordered: d.Ordered})
	}
	c.indexDeletions(t)
}
