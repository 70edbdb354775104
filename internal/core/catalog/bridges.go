package catalog

import (
	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
)

// A backup keeps a file's ancestors for much longer than the garbage has the records of the merges between them.
//
// Say that the backup of 12:00 names a and b, that those are merged into x, x and c into y, and y and d into z. The record of a and b
// stays with the backup. Those of the other two merges go after the delete delay. If the store then lost z, nothing would show
// that a and b have some of its rows. The file x might as well have been removed, and then its rows must not come back.
//
// So from level 6, a merge of rows that are older than the newest backup leaves a bridge: a kept record that has no files, and only
// names the merge's inputs. It ends with that backup. The next backup names the output, so that file's own record leads on from there.

// A table's kept records number at most so many, and so many more for each kept file. So bridges grow with what backups keep,
// and not with the rate of jobs.
const spareKeptRecords, keptRecordsPerFile = 256, 16

// keepBridge follows the discarding of a merge's inputs.
func (ap *applier) keepBridge(t *Table, in *leavingRuns, making runstore.Making, by Successor) {
	through, keepsSome := t.state.KeptRowsThrough, in.garbage < in.Files
	if len(in.holds) == 0 || t.state.Kept.Files == 0 || !keepsSome && runstore.First(in.packed).Position > through {
		return
	}
	t.state.KeptRowsThrough = max(through, by.At.Position)
	if keepsSome && (in.garbage == 0 || namesOfInputs(in) != "") {
		return // The kept files' own records name every input.
	}
	if t.state.Kept.Records() >= spareKeptRecords+keptRecordsPerFile*t.state.Kept.Files {
		return
	}
	// The later inputs lead to no kept file, so they need no names.
	var names []byte
	for run := range runstore.Each(in.packed) {
		if run.Position > through {
			break
		}
		for f := range run.EachFile() {
			names = garbage.AppendFile(names, f.Origin, f.Name)
		}
	}
	if making.InputFiles, making.InputMarks, making.InputNames = in.Files, by.Marks, string(names); !keepsSome {
		making.Offsets = "" // They could double its size.
	}
	by.Making, by.Marks = string(runstore.AppendMaking(nil, making)), ""
	newest := in.holds[len(in.holds)-1].Number
	ap.keep(t, table.KeptRuns{First: newest, Last: newest}, runstore.AppendSuccessor(nil, by))
}
