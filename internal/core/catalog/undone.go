package catalog

import (
	"maps"
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A restore, a clone, an export of a backup and a salvage all bring back rows from before some deletions, and must say which.

// A shard's report describes this many, and counts the others.
const maxUndoneNamed = 64

// noteAbandoned follows a rewind, given the state that it left. Later backups stay, so the deletions that they lack must too.
func (off *Offline) noteAbandoned(t *Table, left *table.State) {
	earlier := left.Deletions.GetAbandoned()
	if off.Level() < wire.Level4 || earlier == nil && left.Deletions.GetLast() == 0 {
		return
	}
	undone, had := t.state.UndoneAmong(&tampv1.DeletionList{Deletions: left.ShownDeletions()}), t.state.AllDeletions()
	abandoned := &tampv1.AbandonedDeletions{Version: earlier.GetVersion()}
	if len(undone.Deletions) > 0 || undone.Unlisted > 0 {
		abandoned.Version = uint64(t.state.Version)
	}
	all := slices.DeleteFunc(slices.Concat(earlier.GetDeletions(), undone.Deletions), func(d *tampv1.Deletion) bool { return table.IndexOfRequest(had, d.Request) >= 0 })
	excess := max(0, len(all)-maxEndedDeletions)
	abandoned.Deletions, abandoned.Unlisted = all[excess:], earlier.GetUnlisted()+undone.Unlisted+uint64(excess)
	if abandoned.Version != 0 {
		off.applier.changeDeletions(t).Abandoned = abandoned
	}
}

// ListDeletions is Deletions with those of a dropped table's successors in this shard: the later tables of its name, and its copies.
func (rd *Reader) ListDeletions(t *Table, nowMs int64) *tampv1.DeletionList {
	return rd.listDeletions(t, nowMs, rd.Copies)
}

func (rd *Reader) listDeletions(t *Table, nowMs int64, copies func() []*tampv1.TableCopy) *tampv1.DeletionList {
	list := &tampv1.DeletionList{Deletions: rd.Deletions(t, nowMs), Abandoned: t.state.Deletions.GetAbandoned()}
	if !t.state.Dropped {
		return list
	}
	dropped := rd.tables.droppedIDs[t.state.Spec.GetName()]
	later, _ := slices.BinarySearch(dropped, t.state.TableID+1)
	for _, id := range append(slices.Clip(dropped[later:]), rd.tables.byName[t.state.Spec.GetName()]) {
		if successor := rd.tables.peek(id); successor != nil {
			list.OfSuccessors = append(list.OfSuccessors, successor.state.ShownDeletions()...)
		}
	}
	AddCopies(list, t.state.Spec.GetName(), t.state.TableID, copies())
	return list
}

// AllCopies is the key under which AllDeletions has the shard's copies.
const AllCopies TableID = 0

// AllDeletions returns the list of each table that has had any, or was dropped. That of a dropped one has it as its one copy.
func (rd *Reader) AllDeletions() map[TableID]*tampv1.DeletionList {
	all := map[TableID]*tampv1.DeletionList{AllCopies: {Copies: rd.Copies()}}
	for t := range rd.tables.TablesAfter(0) {
		if t.state.Dropped || t.state.Deletions.GetLast() > 0 || t.state.Deletions.GetAbandoned() != nil {
			all[t.state.TableID] = rd.listDeletions(t, 0, all[AllCopies].GetCopies)
		}
		if t.state.Dropped {
			all[t.state.TableID].Copies = []*tampv1.TableCopy{{Id: uint64(t.state.TableID)}}
		}
	}
	return all
}

// undoneInCopies returns the deletions of the tables that were restored after this past state from another shard's. Going back
// drops those, and brings their sources back.
func (rd *Reader) undoneInCopies(present []*tampv1.TableCopy) (all []*tampv1.UndoneDeletions) {
	fromElsewhere := map[uint64]bool{}
	for _, made := range present {
		fromElsewhere[made.Id] = TableID(made.Id) > rd.LastTable() && made.Source != 0 && (rules.ShardOfTableID(TableID(made.Source)) != rd.shard || fromElsewhere[made.Source])
		if fromElsewhere[made.Id] {
			all = append(all, &tampv1.UndoneDeletions{Table: made.Table, Deletions: slices.DeleteFunc(slices.Clone(made.Deletions), table.TookNothing), Unlisted: made.Unlisted})
		}
	}
	return all
}

// UndoneByGoingBack returns those of the present deletions that a restore or a clone of this past state would undo. Those that were open then stay so.
func (rd *Reader) UndoneByGoingBack(present map[TableID]*tampv1.DeletionList) (all []*tampv1.UndoneDeletions) {
	var found []*tampv1.UndoneDeletions
	for _, id := range slices.Sorted(maps.Keys(present)) {
		if old := rd.tables.peek(id); old != nil {
			found = append(found, old.state.UndoneAmong(present[id]))
		}
	}
	room := maxUndoneNamed
	for _, undone := range append(found, rd.undoneInCopies(present[AllCopies].GetCopies())...) {
		named := min(room, len(undone.Deletions))
		undone.Deletions, undone.Unlisted = undone.Deletions[:named], undone.Unlisted+uint64(len(undone.Deletions)-named)
		if room -= named; named > 0 || undone.Unlisted > 0 {
			all = append(all, undone)
		}
	}
	return all
}
