package catalog

import (
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// PausedByOperator reports which of a table's pauses someone is expected to end. Those of an exported table are meant to last.
func (t *tableState) PausedByOperator() (merging, deleting bool) {
	return t.mergingPaused && !t.exported, t.deletingPaused && !t.exported
}

// pausesDropped reports whether a recovery pauses deleting in a dropped table. Its files may be the last copy of rows that the
// operator wants back: a restore to a backup, for example, drops each table that was made after it.
func (c *Catalog) pausesDropped(t *Table) bool {
	return c.Level() >= wire.Level5 && c.HasStore() && t.forgetMs == 0
}

// DroppedAndPaused reports whether such a pause still holds back any file.
func (t *tableState) DroppedAndPaused() bool { return t.dropped && t.deletingPaused && t.forgetMs == 0 }

// resumeDropped ends such a pause. It returns nil for any other request, to which a dropped table is absent as usual.
func (c *Catalog) resumeDropped(req *tampv1.AlterTableRequest) *wire.Outcome {
	if c.Level() < wire.Level5 || req.DeletingPaused == nil || req.GetDeletingPaused() {
		return nil
	}
	resume := &tampv1.AlterTableRequest{Table: req.GetTable(), Id: req.GetId(), Revision: req.GetRevision(), DeletingPaused: req.DeletingPaused}
	t := c.table(TableID(req.GetId()))
	if t == nil || !t.dropped || t.spec.GetName() != req.GetTable() || t.revision != req.GetRevision() || req.SizeVT() != resume.SizeVT() {
		return nil
	}
	// The revision stays, so that a repeat succeeds too. Each recovery raises it, so that a very late one does not.
	c.touch(t)
	t.deletingPaused = false
	c.suspects.Insert(t.table)
	c.unblockGarbage(t)
	return &wire.Outcome{Table: t.Info()}
}
