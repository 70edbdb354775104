package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A dropped table keeps a record while anything is left of it: garbage, files that backups name, imported objects
// or pins. Then it is spent. The record stays for the verdict memory, so that a retry of the drop hears that it
// worked, and is then forgotten. The orphan sweep takes a forgotten table for an empty one.

// An entry forgets at most this many tables.
const forgetStepTables = 512

func init() {
	register[*wire.Command_CreateTable]((*wire.Command).GetCreateTable, command[*tampv1.CreateTableRequest]{
		gate:  (*shardState).RefuseWrite,
		check: rules.CheckCreateTable, grows: true, apply: (*applier).createUnlessDropped,
		table: func(req *tampv1.CreateTableRequest) string { return req.GetSpec().GetName() },
		level: func(req *tampv1.CreateTableRequest) uint32 {
			if published := req.GetSpec().GetIceberg(); req.GetSpec().GetSafeDefaults() || published.GetBlindAppends() || published.GetCreation() != nil || table.MayListPacked(req.GetSpec()) ||
				policyNeedsLevel5(req.GetSpec().GetPolicy()) || table.IsUnsorted(req.GetSpec()) {
				return wire.Level5
			}
			return 0
		},
	})
	register[*wire.Command_DropTable]((*wire.Command).GetDropTable, command[*tampv1.DropTableRequest]{
		gate:  (*shardState).RefuseWrite,
		check: rules.CheckNamed[*tampv1.DropTableRequest], table: (*tampv1.DropTableRequest).GetTable,
		needs: (*lookahead).needsOfDropTable, work: (*lookahead).workOfDrop, apply: (*applier).dropTable,
		level: func(req *tampv1.DropTableRequest) uint32 {
			if req.GetIfRestoring() != "" {
				return wire.Level4
			}
			return 0
		},
	})
}

// droppedIDs has the dropped tables of each name, by id. No snapshot has the order of their drops, which a rewind can change.
type droppedIDs map[string][]TableID

func (d droppedIDs) last(name string) TableID {
	if ids := d[name]; len(ids) > 0 {
		return ids[len(ids)-1]
	}
	return 0
}

func (d droppedIDs) add(name string, id TableID) {
	if i, found := slices.BinarySearch(d[name], id); !found {
		d[name] = slices.Insert(d[name], i, id)
	}
}

func (d droppedIDs) forget(name string, id TableID) {
	switch i, found := slices.BinarySearch(d[name], id); {
	case !found:
	case len(d[name]) == 1:
		delete(d, name)
	default:
		d[name] = slices.Delete(d[name], i, i+1)
	}
}

// DroppedID returns the id of the last dropped table of a name, or 0. Once a drop is forgotten its name is too, so it counts for every name.
func (ts *tableSet) DroppedID(name string) TableID {
	return max(ts.droppedIDs.last(name), ts.forgottenTable)
}

// createUnlessDropped keeps a request that was made before a drop from taking effect after it.
func (ap *applier) createUnlessDropped(req *tampv1.CreateTableRequest) *wire.Outcome {
	name := req.GetSpec().GetName()
	if id := ap.tables.DroppedID(name); req.DroppedId != nil && TableID(req.GetDroppedId()) != id && ap.tables.Table(name) == nil {
		outcome := wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "to create table %q now, give %d as the id of the last one dropped", name, id)
		outcome.Refusal.DroppedId = uint64(id)
		outcome.NameDropped = ap.tables.droppedIDs.last(name) != 0
		return outcome
	}
	return ap.createTable(req.GetSpec(), req.GetImportName())
}

