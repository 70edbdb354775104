package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// undo drops the manifest's tables and frees their paths, unless any of the tables has been used.
func (c *importCmd) undo(ctx context.Context, out *console, conn *connection, tables []*importing) error {
	silent := newProgressBar(out.stderr, "", 0)
	err := eachTable(ctx, conn, tables, silent, func(t *importing, ctx context.Context, conn *connection, _ *progressBar) error {
		if err := t.judgeUndo(ctx, conn); err != nil || t.id == 0 || c.Prefix == "" {
			return err
		}
		return c.checkAllInFolder(ctx, conn)
	})
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	var found []*importing
	for _, t := range tables {
		if t.id != 0 {
			found = append(found, t)
		}
	}
	if c.DryRun {
		fmt.Fprintf(out.stdout, "This would drop %s, and delete no object. Nothing was changed.\n", words.Plural(len(found), "table"))
		return nil
	}
	err = eachTable(ctx, conn, found, silent, func(t *importing, ctx context.Context, conn *connection, _ *progressBar) error {
		ctx, cancel := conn.Bound(ctx)
		defer cancel()
		_, err := conn.Import(ctx, &tampv1.ImportRequest{Table: t.Name, Id: t.id, Undo: true})
		return err
	})
	if err != nil {
		return fmt.Errorf("%w\nPart of the import may be undone. Run the same command again to go on", err)
	}
	fmt.Fprintf(out.stdout, "Dropped %s. The objects are as they were, and may be imported again.\n", words.Plural(len(found), "table"))
	return nil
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
	t.id = judged.GetTable().GetId()
	return err
}

func (f prefixFlags) checkAllInFolder(ctx context.Context, conn *connection) error {
	err := eachLiveRun(ctx, conn, f.Table, func(run *tampv1.Run) error {
		for _, file := range run.Files {
			if !strings.HasPrefix(file.Path, f.folder()) {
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
