package catalog

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A table's restore gives the same rows a new id, and perhaps another name and shard. Once its source is dropped, the copy is
// that table: the source's files still have the rows that are deleted from the copy, and another restore would bring them back.
// So each shard lists its copies, and keeps a forgotten one's deletions for as long as any backup from before.

var copies = registerRecord("copies", func(_ *shardState, all *wire.Copies) error {
	if !slices.IsSortedFunc(all.All, func(a, b *wire.Copy) int { return cmp.Compare(a.GetShown().GetId(), b.GetShown().GetId()) }) {
		return errors.New("the copies are out of order")
	}
	return nil
})

func (ts *tableSet) findCopy(id TableID) (index int, found bool) {
	return slices.BinarySearchFunc(copies.get(ts.parts).GetAll(), uint64(id), func(listed *wire.Copy, id uint64) int { return cmp.Compare(listed.Shown.Id, id) })
}

// noteCopy follows a table's creation. An early release's restore shows only by its producer, so it also precedes a deletion and the drop.
func (ts *tableSet) noteCopy(t *Table) {
	if i, listed := ts.findCopy(t.state.TableID); !listed && ts.Level() >= wire.Level4 && t.state.SourceTable() != 0 {
		ts.setCopies(slices.Insert(slices.Clone(copies.get(ts.parts).GetAll()), i, t.state.AsListedCopy()))
	}
}

func (ts *tableSet) setCopies(all []*wire.Copy) {
	copies.set(ts.parts, &wire.Copies{All: all})
}

// noteRevived lists a table that a rewind has put after its copies, or later ones of its name, since the ids no longer give their order.
func (ts *tableSet) noteRevived(t *Table, wasDropped bool) {
	if last := max(t.state.TableID, ts.droppedIDs.last(t.state.Spec.GetName())); (wasDropped || last > t.state.TableID) && ts.Level() >= wire.Level4 {
		i, listed := ts.findCopy(t.state.TableID)
		revived := t.state.AsListedCopy()
		revived.Shown.Follows, revived.Shown.Early = uint64(last), ts.lineOf(t).Early
		ts.setCopies(slices.Replace(slices.Clone(copies.get(ts.parts).GetAll()), i, i+int(table.FlagBits(listed)), revived))
	}
}

// lineOf returns a table's place among others, without its deletions.
func (ts *tableSet) lineOf(t *Table) *tampv1.TableCopy {
	if i, listed := ts.findCopy(t.state.TableID); listed {
		return copies.get(ts.parts).All[i].Shown
	}
	return t.state.AsListedCopy().Shown
}

// follows reports whether a table had its name after another of that name.
func follows(table *tampv1.TableCopy, other TableID) bool {
	return table.Id != uint64(other) && max(table.Id, table.Follows) >= uint64(other)
}

// noteEarlierCopies follows a change of the level. The list is empty until level 4, and then begins with the copies that there are,
// and the dropped tables, which may have been some.
func (ts *tableSet) noteEarlierCopies(oldLevel uint32) {
	if oldLevel >= wire.Level4 || ts.Level() < wire.Level4 {
		return
	}
	var all []*wire.Copy
	for id := range idsAfter(0, &ts.awakeInOrder, &ts.shelves, (*shelf).all) {
		// Unpacking every sleeper would hold up the loop.
		if ts.awake.Get(id) == nil && !strings.Contains(ts.shelves.header(id), rules.RestorerPrefix) {
			continue
		}
		if t := ts.peek(id); t.state.SourceTable() != 0 {
			all = append(all, t.state.AsListedCopy())
		}
	}
	for name, ids := range ts.droppedIDs {
		for _, id := range ids {
			all = append(all, &wire.Copy{Shown: &tampv1.TableCopy{Id: uint64(id), Table: name}})
		}
	}
	for _, listed := range all {
		listed.Shown.Early = true
	}
	if slices.SortStableFunc(all, func(a, b *wire.Copy) int { return cmp.Compare(a.Shown.Id, b.Shown.Id) }); len(all) > 0 {
		ts.setCopies(slices.CompactFunc(all, func(a, b *wire.Copy) bool { return a.Shown.Id == b.Shown.Id }))
	}
}

// noteForgottenCopy precedes the forgetting of any table. One that followed another of its name may be a copy too.
func (ap *applier) noteForgottenCopy(t *Table) {
	ap.keepForSearches(t)
	i, listed := ap.tables.findCopy(t.state.TableID)
	namesakes := ap.tables.droppedIDs[t.state.Spec.GetName()]
	if ap.Level() < wire.Level4 || !listed && (t.state.Deletions.GetLast() == 0 || len(namesakes) == 0 || namesakes[0] == t.state.TableID) {
		return
	}
	shown := t.state.WithDeletions(ap.tables.lineOf(t))
	all := slices.Replace(slices.Clone(copies.get(ap.parts).GetAll()), i, i+int(table.FlagBits(listed)), &wire.Copy{Shown: shown, LastHold: ap.holds.backups.GetLast()})
	ap.tables.setCopies(slices.DeleteFunc(all, ap.isPastCopy))
}

// isPastCopy reports whether a table is forgotten, and so is every backup from before that.
func (ss *shardState) isPastCopy(listed *wire.Copy) bool {
	older, _ := table.FindHold(ss.holds.backups.Holds, listed.LastHold+1)
	return older == 0 && !ss.tables.hasTable(TableID(listed.Shown.Id))
}