// dropTable leaves a record, so that the table's garbage and orphans are still collected.
// Pins stay open.
func (ap *applier) dropTable(req *tampv1.DropTableRequest) *wire.Outcome {
	t := ap.tables.table(TableID(req.GetId()))
	if t == nil || t.state.Spec.GetName() != req.GetTable() {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "there is no table %q with id %d", req.GetTable(), req.GetId())
	}
	outcome := &wire.Outcome{Table: t.Info()}
	if t.state.Dropped {
		return outcome
	}
	if restorer := req.GetIfRestoring(); restorer != "" && restorer != t.state.Spec.GetRestoring() {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the restore of table %q has ended, so it was not dropped", req.GetTable())
	}
	if req.GetIfEmpty() {
		if refusal := t.state.JudgeEmpty("is no longer empty, so it was not dropped"); refusal != nil {
			return refusal
		}
	}
	// Nothing could resume deleting once the name is gone, and the pause may be all that keeps the files of an export.
	if t.state.DeletingPaused {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "deleting is paused in table %q, and a drop would delete its files. "+
			`If nothing else needs them, such as a cluster that imported them, first run "tamp resume --deleting" on it`, req.GetTable())
	}
	ap.tables.noteCopy(t)
	ap.history.noteDropOfTable(t)
	ap.history.endDoubtsOfDropped(t)
	ap.cancelIn(t, func(Span) bool { return true })
	ap.closeIngests(t)
	ap.dropCells(t, &tampv1.Cells{})
	ap.raiseVersion(t)
	t.history.wake()
	packsThrough := t.state.PacksThrough()
	t.state.Dropped = true
	ap.notePacks(t, packsThrough)
	ap.endDeletionsOfDropped(t)
	ap.leases.cacheVersion++
	ap.discardProducers(t)
	ap.tables.unname(req.GetTable())
	ap.tables.droppedIDs.add(req.GetTable(), t.state.TableID)
	t.state.ForcedMerges, t.state.RecentAlters, t.state.Emptied = nil, nil, table.EmptiedCells{}
	t.state.Spec = table.CloneMessage(t.state.Spec)
	t.state.Spec.FormatOptions, t.state.Spec.Schema = "", ""
	ap.tables.setRetention(t, nil)
	ap.tables.setJoining(t, nil)
	t.state.Spec.Downsampling = nil
	ap.tables.indexDownsampling(t)
	ap.tables.setAddColumnsBefore(t, 0)
	ap.history.setFoundLoss(t, nil)
	ap.history.forgetLostRemovals(t)
	ap.tables.formats[t.state.Spec.GetFormat()]--
	if ap.tables.formats[t.state.Spec.GetFormat()] == 0 {
		delete(ap.tables.formats, t.state.Spec.GetFormat())
	}
	ap.tableChanged(t)
	ap.noteIfSpent(t)
	return outcome
}

// noteIfSpent follows every change that may take the last thing from a dropped table. Nothing can give it more.
func (ap *applier) noteIfSpent(t *Table) {
	left := t.state.Garbage.Totals().Files + t.state.UnneededLog.Totals().Files + t.state.Kept.Records() + uint64(len(t.state.RunList.Marks)+t.pins.Len())
	if t.state.Dropped && left == 0 && t.state.ForgetMs == 0 {
		ap.touch(t)
		t.state.ForgetMs = ap.timeMs + int64(ap.Settings().GetVerdictMemoryMs())
		ap.tables.spent.Set(table.TimedID{TimeMs: t.state.ForgetMs, ID: uint64(t.state.TableID)})
	}
}

func (ap *applier) forgetSpentTables() {
	for range forgetStepTables {
		next, ok := ap.tables.spent.Min()
		if !ok || next.TimeMs > ap.timeMs {
			return
		}
		ap.tables.spent.Delete(next)
		t := ap.tables.table(TableID(next.ID))
		if ap.touch(t); ap.tables.putsOffForgetting(t) {
			continue
		}
		ap.noteForgottenCopy(t)
		ap.tables.removeTable(t)
		ap.tables.forgottenTable = max(ap.tables.forgottenTable, t.state.TableID)
		ap.tables.droppedIDs.forget(t.state.Spec.GetName(), t.state.TableID)
	}
}

func (ts *tableSet) removeTable(t *Table) {
	ts.awake.Delete(t.state.TableID)
	ts.awakeInOrder.Delete(t.state.TableID)
	ts.images.Delete(t.state.TableID)
	ts.hadDeletions.Delete(t.state.TableID)
	ts.packTables.remove(t.state.TableID)
	ts.shelves.set(t.state.TableID, "", false)
}

// forgotten reports whether an id is that of a table which this shard dropped and no longer has a record of.
func (ts *tableSet) forgotten(id TableID) bool {
	return !ts.hasTable(id) && rules.ShardOfTableID(id) == ts.shard && ts.tableID(1) <= id && id <= ts.forgottenTable
}

// imageOf returns an image of any table that the shard ever had, or nil.
func (rd *Reader) imageOf(id TableID) *table.Image {
	if t := rd.tables.table(id); t != nil {
		return t.Image()
	}
	if rd.tables.forgotten(id) {
		return rd.emptyImage(id)
	}
	return nil
}

func (rd *Reader) emptyImage(id TableID) *table.Image {
	return table.ForgottenImage(rd.Settings().GetRoot(), id)
}
