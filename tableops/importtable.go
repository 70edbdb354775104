package tableops

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/builtin"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/manifest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An importing is one table's part of an import.
type importing struct {
	*manifest.Table
	id    uint64         // 0 if the table is yet to be made.
	fresh []manifest.Run // Those that are not yet imported.
	// spec is the table's. Checking the store adds the columns of Parquet files, which makes it differ from declared.
	spec     *tampv1.TableSpec
	declared *tampv1.TableSpec
	// declaration, if it is set, gives the table that difference together with the first runs.
	declaration *tampv1.DeclareSchemaRequest
	// retention is the table's. altered is set if an operator has changed the table, perhaps to turn that off.
	retention *tampv1.Retention
	altered   bool
	joining   *tampv1.Joining // The table's.
	// importName comes from the manifest, so that a repeat has the same.
	importName string
	edited     bool
	// unfinished is the table, if an import that may be another has not ended. givesUp is set if the manifest is meant to end that as it is.
	unfinished *tampv1.Table
	givesUp    bool
	// uncompared is set if an export adds nothing to a table that has been in use, and so may have other rows by now.
	uncompared bool
	// unordered is set if nobody has said that the runs are newer than the table's.
	unordered bool
	// incarnation is the table's when it was first seen. All that was checked, declared or added since rests on that history.
	incarnation uint32
	// ignoresPaths is set if names in paths are no columns. copies is nil unless the table imports a folder of Parquet files.
	ignoresPaths bool
	copies       *copies
	// checked is the spec that the files were checked against. It is nil if the import makes the table, which nobody can then change.
	checked *tampv1.TableSpec
	// goneOriginals is as in an ImportReport.
	goneOriginals []string
	// checkedRuns is as in an ImportRequest. It is nil if no other import could make this one wrong.
	checkedRuns *uint64
}

func filesIn(runs []manifest.Run) (files int) {
	for _, run := range runs {
		files += run.Files()
	}
	return files
}

// judge finds the runs that are left to import, and any reason why they cannot be.
func (t *importing) judge(ctx context.Context, conn *connection, done func(files int)) error {
	if err := t.find(ctx, conn); err != nil {
		return fmt.Errorf("line %d: %w", t.Line, err)
	}
	if err := t.divideLevels(); err != nil {
		return err
	}
	if t.Whole || t.Folder && t.spec.GetMergeRule() != tampv1.MergeRule_MERGE_RULE_APPEND_ONLY {
		runs, err := t.importedRuns(ctx, conn)
		if err != nil {
			return fmt.Errorf("table %q: %w", t.Name, err)
		}
		t.checkedRuns = &runs
	}
	firstFresh := map[catalog.Cell]int{}
	err := t.inBatches(ctx, conn, t.Runs, true, func(batch []manifest.Run, runs []*tampv1.Run, present []bool) error {
		for i, run := range runs {
			cell := t.cellOf(run)
			switch line := firstFresh[cell]; {
			case present[i] && line != 0 && !t.unordered: // Names in a folder give no order, except where checkNewest looks at them.
				return fmt.Errorf("line %d: the run is new, but the newer one on line %d is already imported, and an import adds only to the new end of a cell", line, batch[i].Line)
			case !present[i]:
				firstFresh[cell] = batch[i].Line
				t.addFresh(batch[i])
			}
		}
		done(filesIn(batch))
		return nil
	})
	if err != nil || t.id == 0 {
		return err
	}
	if err := t.checkGoesOn(ctx, conn); err != nil {
		return err
	}
	if err := t.checkRetention(); err != nil || !t.Whole {
		return err
	}
	return t.checkExport(ctx, conn)
}

// importedRuns counts all that the table has ever imported.
func (t *importing) importedRuns(ctx context.Context, conn *connection) (uint64, error) {
	if t.id == 0 {
		return 0, nil
	}
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	judged, err := conn.Import(ctx, &tampv1.ImportRequest{Table: t.Name, Id: t.id, DryRun: true})
	return judged.GetTable().GetImportedRuns(), err
}

// addFresh shares the manifest's list for as long as all its runs are fresh.
func (t *importing) addFresh(run manifest.Run) {
	if n := len(t.fresh); t.Runs[n] == run {
		t.fresh = slices.Clip(t.Runs[:n+1])
	} else {
		t.fresh = append(t.fresh, run)
	}
}

