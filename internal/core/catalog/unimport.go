package catalog

import (
	"cmp"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An import can be undone while the table holds just what was imported. Such a table has no garbage, and the undo
// makes none, so it can never delete an object. Another table may then take the same paths.
//
// The undo is one entry in the ledger, whatever the number of paths: a mark that voids all of the table's other entries.
// The table's own shard logs it with the drop, and LedgerShard only afterwards, so no path ever has two tables.

// undoMark is the ledger's key for a table's mark. No path has a control character, so none is like it.
func undoMark(table TableID) string { return "\x00undone " + strconv.FormatUint(uint64(table), 10) }

func (l *ledger) undone(table TableID) bool {
	e, ok := l.find(xxhash.Sum64String(undoMark(table)))
	return ok && e.table == table
}

func (ts *tableSet) idToUndo(req *tampv1.ImportRequest) TableID {
	return cmp.Or(TableID(req.GetId()), ts.droppedIDs.last(req.GetTable()))
}

// judgeUndo returns a refusal, or the table as it is.
func (ts *tableSet) judgeUndo(req *tampv1.ImportRequest) *wire.Outcome {
	name := req.GetTable()
	id := ts.idToUndo(req)
	if ts.ledger.undone(id) {
		return &wire.Outcome{Table: &tampv1.Table{Id: uint64(id), Spec: &tampv1.TableSpec{Name: name}}}
	}
	t := ts.Table(name)
	if t == nil || t.state.TableID != TableID(req.GetId()) {
		return noTable(name)
	}
	var use string
	switch {
	case !t.state.TakesImports():
		use = "it has been written to"
	case t.state.Size.Runs != t.state.ImportedRuns || t.state.Garbage.Last() > 0 || t.state.Kept.Files > 0 || t.Tidying():
		use = "some of its files have been merged or removed"
	case len(t.state.Deletions.GetOpen()) > 0 && (req.GetDryRun() || ts.Level() >= wire.Level4):
		use = `a deletion is open, and its rows would stay in the objects; if that is meant, first cancel it with "tamp table deletions --cancel"`
	case t.overtook(req):
		use = "another import has added to it meanwhile"
	case t.pins.Len() > 0:
		use = "a reader has it pinned"
	case t.state.DeletingPaused:
		use = `its deleting is paused, as it is for an export; if nothing needs that, first run "tamp resume --deleting" on it`
	default:
		return &wire.Outcome{Table: t.Info()}
	}
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the import into table %q cannot be undone: %s", name, use)
}

// undoImport takes a table that judgeUndo has passed.
func (ap *applier) undoImport(tbl *tampv1.Table) *wire.Outcome {
	if id := tbl.GetId(); !ap.tables.ledger.undone(TableID(id)) {
		t := ap.tables.table(TableID(id))
		ap.tables.ledger.set(undoMark(TableID(id)), ledgerEntry{table: TableID(id)})
		ap.touch(t)
		ap.tables.discardList(&t.state.RunList) // So that the drop finds no file to make garbage of.
		ap.tables.setSize(t, table.Size{}, 0)
		ap.dropTable(&tampv1.DropTableRequest{Table: t.state.Spec.GetName(), Id: id})
	}
	return &wire.Outcome{Table: tbl}
}
