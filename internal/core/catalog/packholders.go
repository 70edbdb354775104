package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/core/packset"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file says what keeps packs in the store: to the collector, to a status, and to a deletion that waits to be erased.

// CountPacks counts the packs that have a record, and those of them that have no known file.
func (rd *Reader) CountPacks() (recorded, emptied int) {
	return packs.of(rd.parts).Len(), packs.of(rd.parts).EmptiedLen()
}

// PackFacts prepares to judge packs. It costs a visit to every open token.
func (rd *Reader) PackFacts() *table.PackFacts {
	facts := &table.PackFacts{
		SweepFacts: *rd.Sweep(nil), Shard: rd.shard, Records: packs.of(rd.parts).Frozen(), Stopped: rd.history.deletingStopped(), LacksFiles: rd.listsMissingFiles(),
		RemovedBelow: rd.history.removedBelow(),
	}
	if rd.history.earlierCondemned() {
		facts.Only = rd.history.KnownTokens()
	}
	rd.tables.packTables.paused.Scan(func(_ TableID, through uint64) bool {
		facts.PausedThrough = max(facts.PausedThrough, through)
		return true
	})
	return facts
}

// listsMissingFiles reports whether a table is known to list a file that the store lacks.
func (ss *shardState) listsMissingFiles() bool {
	return slices.ContainsFunc(ss.history.GivenUpFiles().GetUnreadable(), func(u *wire.Unreadable) bool {
		t := ss.tables.peek(TableID(u.Table))
		return t != nil && !t.state.Dropped
	})
}

// pausedFor names a table whose pause of deleting may cover a file of a pack, or returns "".
func (ts *tableSet) pausedFor(r packset.Record) (name string) {
	ts.packTables.paused.Scan(func(id TableID, through uint64) bool {
		if r.First <= through {
			name = ts.peek(id).state.Spec.GetName()
		}
		return name == ""
	})
	return name
}

// keeperOfEmptied says what keeps a pack that has no known file, if that takes an operator. The words can follow "kept by".
func (ss *shardState) keeperOfEmptied(r packset.Record) string {
	isEarlier := ss.history.isEarlierPack(r.Pack)
	if r.IsComplete() && !isEarlier {
		return ""
	}
	switch paused := ss.tables.pausedFor(r); {
	case paused != "":
		return fmt.Sprintf(`the pause of deleting in table %q: see "tamp resume --deleting"`, paused)
	case isEarlier && ss.listsMissingFiles():
		return `files that the store lacks, and that may have been merged from it: see "tamp verify"`
	case ss.history.waitsForOperator(r):
		return `a file whose commit a recovery may have lost: see "tamp salvage --remove-uploads"`
	}
	return ""
}

func (rd *Reader) describePacks(s *tampv1.ShardStatus) {
	records := packs.of(rd.parts)
	s.Packs, s.PackBytes, s.EmptiedPacks, s.PacksKeptBy = uint64(records.Len()), records.PackBytes(), uint64(records.EmptiedLen()), ""
	for oldest := range records.Emptied {
		s.PacksKeptBy = rd.keeperOfEmptied(oldest)
		break
	}
}

// packsThroughNow says which packs may have the rows that a table has had so far.
func (hs *holdSet) packsThroughNow(t *Table) uint64 {
	return min(t.state.PacksThrough(), hs.lastCounter)
}

// oldestPackThrough returns the shard's oldest pack, if its first token is no later than a counter.
// A record does not say whose its collected files were, so any such pack may have the rows of any table that had packs then.
func (ts *tableSet) oldestPackThrough(counter uint64) (packset.Record, bool) {
	oldest, found := packs.of(ts.parts).Oldest()
	return oldest, found && oldest.First <= counter
}

func (ss *shardState) holderAmongPacks(through uint64) holder {
	r, found := ss.tables.oldestPackThrough(through)
	if !found {
		return holder{}
	}
	why := fmt.Sprintf("%d files that are live, in a backup or waiting as garbage", r.Known)
	if r.Known == 0 {
		why = cmp.Or(ss.keeperOfEmptied(r), "the collector, which has yet to delete it")
	} else if t := ss.tables.peek(r.LastTable()); t != nil {
		why = fmt.Sprintf("a file of table %q that is live, in a backup or waiting as garbage", t.state.Spec.GetName())
	}
	return holder{what: fmt.Sprintf("packs that other files share. The oldest, %q, is kept by %s", r.Path(ss.Settings().GetRoot()), why)}
}

func (ss *shardState) heldByPacks(_ *Table, d *wire.SavedDeletion, _ int64) holder {
	return ss.holderAmongPacks(d.PacksThrough)
}

// A packInventory is the packs' part of an Inventory.
type packInventory struct {
	records *packset.Set
	through uint64
}

// HasHadPacks reports whether any pack can have the table's rows.
func (in *Inventory) HasHadPacks() bool { return in.packs.through != 0 }

// putsOffForgetting keeps a spent table's record while packs may have its rows, since the deletions of its copies wait for those.
func (ts *tableSet) putsOffForgetting(t *Table) bool {
	if _, found := ts.oldestPackThrough(t.state.PacksThrough()); !found {
		return false
	}
	t.state.ForgetMs = ts.timeMs + 1 + int64(ts.Settings().GetVerdictMemoryMs())
	ts.spent.Set(table.TimedID{TimeMs: t.state.ForgetMs, ID: uint64(t.state.TableID)})
	return true
}

// withoutKnownPacks leaves out the shard's packs that it uses or will delete.
func (rd *Reader) withoutKnownPacks(paths []string) []string {
	lacksFiles := rd.listsMissingFiles()
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		p, isPack := packname.ParsePath(rd.Settings().GetRoot(), path)
		if !isPack || p.Shard != rd.shard {
			return false
		}
		r, recorded := packs.of(rd.parts).Find(p)
		return r.Known > 0 || !rd.history.isEarlierPack(p) || recorded && !rd.history.waitsForOperator(r) && !lacksFiles
	})
}