// find leaves an existing table's policy as it is, since an operator may have changed it after an earlier try.
func (t *importing) find(ctx context.Context, conn *connection) error {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	table, err := conn.GetTable(ctx, t.Name)
	missing := client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND)
	switch has := table.GetSpec(); {
	case missing && t.Spec == nil:
		return fmt.Errorf(`there is no table %q: make it, or add a line {"spec":{"name":…,"format":…}}`, t.Name)
	case missing:
		t.spec, t.declared = t.Spec, t.Spec
		if f, notBuiltIn := builtin.Of(t.Spec); notBuiltIn == nil {
			_, err = f.Codec(t.Spec)
			return err
		}
		return nil
	case err == nil && t.Spec != nil &&
		(has.GetFormat() != t.Spec.GetFormat() || has.GetMergeRule() != t.Spec.GetMergeRule() || !hasOptions(has, t.Spec)):
		return fmt.Errorf("table %q exists with another format, format options or merge rule than the manifest's. "+
			"If its columns have changed since an earlier import, undo that one first", t.Name)
	case err == nil && undropped(has, t.Spec) != "":
		return fmt.Errorf("the manifest's files may have the dropped column %q, and table %q exists without having dropped it: let the import create the table", undropped(has, t.Spec), t.Name)
	case err == nil && !knowsFolds(has.GetDownsampling(), t.Spec.GetDownsampling()):
		return fmt.Errorf("the manifest's rows are downsampled, and table %q exists without that rule: let the import create the table", t.Name)
	}
	t.id, t.retention, t.joining = table.GetId(), table.GetRetention(), table.GetJoining()
	t.incarnation, t.checked = cmp.Or(t.incarnation, table.GetIncarnation()), cmp.Or(t.checked, table.GetSpec())
	if table.GetImporting() && table.GetImportName() != t.importName {
		t.unfinished = table
	}
	// A new table has revision 0, and an import raises that once, when it pauses the merging.
	t.altered = table.GetRevision() > 1 || table.GetRevision() == 1 && !table.GetMergingPaused()
	t.spec, t.declared = table.GetSpec(), table.GetSpec()
	// It raises it again if it gives the length of windows. A restored table looks alike, but has runs that were not imported.
	if table.GetRevision() == 2 && table.GetMergingPaused() && table.GetUnretainedWindowSeconds() != 0 {
		var imported uint64
		imported, err = t.importedRuns(ctx, conn)
		t.altered = imported < table.GetRuns()
	}
	return err
}

// knowsFolds reports whether a table would refuse all that the one which folded some rows did, and fold them further in the same way.
func knowsFolds(table, manifest *tampv1.Downsampling) bool {
	return manifest == nil || table.GetBefore() >= manifest.Before && table.FoldsLike(manifest)
}

// hasOptions lets a Parquet table have more columns than a manifest says, since an earlier try may have declared them.
// It may have none that the manifest has dropped.
func hasOptions(table, manifest *tampv1.TableSpec) bool {
	if table.FormatOptions == manifest.FormatOptions || table.Format != parquet.Name {
		return table.FormatOptions == manifest.FormatOptions
	}
	has, err := columns.Load(table)
	given, givenErr := columns.Load(manifest)
	return err == nil && givenErr == nil && columns.Extends(manifest.FormatOptions, table.FormatOptions) &&
		!slices.ContainsFunc(given.Dropped, func(name string) bool { return has.Column(name) != nil })
}

// undropped returns a column that a manifest has dropped and a table would take from its files, or "".
func undropped(table, manifest *tampv1.TableSpec) string {
	if manifest.GetFormat() != parquet.Name {
		return ""
	}
	has, err := columns.Load(table)
	given, givenErr := columns.Load(manifest)
	if err != nil || givenErr != nil {
		return ""
	}
	for _, name := range given.Dropped {
		if !slices.Contains(has.Dropped, name) {
			return name
		}
	}
	return ""
}

// sendChecked checks the table again whenever another import has overtaken this one.
func (t *importing) sendChecked(ctx context.Context, conn *connection, done func(files int)) error {
	for {
		refusal := t.send(ctx, conn, done)
		if t.checkedRuns == nil || !client.IsRefused(refusal, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
			return refusal
		}
		if runs, err := t.importedRuns(ctx, conn); err != nil || runs == *t.checkedRuns {
			return refusal
		}
		t.fresh, t.unfinished = nil, nil
		if err := t.judge(ctx, conn, func(int) {}); err != nil {
			return err
		}
		if err := t.checkNewest(ctx, conn); err != nil {
			return err
		}
	}
}

