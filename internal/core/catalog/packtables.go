package catalog

import (
	"fmt"

	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file has how a table begins and ends its packs. An operator turns them on, and later asks for their end. The table then takes
// no more packed files, and a rewrite copies out the live ones. Only when none is left does the table again serve programs that
// cannot read ranges. Its old rows may stay in shared packs for longer, so it remembers the shard's last token at that time.

// packTables indexes the tables that have to do with packs. It is derived.
type packTables struct {
	listing btree.Set[TableID] // Those that may list packed files.
	// Those in which deleting is paused, and their PacksThrough, unless that is 0.
	paused btree.Map[TableID, uint64]
}

func init() {
	rewriteKinds[wire.RewriteKind_REWRITE_KIND_UNPACK] = &rewriteKind{
		capability: table.PacksCapability,
		admits:     func(t *Table, _ Cell) bool { return table.MayListPacked(t.state.Spec) },
		inPlace:    func(*Table) bool { return true },
		terms:      func(*Merge) uint64 { return 0 },
		wanted: func(*Merge) func(Position, *File) bool {
			return func(_ Position, f *File) bool { return table.IsPacked(f) }
		},
		describe: func(*Job) *tampv1.Rewrite { return nil },
		stamp:    func(*Job, []File) {},
	}
}

// PackingAfter yields the tables with higher ids that may list packed files, by rising id.
func (rd *Reader) PackingAfter(id TableID) func(yield func(*Table) bool) {
	return rd.ahead.tablesOf(&rd.tables.packTables.listing, id)
}

// MayCopyOut is MayStart for a copy out of a pack. A merge that waits for a worker goes first, since it takes many
// files out of their packs in one job. A copy would hold its run against that merge.
func (rd *Reader) MayCopyOut(t *Table, s *wire.RewriteStart) bool {
	return t.MayStart(s) && !rd.observer.MayMerge(t, Cell{Partition: s.GetPartition(), Window: s.GetWindow()})
}

// HasPackedInput reports whether any of the job's files is in a pack.
func (j *Job) HasPackedInput() bool {
	for run := range runstore.Each(j.inputs) {
		for f := range run.EachFile() {
			if table.IsPacked(f) {
				return true
			}
		}
	}
	return false
}

// VersionAndRevision costs less than Info.
func (t *Table) VersionAndRevision() (version, revision uint64) {
	return uint64(t.state.Version), t.state.Revision
}

func packIndexesOf(t *Table) (lists bool, pausedThrough uint64) {
	return table.MayListPacked(t.state.Spec) && !t.state.Dropped, t.state.PacksThrough() * table.FlagBits(t.state.DeletingPaused)
}

// indexPacks follows each change to a table's packs, to its pause of deleting, or to its being dropped.
func (ts *tableSet) indexPacks(t *Table) {
	ts.packTables.remove(t.state.TableID)
	lists, pausedThrough := packIndexesOf(t)
	if lists {
		ts.packTables.listing.Insert(t.state.TableID)
	}
	if pausedThrough != 0 {
		ts.packTables.paused.Set(t.state.TableID, pausedThrough)
	}
}

func (p *packTables) remove(id TableID) {
	p.listing.Delete(id)
	p.paused.Delete(id)
}

func (ts *tableSet) checkPackTables() error {
	for t := range ts.TablesAfter(0) {
		lists, pausedThrough := packIndexesOf(t)
		if indexed, _ := ts.packTables.paused.Get(t.state.TableID); indexed != pausedThrough || lists != ts.packTables.listing.Contains(t.state.TableID) {
			return fmt.Errorf("table %d is wrongly indexed", t.state.TableID)
		}
	}
	return nil
}

// notePacks follows a change to a table, given its PacksThrough from before.
func (ap *applier) notePacks(t *Table, before uint64) {
	t.state.PacksEndedAt = max(t.state.PacksEndedAt, min(before, ap.lastCounter))
	ap.tables.indexPacks(t)
}

// endPacks takes the leader's word that a table listed no packed file at a revision. While packs are ending, only a rewind can
// give the table another, and that raises the revision.
func (ap *applier) endPacks(id TableID, revision uint64) {
	t := ap.tables.table(id)
	if t == nil || t.state.Dropped || t.state.Revision != revision || t.state.Spec.GetPacks() != tampv1.Packs_PACKS_ENDING {
		return
	}
	ap.touch(t)
	spec, needed := table.CloneMessage(t.state.Spec), t.state.CachedSpec.Capabilities
	spec.Packs = tampv1.Packs_PACKS_OFF
	t.state.SetSpec(spec)
	ap.leases.cacheVersion++
	ap.noteNeeds(t, needed)
	ap.tables.indexPacks(t)
}

// refusePackedImport lets a packed file in only as a loan to a table whose readers and workers read ranges.
// Its pack has other tables' files too, so this cluster could never release it.
func (ss *shardState) refusePackedImport(t *Table, run *tampv1.Run, borrows bool) *wire.Outcome {
	if ss.Level() < wire.Level5 || borrows && (t.state.TakesPacked() || t.state.TableID == 0) {
		return nil
	}
	for _, f := range run.GetFiles() {
		if packname.IsPacked(f.GetPath()) {
			return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
				"%q is a range of a pack, so it can only be borrowed, as from the export of a backup, and only by a table that has packs", f.GetPath())
		}
	}
	return nil
}
