package catalog

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/fileset"
	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Going back is a step forward. The tables get the runs, specs and sequences of a past state, and all else stays:
// credentials, backups, exports, settings and the chain. What leaves a table takes the way of any dropped file.

// Rewind sets the tables to those of an earlier state of the same shard. It fails if one of their files is condemned.
// Call LeaveOutHandedOver on the past first. Neither catalog may be a replica's, and afterwards this one is fit only to be frozen, and the other for nothing.
func (c *Catalog) Rewind(past *Catalog) error {
	c.entries++
	past.finishDrops()
	for old := range past.TablesAfter(0) {
		if err := c.checkRevival(past, old); err != nil {
			return err
		}
	}
	for t := range c.TablesAfter(0) {
		if old := past.imageOf(t.table); old != nil && !old.dropped {
			c.dropCells(c.table(t.table), &tampv1.Cells{})
		} else if !t.exported {
			c.table(t.table).deletingPaused = false
			c.dropTable(&tampv1.DropTableRequest{Table: t.spec.GetName(), Id: uint64(t.table)})
		}
		c.ShedAtOnce(loadingBytes)
	}
	c.finishDrops()
	forgotten, borrowed := c.rewindImports(past)
	for old := range past.TablesAfter(0) {
		if !old.dropped {
			c.revive(old, forgotten[old.table])
			c.ShedAtOnce(loadingBytes)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(borrowed)) {
		if t := c.table(id); t != nil && !t.dropped {
			c.touch(t)
			t.borrowed = true
		}
	}
	return nil
}

// LeaveOutHandedOver is for the past state of a rewind. It drops the tables that the present state has exported and then dropped,
// and returns their names. Their importer may delete their files at any time, so they could not be read for long.
func (c *Catalog) LeaveOutHandedOver(present *Catalog) (names []string) {
	c.entries++
	for t := range present.TablesAfter(0) {
		if !t.DroppedAfterExport() {
			continue
		}
		if old := c.table(t.table); old != nil && !old.dropped {
			names = append(names, old.spec.GetName())
			c.touch(old)
			old.deletingPaused = false
			c.dropTable(&tampv1.DropTableRequest{Table: old.spec.GetName(), Id: uint64(old.table)})
			c.ShedAtOnce(loadingBytes)
		}
	}
	return names
}

func (c *Catalog) finishDrops() {
	for c.Tidying() {
		c.tidyBudget = math.MaxInt
		id, _ := c.tidying.Min()
		c.tidy(uint64(id))
		c.ShedAtOnce(loadingBytes)
	}
}

func (c *Catalog) checkRevival(past *Catalog, old *Table) error {
	if old.dropped {
		return nil
	}
	name := old.spec.GetName()
	if namesake := c.Table(name); namesake != nil && namesake.table != old.table && namesake.exported {
		return fmt.Errorf(`table %q was since dropped, made again and exported, so it cannot give up its name: restore the latest state, and use "tamp table restore --as"`, name)
	}
	for path := range condemnedOf(old.Image(), c.imageOf(old.table)) {
		// An import that was undone or forgotten has had no object deleted.
		if !past.hasImported(old.table, path) || c.hasImported(old.table, path) {
			return fmt.Errorf("table %q had the file %s, which may have been deleted since: choose a later time, or a backup", name, path)
		}
	}
	return nil
}

// revive gives an empty table its past.
func (c *Catalog) revive(old *Table, forgotImports bool) {
	t := c.table(old.table)
	if t == nil {
		// It was dropped and forgotten, and a tag that is unsettled must not find it back.
		undoing.of(c).noteTable(&Table{tableState: tableState{folder: old.folder, spec: old.spec, dropped: true, producers: newProducers()}})
		t = c.addTable(old.table, old.spec)
	}
	c.touch(t)
	live := &fileset.Set{}
	for run := range old.Runs {
		undoing.of(c).noteRun(t, run.Place, "")
		for f := range run.EachFile() {
			live.Add(t.path(f.Origin, f.Name), 0)
		}
	}
	successors := changedSuccessors(old, t)
	c.takeOutOfLeft(t, live, successors)

	now := t.tableState
	t.tableState = old.tableState
	t.garbage, t.condemned, t.unneeded, t.importedRuns = now.garbage, now.condemned, now.unneeded, max(now.importedRuns, old.importedRuns)
	t.kept, t.builds, t.lastPosition = now.kept, c.builds.names, max(now.lastPosition, old.lastPosition)
	if forgotImports && old.lastPosition == Position(old.importedRuns) {
		t.importedRuns = uint64(t.lastPosition) // The writes that followed are gone too, so they may be repeated.
	}
	t.runs = runstore.NewList(c.pager)
	old.Image().runs.FullPages(nil, func(page []byte) bool {
		c.loadPage(t, string(page))
		return true
	})
	t.deletingPaused, t.exported, t.borrowed = now.deletingPaused, now.exported, now.borrowed || old.borrowed
	t.wasHandedOver = now.wasHandedOver || old.wasHandedOver
	// Readers may have cached something by either.
	t.version, t.revision = max(now.version, old.version)+1, max(now.revision, old.revision)+1
	c.reviveKeepers(t, now.deletions.GetEnded(), len(successors) > 0)
	c.noteRevived(t, now.dropped)
	c.noteAbandoned(t, &now)
}

// changedSuccessors returns, by path, the packed successors that files had in the past, where the present has others.
// An earlier rewind brought those files back, and they left again. They must now wait for the past's outputs to be checked.
func changedSuccessors(past, present *Table) map[string]string {
	var now fileset.Set
	for path, by := range present.successors {
		now.Add(path, 0)
		now.Add(path+by, 1)
	}
	changed, none := map[string]string{}, string(runstore.AppendSuccessor(nil, Successor{}))
	for path, by := range past.successors {
		if by != none && now.Has(path, 0) && !now.Has(path+by, 1) {
			changed[strings.Clone(path)] = by
		}
	}
	return changed
}

// successors yields the path and the packed successor of each file that has left the table and may still be in the store.
func (t *tableState) successors(yield func(path, by string) bool) {
	each := func(by Successor, files iter.Seq2[Origin, string]) bool {
		packed := string(runstore.AppendSuccessor(nil, by))
		for from, name := range files {
			if !yield(t.path(from, name), packed) {
				return false
			}
		}
		return true
	}
	for k := range t.kept.all {
		if by, _ := k.parse(); !each(by, k.files) {
			return
		}
	}
	for _, log := range []*garbage.Log{&t.garbage, &t.unneeded} {
		for record := range log.All {
			if !each(record.By, record.Files) {
				return
			}
		}
	}
}

// takeOutOfLeft takes files out of every record of those that have left a table, and gives others new successors.
func (c *Catalog) takeOutOfLeft(t *Table, files *fileset.Set, successors map[string]string) {
	c.unkeep(t, &t.kept.lingering, files, successors)
	c.unkeep(t, &t.kept.recent, files, successors)
	c.takeOutOfGarbage(t, files, successors)
}

// unkeep takes files out of a table's records of what backups name, and gives others new successors.
func (c *Catalog) unkeep(t *Table, q *keptQueue, files *fileset.Set, successors map[string]string) {
	for left := q.Len(); left > 0; left -= min(left, recordsPerRelief) {
		c.takeKept(t, q, min(left, recordsPerRelief), func(k keptRuns) {
			by, packed := k.parse()
			own, runsBy := string(runstore.AppendSuccessor(nil, by)), map[string][]byte{}
			for run := range runstore.Each(packed) {
				// Each is a run of one file.
				for f := range run.EachFile() {
					if path := t.path(f.Origin, f.Name); !files.Has(path, 0) {
						by := cmp.Or(successors[path], own)
						runsBy[by] = append(runsBy[by], run.Record...)
					}
				}
			}
			for _, by := range slices.Sorted(maps.Keys(runsBy)) {
				c.addKept(t, q, keptRuns{k.first, k.last, by + string(runsBy[by])})
			}
		})
		c.relieve(t)
	}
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
func (c *Catalog) takeOutOfGarbage(t *Table, files *fileset.Set, successors map[string]string) {
	strip := func(packed string, moved movedFiles) ([]byte, fileGroup) {
		record := garbage.Parse(packed)
		bytesEach := record.Bytes / max(record.CountFiles(), 1) // Their own sizes are not kept.
		var left fileGroup
		for from, name := range record.Files {
			path := t.path(from, name)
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
	c.rewriteLog(t, &t.garbage, func(number uint64, packed string) ([]byte, fileGroup) {
		if t.isCondemned(number) {
			return strip(packed, condemned)
		}
		return strip(packed, others)
	})
	if t.unneeded.Totals().Files > 0 {
		c.rewriteLog(t, &t.unneeded, func(_ uint64, packed string) ([]byte, fileGroup) { return strip(packed, condemned) })
	}
	before := t.garbage.Last()
	c.addMoved(t, condemned)
	t.condemnAhead(before)
	c.addMoved(t, others)
}

// rewriteLog replaces each record of one of a table's logs, held or not.
func (c *Catalog) rewriteLog(t *Table, log *garbage.Log, rewrite func(number uint64, packed string) ([]byte, fileGroup)) {
	var held []*wire.HeldGarbage
	for _, h := range log.SavedHeld() {
		record, _ := rewrite(h.GetNumber(), string(h.GetRecord()))
		held = append(held, &wire.HeldGarbage{Number: h.GetNumber(), Record: record, Mended: h.GetMended()})
	}
	before := *log.Queue()
	*log = garbage.Resume(c.pager, before.Dropped(), held)
	before.Drop(before.Last(), func(number uint64, packed string) {
		record, left := rewrite(number, packed)
		if log.Append(record, left.files, left.bytes); number%recordsPerRelief == 0 {
			c.relieve(t)
		}
	})
}

func (c *Catalog) addMoved(t *Table, moved movedFiles) {
	for _, by := range slices.Sorted(maps.Keys(moved)) {
		g, packed := moved[by], runstore.NewReader(by)
		if c.addGarbage(t, g.names, g.files, g.bytes, packed.Successor()); t.garbage.Last()%recordsPerRelief == 0 {
			c.relieve(t)
		}
	}
}
