package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/core/fileset"
	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file takes a shard's tables back to a past state, for a restore of a backup or of a time.
//
// The chain in the store is never cut short. Instead the rewind is a new change on top of the last state: the tables
// get the runs, specs and producers' sequences of the past state, and everything else stays as it is. So a credential
// that was revoked since then stays revoked, and later backups, exports and settings stay too.
//
// A file that the rewind takes out of a table is treated as any dropped file is, and waits for the backups that name
// it.

// Rewind sets the tables to those of an earlier state of the same shard. It fails if one of their files is condemned.
// Call LeaveOutHandedOver on the past first. Neither catalog may be a replica's, and afterwards this one is fit only to be frozen, and the other for nothing.
func (off *Offline) Rewind(past *Catalog) error {
	off.entries++
	past.offline.finishDrops()
	for old := range past.state.tables.TablesAfter(0) {
		if err := off.checkRevival(past, old); err != nil {
			return err
		}
	}
	for t := range off.tables.TablesAfter(0) {
		if old := past.reader.imageOf(t.state.TableID); old != nil && !old.Dropped() {
			off.applier.dropCells(off.tables.table(t.state.TableID), &tampv1.Cells{})
		} else if !t.state.Exported {
			off.tables.table(t.state.TableID).state.DeletingPaused = false
			off.applier.dropTable(&tampv1.DropTableRequest{Table: t.state.Spec.GetName(), Id: uint64(t.state.TableID)})
		}
		off.storage.ShedAtOnce(loadingBytes)
	}
	off.finishDrops()
	forgotten, borrowed := off.rewindImports(past)
	for old := range past.state.tables.TablesAfter(0) {
		if !old.state.Dropped {
			off.revive(old, forgotten[old.state.TableID])
			off.storage.ShedAtOnce(loadingBytes)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(borrowed)) {
		if t := off.tables.table(id); t != nil && !t.state.Dropped {
			off.applier.touch(t)
			t.state.Borrowed = true
		}
	}
	return nil
}

// LeaveOutHandedOver is for the past state of a rewind. It drops the tables that the present state has exported and then dropped,
// and returns their names. Their importer may delete their files at any time, so they could not be read for long.
func (off *Offline) LeaveOutHandedOver(present *Catalog) (names []string) {
	off.entries++
	for t := range present.state.tables.TablesAfter(0) {
		if !t.DroppedAfterExport() {
			continue
		}
		if old := off.tables.table(t.state.TableID); old != nil && !old.state.Dropped {
			names = append(names, old.state.Spec.GetName())
			off.applier.touch(old)
			old.state.DeletingPaused = false
			off.applier.dropTable(&tampv1.DropTableRequest{Table: old.state.Spec.GetName(), Id: uint64(old.state.TableID)})
			off.storage.ShedAtOnce(loadingBytes)
		}
	}
	return names
}

func (off *Offline) finishDrops() {
	for off.tables.Tidying() {
		off.tables.tidyBudget = math.MaxInt
		id, _ := off.tables.tidying.Min()
		off.applier.tidy(uint64(id))
		off.storage.ShedAtOnce(loadingBytes)
	}
}

func (off *Offline) checkRevival(past *Catalog, old *Table) error {
	if old.state.Dropped {
		return nil
	}
	name := old.state.Spec.GetName()
	if namesake := off.tables.Table(name); namesake != nil && namesake.state.TableID != old.state.TableID && namesake.state.Exported {
		return fmt.Errorf(`table %q was since dropped, made again and exported, so it cannot give up its name: restore the latest state, and use "tamp table restore --as"`, name)
	}
	for path := range condemnedOf(old.Image(), off.reader.imageOf(old.state.TableID)) {
		// An import that was undone or forgotten has had no object deleted.
		if !past.state.tables.hasImported(old.state.TableID, path) || off.tables.hasImported(old.state.TableID, path) {
			return fmt.Errorf("table %q had the file %s, which may have been deleted since: choose a later time, or a backup", name, path)
		}
	}
	return nil
}

// revive gives an empty table its past.
func (off *Offline) revive(old *Table, forgotImports bool) {
	t := off.tables.table(old.state.TableID)
	if t == nil {
		// The table was dropped, and the catalog has since forgotten it. The backup that this recovery is making is of the state before
		// the rewind, and is worked out by undoing later changes. So note the table as dropped, or that backup would have it too.
		undoing.of(off.parts).noteTable(&Table{state: table.State{Folder: old.state.Folder, Spec: old.state.Spec, Dropped: true}}, off.Level())
		t = off.applier.addTable(old.state.TableID, old.state.Spec)
	}
	off.applier.touch(t)
	live := &fileset.Set{}
	for run := range old.Runs {
		undoing.of(off.parts).noteRun(t, run.Place, "")
		for f := range run.EachFile() {
			live.Add(t.state.Path(f.Origin, f.Name), 0)
		}
	}
	successors := changedSuccessors(old, t, off.Level())
	off.takeOutOfLeft(t, live, successors)

	now := t.state
	t.state = old.state
	t.state.Producers = now.Producers
	off.applier.copyProducers(t, old)
	t.state.Garbage, t.state.Condemned, t.state.UnneededLog, t.state.ImportedRuns = now.Garbage, now.Condemned, now.UnneededLog, max(now.ImportedRuns, old.state.ImportedRuns)
	t.state.Kept, t.state.Builds, t.state.LastPosition = now.Kept, off.builds.names, max(now.LastPosition, old.state.LastPosition)
	if forgotImports && old.state.LastPosition == Position(old.state.ImportedRuns) {
		t.state.ImportedRuns = uint64(t.state.LastPosition) // The writes that followed are gone too, so they may be repeated.
	}
	t.state.RunList = runstore.NewList(off.pager)
	old.Image().RunList().FullPages(nil, func(page []byte) bool {
		off.loader.loadPage(t, string(page))
		return true
	})
	t.state.DeletingPaused, t.state.Exported, t.state.Borrowed = now.DeletingPaused, now.Exported, now.Borrowed || old.state.Borrowed
	t.state.MergingPaused = old.state.MergingPaused || now.Exported && now.MergingPaused
	if now.Spec.GetSafeDefaults() && !old.state.Spec.GetSafeDefaults() {
		t.state.SetSpec(table.OverlayMessage(old.state.Spec, &tampv1.TableSpec{SafeDefaults: true}))
	}
	t.state.WasHandedOver = now.WasHandedOver || old.state.WasHandedOver
	// Readers may have cached something by either.
	t.state.Version, t.state.Revision = max(now.Version, old.state.Version)+1, max(now.Revision, old.state.Revision)+1
	off.applier.notePacks(t, now.PacksThrough())
	off.reviveKeepers(t, now.Deletions.GetEnded(), len(successors) > 0)
	off.tables.noteRevived(t, now.Dropped)
	off.noteAbandoned(t, &now)
	off.history.noteLostRemovals(t, now.Removals())
}

// takeOutOfLeft takes files out of every record of those that have left a table, and gives others new successors.
func (off *Offline) takeOutOfLeft(t *Table, files *fileset.Set, successors map[string]string) {
	off.unkeep(t, &t.state.Kept.Lingering, files, successors)
	off.unkeep(t, &t.state.Kept.Recent, files, successors)
	off.takeOutOfGarbage(t, files, successors)
}

// unkeep takes files out of a table's records of what backups name, and gives others new successors.
func (off *Offline) unkeep(t *Table, q *table.KeptQueue, files *fileset.Set, successors map[string]string) {
	for left := q.Len(); left > 0; left -= min(left, recordsPerRelief) {
		off.applier.takeKept(t, q, min(left, recordsPerRelief), func(k table.KeptRuns) {
			by, packed := k.Parse()
			if packed == "" && !t.namesAny(by, files) {
				off.applier.addKept(t, q, k) // It is a bridge, and its inputs have still left.
			}
			own, runsBy := string(runstore.AppendSuccessor(nil, by)), map[string][]byte{}
			for run := range runstore.Each(packed) {
				// Each is a run of one file.
				for f := range run.EachFile() {
					if path := t.state.Path(f.Origin, f.Name); !files.Has(path, 0) {
						by := cmp.Or(successors[path], own)
						runsBy[by] = append(runsBy[by], run.Record...)
					}
				}
			}
			for _, by := range slices.Sorted(maps.Keys(runsBy)) {
				off.applier.addKept(t, q, table.KeptRuns{First: k.First, Last: k.Last, Record: by + string(runsBy[by])})
			}
		})
		off.loader.relieve(t)
	}
}

// namesAny reports whether a bridge has any of some files among its inputs.
func (t *Table) namesAny(bridge Successor, files *fileset.Set) bool {
	for names := runstore.NewReader(runstore.ParseMaking(bridge.Making).InputNames); names.More(); {
		if files.Has(t.state.Path(names.Origin(), names.Text()), 0) {
			return true
		}
	}
	return false
}

// movedFiles are those on their way to new records of garbage, by their packed successor.
type movedFiles map[string]fileGroup

type fileGroup struct {
	names        []byte
	files, bytes uint64
}

func (g fileGroup) with(from Origin, name string, bytes uint64) fileGroup {
	return fileGroup{garbage.AppendFile(g.names, from, name), g.files + 1, g.bytes + bytes}
}

// takeOutOfGarbage keeps every record, so that their numbers stay. Files with new successors move to new records,
// where those that were condemned stay so: a delete may be on its way.
func (off *Offline) takeOutOfGarbage(t *Table, files *fileset.Set, successors map[string]string) {
	strip := func(packed string, moved movedFiles) ([]byte, fileGroup) {
		record := garbage.Parse(packed)
		bytesEach := record.Bytes / max(record.CountFiles(), 1) // Their own sizes are not kept.
		var left fileGroup
		for from, name := range record.Files {
			path := t.state.Path(from, name)
			switch by, changed := successors[path]; {
			case files.Has(path, 0):
			case changed:
				moved[by] = moved[by].with(from, name, bytesEach)
			default:
				left = left.with(from, name, bytesEach)
			}
		}
		record.Bytes = left.bytes
		return append(garbage.AppendHead(nil, record), left.names...), left
	}
	condemned, others := movedFiles{}, movedFiles{}
	off.rewriteLog(t, &t.state.Garbage, func(number uint64, packed string) ([]byte, fileGroup) {
		if t.state.IsCondemned(number) {
			return strip(packed, condemned)
		}
		return strip(packed, others)
	})
	if t.state.UnneededLog.Totals().Files > 0 {
		off.rewriteLog(t, &t.state.UnneededLog, func(_ uint64, packed string) ([]byte, fileGroup) { return strip(packed, condemned) })
	}
	before := t.state.Garbage.Last()
	off.addMoved(t, condemned)
	t.state.CondemnAhead(before)
	off.addMoved(t, others)
}

// rewriteLog replaces each record of one of a table's logs, held or not.
func (off *Offline) rewriteLog(t *Table, log *garbage.Log, rewrite func(number uint64, packed string) ([]byte, fileGroup)) {
	var held []*wire.HeldGarbage
	for _, h := range log.SavedHeld() {
		record, _ := rewrite(h.GetNumber(), string(h.GetRecord()))
		held = append(held, &wire.HeldGarbage{Number: h.GetNumber(), Record: record, Mended: h.GetMended()})
	}
	before := *log.Queue()
	*log = garbage.Resume(off.pager, before.Dropped(), held)
	before.Drop(before.Last(), func(number uint64, packed string) {
		record, left := rewrite(number, packed)
		if log.Append(record, left.files, left.bytes); number%recordsPerRelief == 0 {
			off.loader.relieve(t)
		}
	})
}

func (off *Offline) addMoved(t *Table, moved movedFiles) {
	for _, by := range slices.Sorted(maps.Keys(moved)) {
		g, packed := moved[by], runstore.NewReader(by)
		if off.applier.addGarbage(t, g.names, g.files, g.bytes, packed.Successor()); t.state.Garbage.Last()%recordsPerRelief == 0 {
			off.loader.relieve(t)
		}
	}
}
