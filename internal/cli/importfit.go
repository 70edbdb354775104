package cli

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/quarrystone/tamp/internal/cli/manifest"
	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file checks that what an import adds fits with what its table already has.

func cellOf(run *tampv1.Run) catalog.Cell {
	return catalog.Cell{Partition: run.GetPartition(), Window: run.GetWindow()}
}

// eachLiveRun visits one version of a table, whose listing may be too large to hold or to fetch within the timeout.
// Its import may be unfinished.
func eachLiveRun(ctx context.Context, conn *connection, table string, visit func(*tampv1.Run) error) error {
	return conn.listPatiently(ctx, &tampv1.ListFilesRequest{Table: table, Unfinished: true}, func(part *tampv1.Listing) error {
		if part.GetTable().GetSpec().GetRestoring() != "" {
			return fmt.Errorf(`table %q is only part-way through its restore; if that was interrupted, repeat "tamp table restore"`, table)
		}
		for _, run := range part.Runs {
			if err := visit(run); err != nil {
				return err
			}
		}
		return nil
	})
}

// checkGoesOn refuses to end an unfinished import with another manifest, which would pass off a part of the first as all of it.
// The right one names the run that came last. One with no runs gives the import up.
func (t *importing) checkGoesOn(ctx context.Context, conn *connection) error {
	if !t.unfinished || len(t.Runs) == 0 {
		return nil
	}
	var last *tampv1.Run
	err := eachLiveRun(ctx, conn, t.Name, func(run *tampv1.Run) error {
		if run.Position > last.GetPosition() && !conn.isOwn(run.Files[0]) {
			last = run
		}
		return nil
	})
	if err != nil || last == nil {
		return err
	}
	isLast := func(f *tampv1.File) bool { return f.Path == last.Files[0].Path }
	if slices.ContainsFunc(t.Runs, func(run manifest.Run) bool { return slices.ContainsFunc(run.Decode().Files, isLast) }) {
		return nil
	}
	return fmt.Errorf("table %q has an unfinished import of another manifest, which names %q. Import that one again first, "+
		"or give up on its rest by importing a manifest with only the table's spec", t.Name, last.Files[0].Path)
}

// checkRetention refuses a table that would drop windows which the manifest's would keep.
func (t *importing) checkRetention() error {
	span := func(r *tampv1.Retention) uint64 { return r.GetSeconds() + r.GetWindowSeconds() }
	has, wants := t.retention, t.Retention
	var keeps string
	switch {
	case has == nil || has.Paused:
	case wants == nil && t.Whole || wants.GetPaused():
		keeps = "for ever"
	case span(wants) > span(has):
		keeps = fmt.Sprint("for ", period(span(wants)))
	}
	if keeps == "" {
		return nil
	}
	return fmt.Errorf(`table %q drops windows after %v, and the manifest keeps them %s: first change or end that with "tamp table retain"`, t.Name, period(span(has)), keeps)
}

// checkFit is for a table that exists. It may have been filled from an earlier export of the same table.
func (t *importing) checkFit(ctx context.Context, conn *connection) error {
	if err := t.checkRetention(); err != nil || !t.Whole {
		return err
	}
	// Merges here only lessen a cell's rows. So one with more than its runs that are already imported has others, which the export no longer names.
	spare := map[catalog.Cell]int64{}
	for sign, runs := range map[int64][]manifest.Run{1: t.Runs, -1: t.fresh} {
		for _, encoded := range runs {
			run := encoded.Decode()
			spare[cellOf(run)] += sign * rowsIn(run)
		}
	}
	namesAll, err := t.namesAllImported(ctx, conn)
	if err != nil {
		return err
	}
	merged := map[catalog.Cell]bool{}
	err = eachLiveRun(ctx, conn, t.Name, func(run *tampv1.Run) error {
		expired := t.Retention != nil && run.Window < t.Retention.Cutoff
		// Nothing says which imported runs a merge here has taken in, so none may be missing.
		isOwn := slices.ContainsFunc(run.Files, conn.isOwn)
		if isOwn {
			merged[cellOf(run)] = true
		}
		// A table that has been written to takes no new run, so a manifest that adds none is all that meets its own files.
		if expired || isOwn && namesAll && len(t.fresh) == 0 {
			return nil
		}
		if spare[cellOf(run)] -= rowsIn(run); spare[cellOf(run)] >= 0 && (namesAll || !isOwn) {
			return nil
		}
		return fmt.Errorf("table %q may have rows in partition %q and window %d that this export does not name. They may have been merged or removed since an earlier export, "+
			"and would then count twice or come back: undo the earlier import, or import into a new table", t.Name, run.Partition, run.Window)
	})
	if err != nil {
		return err
	}
	// A run counts as imported even once it has been dropped, and its path is never imported again.
	for _, encoded := range t.Runs {
		if cell := cellOf(encoded.Decode()); spare[cell] > 0 && !merged[cell] && !t.expiresInBoth(cell.Window) {
			return fmt.Errorf("table %q no longer has rows in partition %q and window %d that this export names. They were imported, "+
				"and have since been dropped, removed or merged away: undo the earlier import, or import into a new cluster", t.Name, cell.Partition, cell.Window)
		}
	}
	return nil
}

