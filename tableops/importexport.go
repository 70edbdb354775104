package tableops

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/manifest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A table may have been filled from an earlier export. A fresh one adds to it only if the table provably has just the rows of
// the runs that are already imported. That follows from two things:
//
//   - Every row comes from such a run. Either the export names all that were ever imported, or it names every live file.
//     The cluster itself adds no run to a table that has been written to.
//   - Each cell has as many rows as those runs. Rows can only leave, so none has.
//
// Rows that a merge has dropped cannot be told from rows that were removed, so they too cause a refusal.

// checkExport is for a table that exists.
func (t *importing) checkExport(ctx context.Context, conn *connection) error {
	lacking := map[catalog.Cell]int64{}
	for sign, runs := range map[int64][]manifest.Run{1: t.Runs, -1: t.fresh} {
		for _, encoded := range runs {
			run := encoded.Decode()
			lacking[t.cellOf(run)] += sign * rowsIn(run)
		}
	}
	isNamed, err := t.namedFiles(ctx, conn)
	if err != nil {
		return err
	}
	used := map[catalog.Cell]bool{}
	var stranger *tampv1.Run
	err = eachLiveRun(ctx, conn, t.Name, func(run *tampv1.Run) error {
		if t.Retention != nil && run.LastWindow() < t.Retention.Cutoff {
			return nil
		}
		lacking[t.cellOf(run)] -= rowsIn(run)
		for _, f := range run.Files {
			if conn.isOwn(f) {
				used[t.cellOf(run)] = true
			}
			if stranger == nil && !isNamed(f) {
				stranger = run
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if stranger != nil {
		return fmt.Errorf("table %q may have rows in partition %q and window %d that this export does not name. They may have been merged or removed since an earlier export, "+
			"and would then count twice or come back: %s", t.Name, stranger.Partition, stranger.Window, t.wayToStartAgain(ctx, conn))
	}
	// An export that adds nothing may be a repeat, into a table that has been in use since.
	t.uncompared = len(t.fresh) == 0 && len(used) > 0
	// A run counts as imported even once it has been dropped, and its path is never imported again.
	for _, encoded := range t.Runs {
		run := encoded.Decode()
		cell := t.cellOf(run)
		mayHaveShrunk := t.uncompared && used[cell] && t.spec.GetMergeRule() != tampv1.MergeRule_MERGE_RULE_APPEND_ONLY
		if lacking[cell] > 0 && !mayHaveShrunk && !t.expiresInBoth(run.LastWindow()) {
			return markf(ErrRowsGone, "table %q no longer has rows in partition %q and window %d that this export names. They were imported, "+
				"and have since been dropped, removed or merged away: %s", t.Name, cell.Partition, cell.Window, t.wayToStartAgain(ctx, conn))
		}
	}
	return nil
}

// cellOf returns the table's cell for a run. It may have joined more than the export's table had.
func (t *importing) cellOf(run *tampv1.Run) catalog.Cell {
	window, _ := t.joining.HomeOf(run.Partition, run.Window)
	return catalog.Cell{Partition: run.Partition, Window: window}
}

// namedFiles returns a test of whether a live file has no imported rows but the export's.
func (t *importing) namedFiles(ctx context.Context, conn *connection) (func(*tampv1.File) bool, error) {
	imported, err := t.importedRuns(ctx, conn)
	if err != nil {
		return nil, err
	}
	switch {
	case imported == 0 && len(t.Runs) == 0:
		return conn.isOwn, nil
	case imported > 0 && imported == uint64(len(t.Runs)-len(t.fresh)):
		return func(*tampv1.File) bool { return true }, nil
	}
	paths := map[string]bool{}
	for _, encoded := range t.Runs {
		for _, f := range encoded.Decode().Files {
			paths[f.Path] = true
		}
	}
	return func(f *tampv1.File) bool { return paths[f.Path] }, nil
}

// expiresInBoth reports whether the manifest's retention drops a window, or is about to. A running one here is no shorter.
func (t *importing) expiresInBoth(window int64) bool {
	return t.Retention != nil && window < t.Retention.Cutoff || t.retention != nil && !t.retention.Paused && window < t.retention.Cutoff
}

// wayToStartAgain advises an undo only if the cluster would take it. Nothing else frees the imported paths for a new table.
func (t *importing) wayToStartAgain(ctx context.Context, conn *connection) string {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	if _, err := conn.Import(ctx, &tampv1.ImportRequest{Table: t.Name, Id: t.id, Undo: true, DryRun: true}); err != nil {
		return "import it into a new cluster"
	}
	line, _ := json.Marshal(map[string]map[string]string{"spec": {"name": t.Name, "format": t.spec.GetFormat()}}) // Strings always marshal.
	return fmt.Sprintf(`first run "tamp import --undo" on a manifest with only the line %s`, line)
}

func rowsIn(run *tampv1.Run) (rows int64) {
	for _, f := range run.Files {
		rows += int64(f.Rows)
	}
	return rows
}
