package catalog

import (
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// pausesDropped reports whether a recovery pauses deleting in a dropped table. Its files may be the last copy of rows that the
// operator wants back: a restore to a backup, for example, drops each table that was made after it.
func (ap *applier) pausesDropped(t *Table) bool {
	return ap.Level() >= wire.Level5 && ap.HasStore() && t.state.ForgetMs == 0
}

// resumeDropped ends such a pause. It returns nil for any other request, to which a dropped table is absent as usual.
func (ap *applier) resumeDropped(req *tampv1.AlterTableRequest) *wire.Outcome {
	if ap.Level() < wire.Level5 || req.DeletingPaused == nil || req.GetDeletingPaused() {
		return nil
	}
	resume := &tampv1.AlterTableRequest{Table: req.GetTable(), Id: req.GetId(), Revision: req.GetRevision(), DeletingPaused: req.DeletingPaused}
	t := ap.tables.table(TableID(req.GetId()))
	if t == nil || !t.state.Dropped || t.state.Spec.GetName() != req.GetTable() || t.state.Revision != req.GetRevision() || req.SizeVT() != resume.SizeVT() {
		return nil
	}
	// The revision stays, so that a repeat succeeds too. Each recovery raises it, so that a very late one does not.
	ap.touch(t)
	t.state.DeletingPaused = false
	ap.tables.indexPacks(t)
	ap.tables.suspects.Insert(t.state.TableID)
	ap.tables.unblockGarbage(t)
	return &wire.Outcome{Table: t.Info()}
}
