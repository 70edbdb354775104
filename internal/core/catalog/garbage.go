package catalog

import (
	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file turns the files that leave a table into garbage, and says when garbage is due. condemn.go has the next
// step.
//
// Each removal is one record, with the time, the last token that had been issued, and the successor: the merge whose
// outputs now have the rows. Say that a merge replaces a and b by c at 12:00. The files a and b are due at 12:10, with
// the default delete delay, unless a reader still has a pin from before the merge. Even then the collector deletes them
// only after it has checked c.

func init() {
	register[*wire.Command_Collected]((*wire.Command).GetCollected, command[*wire.Collected]{
		check: unchecked[*wire.Collected], tableID: (*wire.Collected).GetTable, apply: (*applier).collected,
		needs: func(la *lookahead, req *wire.Collected) {
			if t := la.tables.table(TableID(req.GetTable())); t != nil {
				t.state.Garbage.NeedsOfCollect(req.GetThrough())
			}
		},
	})
}

// indexGarbage enters a table in the catalog's indexes of garbage.
func (ts *tableSet) indexGarbage(t *Table) {
	if head, ok := t.state.GarbageHead(); ok {
		ts.dueGarbage.Set(head)
	}
	if t.state.Garbage.Holds() {
		ts.holding.Insert(t.state.TableID)
	} else {
		ts.holding.Delete(t.state.TableID)
	}
}

// leavingRuns are packed runs on their way out of a table, with all that their removal needs from one reading.
type leavingRuns struct {
	contents
	packed string
	// What a run that takes all their rows inherits.
	facts Facts
	probe runstore.Probe
	pairs runstore.PairCounter
	// The files that become garbage now, as a record has them. The others are in a backup.
	names                 []byte
	garbage, garbageBytes uint64
	holds                 []*wire.BackupHold
	// The marks and the offsets of all the files.
	marks   []byte
	offsets runstore.OffsetsList
	// If they are a job's inputs: the job, its tampv1.Job's InputsHash as this replica has it, and scratch.
	job        *Job
	inputsHash uint64
	path       []byte
}

// leaving's result lasts until it is next called.
func (hs *holdSet) leaving(packed string) *leavingRuns {
	return hs.leavingRuns.read(packed, hs.backups.InForce(), nil)
}

func (l *leavingRuns) read(packed string, holds []*wire.BackupHold, job *Job) *leavingRuns {
	*l = leavingRuns{packed: packed, names: l.names[:0], marks: l.marks[:0], holds: holds, job: job, path: l.path, facts: Facts{TombstoneMs: runstore.Never}}
	for run := range runstore.Each(packed) {
		of := run.Facts()
		l.facts.TakeRows(of)
		l.probe.See(run, &of)
		if l.job != nil {
			l.pairs.See(l.job.Table.NewestWins(), run.Cell, run.Bytes, &of)
		}
		if l.Runs == 0 {
			l.facts.First = of.First
		}
		l.facts.Last = of.Last
		l.count(run, l)
	}
	return l
}

func (l *leavingRuns) see(f *File) {
	if l.job != nil {
		l.path = l.job.Table.state.Names().AppendPath(l.path[:0], f.Origin, f.Name)
		l.inputsHash += tampv1.HashPath(l.path)
	}
	l.offsets.Add(f)
	if l.marks = runstore.AppendMark(l.marks, f); !table.InBackup(l.holds, f.Origin) {
		l.names = garbage.AppendFile(l.names, f.Origin, f.Name)
		l.garbage++
		l.garbageBytes += f.Bytes
	}
}

// discard makes garbage of runs. They are deleted only once their successor's files are in the store.
func (ap *applier) discard(t *Table, runs *leavingRuns, by Successor) {
	if runs.garbage < runs.Files {
		if runs.Files > 1 && by.At.Position != 0 && ap.Level() >= wire.Level5 {
			ap.discardInOrder(t, runs, by)
			return
		}
		ap.keepForBackups(t, runs, by)
	}
	if runs.garbage > 0 {
		ap.addGarbage(t, runs.names, runs.garbage, runs.garbageBytes, by)
	}
}

// dueBeforeMs returns the latest time of removal whose garbage is due. A change of the delay
// also applies to garbage that is already waiting. A reader may list removed files until the entry that removes
// them is applied, which can be MaxClockLeadMs after that entry's time.
func (hs *holdSet) dueBeforeMs() int64 {
	return hs.timeMs - MaxClockLeadMs - int64(hs.deleteDelayMs())
}

// addGarbage records the removal of some files, whose names garbage.AppendFile has packed.
func (ap *applier) addGarbage(t *Table, names []byte, files, bytes uint64, by Successor) {
	ap.touch(t)
	ap.buf = append(garbage.AppendHead(ap.buf[:0], garbage.Record{RemovedMs: ap.timeMs, Bytes: bytes, Stamp: ap.lastCounter, By: by}), names...)
	t.state.Garbage.Append(ap.buf, files, bytes)
	if t.state.Garbage.Last() == t.state.Garbage.Collected()+1 {
		ap.tables.indexGarbage(t)
	}
	ap.gauges.garbage += int64(files)
	ap.lastRemovalMs = ap.timeMs
}

func (ap *applier) collected(req *wire.Collected) *wire.Outcome {
	t := ap.tables.table(TableID(req.GetTable()))
	if t == nil && !ap.tables.forgotten(TableID(req.GetTable())) {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "there is no table with id %d", req.GetTable())
	}
	if t == nil || req.GetIncarnation() != ap.Incarnation() {
		return &wire.Outcome{}
	}
	ap.touch(t)
	if head, ok := t.state.GarbageHead(); ok {
		ap.tables.dueGarbage.Delete(head)
		ap.tables.blockedGarbage.Delete(head)
	}
	before := t.state.Garbage.Totals()
	req = &wire.Collected{Through: min(req.GetThrough(), ap.history.deletableThrough(t)), Hold: req.GetHold(), Freed: req.GetFreed(), Mended: req.GetMended()}
	t.state.Garbage.Collect(req, func(r garbage.Record) {
		ap.forgetPacked(t, r)
		if t.state.ImportedRuns > 0 && !t.state.Borrowed {
			ap.tables.keepUnneeded(t, r)
		}
	})
	ap.gauges.garbage += int64(t.state.Garbage.Totals().Files - before.Files)
	ap.gauges.held += int64(t.state.Garbage.Totals().HeldFiles - before.HeldFiles)
	ap.tables.indexGarbage(t)
	ap.noteIfSpent(t)
	return &wire.Outcome{}
}