func (ts *tableSet) sourceOf(id TableID) TableID {
	if i, listed := ts.findCopy(id); listed {
		return TableID(copies.get(ts.parts).All[i].Shown.Source)
	}
	if t := ts.peek(id); t != nil {
		return t.state.SourceTable()
	}
	return 0
}

// Copies returns the shard's tables that were restored from others, with their deletions.
func (rd *Reader) Copies() (all []*tampv1.TableCopy) {
	for _, listed := range copies.get(rd.parts).GetAll() {
		shown := listed.Shown
		if t := rd.tables.peek(TableID(shown.Id)); t != nil {
			shown = t.state.WithDeletions(shown)
		}
		if !rd.isPastCopy(listed) {
			all = append(all, shown)
		}
	}
	return all
}

// AddCopies adds to a dropped table's list the deletions of those copies that come from it, or followed it under its name,
// and of any source of its own that has since come back.
func AddCopies(list *tampv1.DeletionList, name string, id TableID, copies []*tampv1.TableCopy) {
	bySource, named := map[uint64][]*tampv1.TableCopy{}, map[uint64]bool{}
	var line []*tampv1.TableCopy
	sources := sourcesOf(uint64(id), copies)
	for _, made := range copies {
		if made.Source == uint64(id) || made.Table == name && follows(made, id) || made.Follows != 0 && sources[made.Id] {
			line = append(line, made)
		} else if made.Id != uint64(id) {
			bySource[made.Source] = append(bySource[made.Source], made)
		}
	}
	for _, d := range list.OfSuccessors {
		named[d.Request] = true
	}
	for ; len(line) > 0; line = line[1:] {
		made := line[0]
		line = append(line, bySource[made.Id]...)
		delete(bySource, made.Id)
		if !slices.ContainsFunc(made.Deletions, func(d *tampv1.Deletion) bool { return named[d.Request] }) {
			list.OfSuccessors, list.Unlisted = append(list.OfSuccessors, made.Deletions...), list.Unlisted+made.Unlisted
		}
	}
}

// sourcesOf returns the tables that one was restored from, at any remove. Ids can recur after a loss of history, and so form a circle.
func sourcesOf(id uint64, copies []*tampv1.TableCopy) map[uint64]bool {
	sources := map[uint64]bool{}
	for next := id; ; {
		i := slices.IndexFunc(copies, func(made *tampv1.TableCopy) bool { return made.Id == next })
		if i < 0 || copies[i].Source == id || sources[copies[i].Source] {
			return sources
		}
		next = copies[i].Source
		sources[next] = true
	}
}

// Remains says where a table came from, and if it was dropped, what keeps its files in the store.
func (ss *shardState) Remains(id TableID, nowMs int64) *tampv1.TableCopy {
	remains := &tampv1.TableCopy{Id: uint64(id), Source: uint64(ss.tables.sourceOf(id)), Dropped: ss.tables.peek(id) == nil || ss.tables.peek(id).state.Dropped}
	if i, listed := ss.tables.findCopy(id); listed {
		remains.Early = copies.get(ss.parts).All[i].Shown.Early
	}
	if t := ss.tables.peek(id); t != nil && t.state.Dropped && t.state.ForgetMs == 0 {
		drop := &wire.SavedDeletion{Shown: &tampv1.Deletion{}}
		if ss.holds.noteKeepers(t, drop); !t.Tidying() {
			drop.LastHold = t.state.NewestKeepingBackup()
		}
		remains.KeptBy, remains.ErasedUnixMs = ss.keeperUntil(t, drop, nowMs)
	}
	if t := ss.tables.peek(id); t != nil && t.state.Dropped && remains.KeptBy == "" {
		remains.KeptBy = ss.holderAmongPacks(t.state.PacksThrough()).what
	}
	if remains.KeptBy != "" {
		remains.KeptBy += ", for a dropped table that had these rows"
	}
	return remains
}

// AlsoKeptBy has deletions wait for the files of a dropped table that had their rows too.
func AlsoKeptBy(deletions []*tampv1.Deletion, remains *tampv1.TableCopy) {
	for _, d := range deletions {
		isErased := d.State == tampv1.DeletionState_DELETION_STATE_ERASED
		isSooner := d.ErasedUnixMs != 0 && (remains.GetErasedUnixMs() == 0 || d.ErasedUnixMs < remains.GetErasedUnixMs())
		if remains.GetKeptBy() != "" && (isErased || isSooner) {
			d.State, d.KeptBy, d.ErasedUnixMs = tampv1.DeletionState_DELETION_STATE_DONE, remains.GetKeptBy(), remains.GetErasedUnixMs()
		}
	}
}

// AwaitPurgeOf has deletions wait for a source that was dropped only after their purge. Their leader then repeats that.
func AwaitPurgeOf(deletions []*tampv1.Deletion, remains *tampv1.TableCopy) {
	for i, d := range deletions {
		if remains.GetDropped() && slices.Contains(d.LivingSources, remains.GetId()) && d.State == tampv1.DeletionState_DELETION_STATE_ERASED {
			AlsoKeptBy(deletions[i:i+1], &tampv1.TableCopy{KeptBy: "the catalog's history, for a dropped table that had these rows"})
		}
	}
}
