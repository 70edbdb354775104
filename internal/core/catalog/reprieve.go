package catalog

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/core/fileset"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// This file keeps the files of a past state while a reader reads them.
//
// A listing of a past state has the same promise as any other listing: its files stay for the delete delay, and for as
// long as any pin from before the listing. But say that a reader lists the state of nine minutes ago, with a delay of
// ten. Files that were replaced just after that state are due in one minute.
//
// So the shard first logs a reprieve, which holds the table's garbage as a pin taken in that past state would have. If
// one of the files has already been condemned, it is too late, and the listing is refused.

// A shard has at most this many reprieves in force.
const maxReprieves = 1024

var reprieves = registerRecord[wire.Reprieves]("reprieves", nil)

func init() {
	register[*wire.Command_Reprieve]((*wire.Command).GetReprieve, command[*wire.Reprieve]{
		check: unchecked[*wire.Reprieve], tableID: (*wire.Reprieve).GetTable, gate: (*shardState).RefuseRead, apply: (*applier).reprieve,
	})
}

func (ap *applier) reprieve(req *wire.Reprieve) *wire.Outcome {
	if ap.tables.table(TableID(req.GetTable())) == nil {
		return &wire.Outcome{} // It has nothing left to keep.
	}
	// One that has ended goes, and so does one that the new one includes.
	list := slices.DeleteFunc(slices.Clone(reprieves.get(ap.parts).GetList()), func(r *wire.Reprieve) bool {
		t := ap.tables.table(TableID(r.Table))
		return t == nil || !ap.holds.inForce(t, r) || r.Table == req.GetTable() && r.From >= req.GetFrom()
	})
	if len(list) >= maxReprieves {
		return wire.Throttle(rules.MaxWaitMs, "%d past states have been listed within the delete delay, which is a shard's limit", maxReprieves)
	}
	i, _ := findReprieves(list, TableID(req.GetTable())+1)
	added := &wire.Reprieve{Table: req.GetTable(), From: req.GetFrom(), TimeMs: ap.timeMs, Stamp: ap.lastCounter}
	reprieves.set(ap.parts, &wire.Reprieves{List: slices.Insert(list, i, added)})
	ap.lastRemovalMs = ap.timeMs // Shard time must go on until it ends.
	return &wire.Outcome{}
}

func findReprieves(list []*wire.Reprieve, table TableID) (int, bool) {
	return slices.BinarySearchFunc(list, table, func(r *wire.Reprieve, table TableID) int { return cmp.Compare(TableID(r.Table), table) })
}

func (hs *holdSet) inForce(t *Table, r *wire.Reprieve) bool {
	pin, pinned := t.pins.Min()
	return r.TimeMs > hs.dueBeforeMs() || pinned && pin <= r.Stamp
}

// oldestReprieve returns the lowest token from which a table's garbage is reprieved, or math.MaxUint64.
func (hs *holdSet) oldestReprieve(t *Table) uint64 {
	list := reprieves.get(hs.parts).GetList()
	for i, _ := findReprieves(list, t.state.TableID); i < len(list) && TableID(list[i].Table) == t.state.TableID; i++ {
		if hs.inForce(t, list[i]) {
			return list[i].From
		}
	}
	return math.MaxUint64
}

// pinByID pins a table that may have been dropped, for a listing of its past.
func (ap *applier) pinByID(owner uint64, name string, id TableID) *wire.Outcome {
	t := ap.tables.table(id)
	if t == nil || t.state.Spec.GetName() != name || t.state.ForgetMs != 0 {
		return noTable(name)
	}
	return ap.openLease(&lease{kind: wire.LeaseKind_LEASE_KIND_PIN, table: t, owner: owner})
}

// CondemnedOf returns a live file of a table's past that its present has given up, or "". The present is nil if the table is forgotten.
func CondemnedOf(past, present *table.Image) string {
	for path := range condemnedOf(past, present) {
		return path
	}
	return ""
}

func condemnedOf(past, present *table.Image) iter.Seq2[string, uint64] {
	// Garbage has no sizes.
	paths := func(yield func(string, uint64) bool) {
		past.LiveSizes(func(path string, _ uint64) bool { return yield(path, 0) })
	}
	var files fileset.Set
	for path := range paths {
		files.Add(path, 0)
	}
	if present != nil {
		for path := range present.Uncondemned {
			files.Tick(path, 0)
		}
	}
	return files.Unticked(paths)
}