// expiresInBoth reports whether the manifest's retention drops a window, or is about to. A running one here is no shorter.
func (t *importing) expiresInBoth(window int64) bool {
	return t.Retention != nil && window < t.Retention.Cutoff || t.retention != nil && !t.retention.Paused && window < t.retention.Cutoff
}

// namesAllImported reports whether the manifest has every run that was ever imported into the table.
func (t *importing) namesAllImported(ctx context.Context, conn *connection) (bool, error) {
	ctx, cancel := conn.bound(ctx)
	defer cancel()
	judged, err := conn.Import(ctx, &tampv1.ImportRequest{Table: t.Name, Id: t.id, DryRun: true})
	return judged.GetTable().GetImportedRuns() <= uint64(len(t.Runs)-len(t.fresh)), err
}

func (c *connection) isOwn(f *tampv1.File) bool {
	return strings.HasPrefix(f.Path, c.node.GetSettings().GetRoot()+"/")
}

func rowsIn(run *tampv1.Run) (rows int64) {
	for _, f := range run.Files {
		rows += int64(f.Rows)
	}
	return rows
}

// checkNewest refuses a folder's new files if they would hide files of a newest-wins table that nothing shows to be older.
func (t *importing) checkNewest(ctx context.Context, conn *connection) error {
	if t.id == 0 || len(t.fresh) == 0 || t.spec.MergeRule == tampv1.MergeRule_MERGE_RULE_APPEND_ONLY {
		return nil
	}
	firstName := map[catalog.Cell]string{}
	for _, encoded := range slices.Backward(t.fresh) {
		run := encoded.Decode()
		firstName[cellOf(run)] = run.Files[0].Path
	}
	rivals := map[catalog.Cell][]*tampv1.File{}
	err := eachLiveRun(ctx, conn, t.Name, func(run *tampv1.Run) error {
		for _, file := range run.Files {
			if !t.NewestByName || conn.isOwn(file) || compareNames(file.Path, firstName[cellOf(run)]) > 0 {
				rivals[cellOf(run)] = append(rivals[cellOf(run)], file)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	// In order of first keys, each place has the file that reaches furthest of all those so far.
	furthest := map[catalog.Cell][]*tampv1.File{}
	for cell, files := range rivals {
		slices.SortFunc(files, func(a, b *tampv1.File) int { return bytes.Compare(a.MinKey, b.MinKey) })
		reach := slices.Clone(files)
		for i := 1; i < len(reach); i++ {
			if bytes.Compare(reach[i-1].MaxKey, reach[i].MaxKey) > 0 {
				reach[i] = reach[i-1]
			}
		}
		furthest[cell] = reach
	}
	for _, encoded := range t.fresh {
		run := encoded.Decode()
		file, files, reach := run.Files[0], rivals[cellOf(run)], furthest[cellOf(run)]
		n := sort.Search(len(files), func(i int) bool { return bytes.Compare(files[i].MinKey, file.MaxKey) > 0 })
		if n > 0 && bytes.Compare(reach[n-1].MaxKey, file.MinKey) >= 0 {
			return fmt.Errorf("%q may share keys with %q, which the table already has, and would count as newer. If their names say so, add --newest-by-name to --prefix. "+
				"Otherwise import the older files first, or write a manifest", file.Path, reach[n-1].Path)
		}
	}
	return nil
}