// beforeSending is nil, except in a test that changes a table at the last moment.
var beforeSending func(table string)

func (t *importing) send(ctx context.Context, conn *connection, done func(files int)) error {
	if t.id == 0 {
		ctx, cancel := conn.Bound(ctx)
		defer cancel()
		table, err := conn.CreateTableToImport(ctx, t.Spec, t.importName)
		if err != nil {
			return err
		}
		t.id, t.incarnation = table.GetId(), table.GetIncarnation()
	}
	if err := t.declare(ctx, conn); err != nil {
		return err
	}
	if err := t.holdOptions(ctx, conn); err != nil {
		return err
	}
	if beforeSending != nil {
		beforeSending(t.Name)
	}
	err := t.inBatches(ctx, conn, t.fresh, false, func(batch []manifest.Run, _ []*tampv1.Run, _ []bool) error {
		done(filesIn(batch))
		return nil
	})
	if err != nil || t.altered || t.retention != nil || t.Retention == nil && t.WindowSeconds == 0 {
		return err
	}
	return t.retain(ctx, conn)
}

// holdOptions refuses a table that has been tied, or given another order, since the files were checked. An import that adds no
// column declares those that the table has, since the cluster refuses any declaration once the spec has changed.
func (t *importing) holdOptions(ctx context.Context, conn *connection) error {
	if len(t.fresh) == 0 || t.checked == nil || t.spec.GetFormat() != parquet.Name {
		return nil
	}
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	table, err := conn.GetTable(ctx, t.Name)
	switch {
	case err != nil || table.GetId() != t.id: // The import itself reports a table that was dropped.
		return err
	case !hasOptions(table.GetSpec(), t.checked):
		return fmt.Errorf("the format options of table %q have changed since the files were checked: repeat the import", t.Name)
	case t.declaration != nil || conn.Node.GetStoredLevel() < wire.Level5:
		return nil
	}
	same := &tampv1.DeclareSchemaRequest{Spec: table.Spec, Columns: table.Spec, AsStored: true, DryRun: true}
	answer, err := conn.DeclareSchema(ctx, same)
	if err == nil && answer.GetMisfit() == "" && !answer.GetChanged() {
		t.declaration = same
	}
	return err
}

// declare has the files' new columns go with the first runs, so that an import which is refused leaves none.
// Below level 5 it declares them at once, since no reader may see a file whose columns the table lacks.
func (t *importing) declare(ctx context.Context, conn *connection) error {
	if t.declaration = nil; t.spec.GetFormatOptions() == t.declared.GetFormatOptions() && t.spec.GetSchema() == t.declared.GetSchema() {
		return nil
	}
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	request := &tampv1.DeclareSchemaRequest{Table: t.Name, Id: t.id, Columns: t.spec, AsStored: true}
	if len(t.fresh) > 0 && conn.Node.GetStoredLevel() >= wire.Level5 {
		table, err := conn.GetTable(ctx, t.Name)
		if err != nil {
			return err
		}
		trial := &tampv1.DeclareSchemaRequest{Spec: table.Spec, Columns: t.spec, AsStored: true, DryRun: true}
		if answer, err := conn.DeclareSchema(ctx, trial); err != nil || answer.GetDeclareAtCommit() {
			t.declaration = trial
			return err
		}
	}
	answer, err := conn.DeclareSchema(ctx, request)
	if answer.GetMisfit() != "" {
		return fmt.Errorf("table %q cannot take the files: %s", t.Name, answer.GetMisfit())
	}
	return err
}

// retain keeps the manifest's cutoff. The cluster refuses an old one, so an old export loses no rows unasked.
// The length of windows is given in any case.
func (t *importing) retain(ctx context.Context, conn *connection) error {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	table, err := conn.GetTable(ctx, t.Name)
	if err != nil {
		return err
	}
	request := &tampv1.AlterTableRequest{Table: t.Name, Id: t.id, Revision: table.GetRevision(), Retention: t.Retention}
	if t.Retention != nil {
		retained, err := conn.AlterTable(ctx, request)
		if t.retention = retained.GetRetention(); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST) {
			return err
		}
	}
	if t.WindowSeconds != 0 && table.GetRetention() == nil && t.WindowSeconds != table.GetUnretainedWindowSeconds() {
		request.Retention = &tampv1.Retention{WindowSeconds: t.WindowSeconds}
		_, err = conn.AlterTable(ctx, request)
	}
	return err
}
