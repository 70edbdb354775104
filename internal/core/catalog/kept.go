package catalog

import (
	"sort"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// This file keeps the files that leave a table while a backup still names them.
//
// A backup copies no data file. Say that the backup of 12:00 names the file a, and that a merge replaces a at 12:05.
// The file then goes on the table's list of kept files, and not into the garbage. release.go makes it garbage once no
// backup names it.

// keepForBackups keeps the files that a backup names, of those leaving a table.
func (ap *applier) keepForBackups(t *Table, runs *leavingRuns, by Successor) {
	packed, holds := runs.packed, runs.holds
	k, record := table.KeptRuns{Last: holds[len(holds)-1].Number}, ap.buf[:0]
	for run := range runstore.Each(packed) {
		for f := range run.EachFile() {
			if !table.InBackup(holds, f.Origin) {
				continue
			}
			if first := firstBackupOf(holds, f); first != k.First {
				ap.keep(t, k, record)
				k.First, record = first, runstore.AppendSuccessor(record[:0], by)
			}
			record = ap.appendKept(record, f)
		}
	}
	ap.keep(t, k, record)
	ap.buf = record
}

// discardInOrder is for a job's inputs, of which backups name some. Each stretch of adjacent files that will stay equally long
// gets a record of its own, with its rank.
//
// Say that a merge took a, b and c, oldest first, and that a backup names only b. One record of garbage with a and c, beside
// a kept one with b, would not say that b overwrites a. So there are three records, with the ranks 1, 2 and 3.
//
// Those of a and c go after the delete delay, and that of b may stay for a day. So from level 6 each record says that the merge
// had the inputs a, b and c, and where its own files lay among them. A rebuild then does not take b for all that was merged.
func (ap *applier) discardInOrder(t *Table, runs *leavingRuns, by Successor) {
	var stretch struct {
		fileGroup
		kept table.KeptRuns
	}
	stretch.kept.Last = runs.holds[len(runs.holds)-1].Number
	marks, counts := by.Marks, ap.Level() >= wire.Level6 && by.Making != ""
	if counts {
		by.Making = withAllInputs(by, runs)
	}
	end := func() {
		if stretch.files == 0 {
			return
		}
		own := min(len(marks), int(stretch.files)*runstore.MarkBytes)
		by.Marks, marks = marks[:own], marks[own:]
		if by.Rank++; stretch.kept.First == noBackup {
			ap.addGarbage(t, stretch.names, stretch.files, stretch.bytes, by)
		} else {
			ap.keep(t, stretch.kept, append(runstore.AppendSuccessor(nil, by), stretch.names...))
		}
		if counts {
			by.Rank += stretch.files - 1
		}
		stretch.fileGroup = fileGroup{names: stretch.names[:0]}
	}
	for run := range runstore.Each(runs.packed) {
		for f := range run.EachFile() {
			if first := firstBackupOf(runs.holds, f); first != stretch.kept.First {
				end()
				stretch.kept.First = first
			}
			if stretch.kept.First == noBackup {
				stretch.fileGroup = stretch.with(f.Origin, f.Name, f.Bytes)
			} else {
				stretch.names, stretch.files = ap.appendKept(stretch.names, f), stretch.files+1
			}
		}
	}
	end()
}

// Every record of a job's inputs names them all, unless that takes more bytes than this. It is about 100 of Tamp's own files.
const maxRepeatedNameBytes = 2048

// withAllInputs returns a job's making for records that each have only some of its inputs. The successor has the marks of all.
func withAllInputs(by Successor, inputs *leavingRuns) string {
	making := runstore.ParseMaking(by.Making)
	if making.InputFiles, making.InputNames = inputs.Files, namesOfInputs(inputs); making.InputNames != "" {
		making.InputMarks = by.Marks
	}
	return string(runstore.AppendMaking(nil, making))
}

// namesOfInputs packs them all, or returns "" if they are too long to repeat.
func namesOfInputs(inputs *leavingRuns) string {
	var names []byte
	for run := range runstore.Each(inputs.packed) {
		for f := range run.EachFile() {
			if names = garbage.AppendFile(names, f.Origin, f.Name); len(names) > maxRepeatedNameBytes {
				return ""
			}
		}
	}
	return string(names)
}

// Backups are numbered from 1.
const noBackup = 0

// firstBackupOf returns the number of the oldest backup that names a live file, or noBackup.
func firstBackupOf(holds []*wire.BackupHold, f *File) uint64 {
	if !table.InBackup(holds, f.Origin) {
		return noBackup
	}
	return holds[sort.Search(len(holds), func(i int) bool { return table.InBackup(holds[:i+1], f.Origin) })].Number
}

// appendKept packs a file as a run of its own, with only its origin, name and size. From level 5 it has its checksum
// too, so that the collector can compare it: see keptcopies.go in package collect.
func (ap *applier) appendKept(record []byte, f *File) []byte {
	slim := File{Name: f.Name, Bytes: f.Bytes, Optional: runstore.Optional{Maker: runstore.Maker{Origin: f.Origin}}}
	if ap.Level() >= wire.Level5 && f.Has(runstore.HasChecksum) {
		slim.Flags, slim.Checksum = runstore.HasChecksum, f.Checksum
	}
	return runstore.AppendPartial(record, Place{}, []File{slim})
}

func (ap *applier) keep(t *Table, k table.KeptRuns, record []byte) {
	switch k.Record = string(record); {
	case k.Record == "":
	case k.Last >= t.state.Kept.Recent.LastBackup:
		ap.addKept(t, &t.state.Kept.Recent, k)
	default:
		ap.addKept(t, &t.state.Kept.Lingering, k)
	}
}

func (ap *applier) addKept(t *Table, q *table.KeptQueue, k table.KeptRuns) {
	ap.touch(t)
	before := t.state.Kept.Files
	if t.state.Kept.Add(q, k); t.state.Kept.Records() == 1 {
		ap.tables.keeping.Insert(t.state.TableID)
	}
	ap.gauges.kept += int64(t.state.Kept.Files - before)
}

// takeKept takes records off the front of a queue, and shows each to a function that may add more.
func (ap *applier) takeKept(t *Table, q *table.KeptQueue, records uint64, taken func(table.KeptRuns)) {
	if records == 0 {
		return
	}
	ap.touch(t)
	q.Drop(q.Dropped()+records, func(_ uint64, packed string) {
		k := table.ParseKept(packed)
		files := k.Count()
		t.state.Kept.Files, t.state.Kept.Bytes, ap.gauges.kept = t.state.Kept.Files-files, t.state.Kept.Bytes-k.Bytes(), ap.gauges.kept-int64(files)
		taken(k)
	})
	if q.Len() == 0 {
		q.LastBackup = 0
	}
	if t.state.Kept.Records() == 0 {
		ap.tables.keeping.Delete(t.state.TableID)
	}
}
