package catalog

import (
	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An imported object that leaves its table takes the way of any garbage, but the collector is not
// given its path. So it becomes unneeded just when a file of Tamp's own would have been deleted.
// A release makes it garbage again, and this time the collector deletes it.

// One command releases about this many paths.
const releaseUnneededFiles = 4096

func init() {
	register[*wire.Command_ReleaseUnneeded]((*wire.Command).GetReleaseUnneeded, command[*tampv1.ReleaseUnneededRequest]{
		gate:  (*shardState).RefuseWrite,
		check: unchecked[*tampv1.ReleaseUnneededRequest], tableID: (*tampv1.ReleaseUnneededRequest).GetId, apply: (*applier).releaseUnneeded,
		needs: func(la *lookahead, req *tampv1.ReleaseUnneededRequest) {
			if t := la.tables.table(TableID(req.GetId())); t != nil {
				t.state.UnneededLog.NeedsOfCollect(min(req.GetThrough(), t.state.UnneededLog.Collected()+releaseUnneededFiles))
			}
		},
	})
}

// keepUnneeded keeps the imported objects of a garbage record that was collected.
func (ts *tableSet) keepUnneeded(t *Table, record garbage.Record) {
	var files uint64
	ts.buf = garbage.AppendHead(ts.buf[:0], record)
	for from, path := range record.Files {
		if from == table.ImportedOrigin {
			ts.buf, files = garbage.AppendFile(ts.buf, from, path), files+1
		}
	}
	if files > 0 {
		t.state.UnneededLog.Append(ts.buf, files, record.Bytes)
		ts.withUnneeded.Insert(t.state.TableID)
	}
}

// releaseUnneeded keeps each record's successor, which may have gone missing since it was checked.
func (ap *applier) releaseUnneeded(req *tampv1.ReleaseUnneededRequest) *wire.Outcome {
	t := ap.tables.table(TableID(req.GetId()))
	if t == nil {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "there is no table with id %d", req.GetId())
	}
	if req.GetThrough() > t.state.UnneededLog.Last() {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "no list of table %d's unneeded objects reaches %d: list them again", t.state.TableID, req.GetThrough())
	}
	ap.touch(t)
	through, files := t.state.UnneededLog.Collected(), uint64(0)
	if through < req.GetThrough() {
		t.state.UnneededLog.Packed(func(number uint64, body string) bool {
			through, files = number, files+garbage.Parse(body).CountFiles()
			return through < req.GetThrough() && files < releaseUnneededFiles
		})
	}
	t.state.UnneededLog.Collect(&wire.Collected{Through: through}, func(record garbage.Record) {
		var names []byte
		for _, path := range record.Files {
			names = garbage.AppendFile(names, table.ReleasedOrigin, path)
		}
		ap.addGarbage(t, names, record.CountFiles(), 0, record.By) // Their sizes are not kept.
	})
	if files > 0 && len(t.state.Deletions.GetEnded()) > 0 && ap.Level() >= wire.Level4 {
		// They waited for these objects, and now wait for that garbage.
		ended := ap.changeDeletions(t).Ended
		for i := range ended {
			ended[i] = copyOfDeletion(ended[i])
			ended[i].LastGarbage = t.state.Garbage.Last()
		}
	}
	if t.state.UnneededLog.Totals().Files == 0 {
		ap.tables.withUnneeded.Delete(t.state.TableID)
	}
	return &wire.Outcome{Table: t.Info(), Unfinished: through < req.GetThrough()}
}

// WithUnneeded yields the tables with higher ids that have unneeded objects, dropped ones too, by rising id.
func (rd *Reader) WithUnneeded(after TableID) func(yield func(*Table) bool) {
	return rd.ahead.tablesOf(&rd.tables.withUnneeded, after)
}
