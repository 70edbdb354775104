package catalog

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestADeletionIsErasedOnlyOnceItsReleasedFilesAreGone(t *testing.T) {
	t.Parallel()
	c := &backedUp{Catalog: New(0, 1, nil)}
	applyLines(t, c.Catalog, `create_table {spec {name: "t" format: "f"}}`, `import {table: "t" id: 64 runs {window: 1 old(a)}}`)
	c.act(t, "delete drop1 finish")
	collect := func() {
		table := c.Reader().Table("t")
		c.applier.touch(table)
		table.state.Garbage.Collect(&wire.Collected{Through: table.state.Garbage.Last()}, func(r garbage.Record) { c.state.tables.keepUnneeded(table, r) })
	}
	collect()
	applyLines(t, c.Catalog, `release_unneeded {id: 64 through: 1}`)
	if d := c.lastDeletion(); d.State != tampv1.DeletionState_DELETION_STATE_DONE || d.KeptBy != "the delete delay" {
		t.Errorf("while the file is in the store, the deletion is %v", d)
	}
	if collect(); c.lastDeletion().State != tampv1.DeletionState_DELETION_STATE_ERASED {
		t.Errorf("in the end it is %v", c.lastDeletion())
	}
}

func TestAnUndoDoesNotDiscardAnOpenDeletion(t *testing.T) {
	t.Parallel()
	c := New(0, 1, nil)
	const undo = `import {table: "t" id: 64 undo: true}`
	if applyLines(t, c, `create_table {spec {name: "t" format: "f"}}`, `import {table: "t" id: 64 runs {old(a)}}`,
		`delete_rows {table: 64 deletion {request: 1} filter {keys {}}}`, undo).GetRefusal() == nil {
		t.Fatal("the undo took the deletion with it")
	}
	if refusal := applyLines(t, c, `cancel_deletion {table: "t" request: 1}`, undo).GetRefusal(); refusal != nil {
		t.Error(refusal)
	}
}
