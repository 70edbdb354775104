package tableops

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/manifest"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// UndoImport drops the tables of a manifest or a folder, and frees their paths for another import. It deletes no object.
// Nothing changes if any of them has been written to or merged, or has other files too. It returns the tables that
// it dropped, or in a dry run, would drop. After [ErrUnfinished], repeat it.
func (c Cluster) UndoImport(ctx context.Context, o ImportOptions) (dropped []string, err error) {
	conn, err := c.connect(ctx)
	if err != nil {
		return nil, err
	}
	tables, err := o.planUndo(ctx, conn)
	if err != nil {
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	if !o.DryRun {
		if err := eachTable(ctx, tables, func(ctx context.Context, t *importing) error { return t.undo(ctx, conn) }); err != nil {
			return nil, marked{ErrUnfinished, err}
		}
	}
	for _, t := range tables {
		dropped = append(dropped, t.Name)
	}
	return dropped, nil
}

// planUndo returns the tables that have something to undo.
func (o ImportOptions) planUndo(ctx context.Context, conn *connection) (tables []*importing, err error) {
	if err := o.check(); err != nil {
		return nil, err
	}
	if o.Folder != nil {
		tables = []*importing{{Table: &manifest.Table{Name: o.Folder.Table}}}
	} else if tables, err = o.read(conn); err != nil {
		return nil, err
	}
	err = eachTable(ctx, tables, func(ctx context.Context, t *importing) error {
		if err := t.judgeUndo(ctx, conn); err != nil || t.id == 0 || o.Folder == nil {
			return err
		}
		return o.Folder.checkAllInFolder(ctx, conn, t.id)
	})
	return slices.DeleteFunc(tables, func(t *importing) bool { return t.id == 0 }), err
}

func (t *importing) undo(ctx context.Context, conn *connection) error {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	_, err := conn.importGuarded(ctx, &tampv1.ImportRequest{Table: t.Name, Id: t.id, Incarnation: t.incarnation, Undo: true, CheckedRuns: t.checkedRuns})
	return err
}

// judgeUndo leaves the id at 0 if there is nothing to undo, as for a table that an interrupted import never made.
func (t *importing) judgeUndo(ctx context.Context, conn *connection) error {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	table, err := conn.GetTable(ctx, t.Name)
	if err != nil && !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
		return err
	}
	if files := filesIn(t.Runs); len(t.Runs) > 0 && table.GetFiles() > uint64(files) {
		return fmt.Errorf("table %q has %s, and the manifest names only %s. An undo takes them all: give a manifest that has them all, or only the table's spec",
			t.Name, words.Plural(table.GetFiles(), "file"), words.Count(files))
	}
	judged, err := conn.Import(ctx, &tampv1.ImportRequest{Table: t.Name, Id: table.GetId(), Undo: true, DryRun: true})
	if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
		return nil
	}
	t.incarnation = table.GetIncarnation()
	t.id, t.checkedRuns = judged.GetTable().GetId(), new(table.GetRuns()) // It has only imported ones.
	return err
}

func (f Folder) checkAllInFolder(ctx context.Context, conn *connection, id uint64) error {
	copies := copiesFolder(conn, id)
	err := eachLiveRun(ctx, conn, f.Table, func(run *tampv1.Run) error {
		for _, file := range run.Files {
			if !strings.HasPrefix(originalOf(copies, file.Path), f.folder()) {
				return fmt.Errorf("table %q also has %q, which is not under %q. An undo takes them all: give a folder that has them all, or a manifest with only the table's spec",
					f.Table, file.Path, f.folder())
			}
		}
		return nil
	})
	if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
		return nil // An earlier try has dropped it.
	}
	return err
}
