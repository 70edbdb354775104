package tableops

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/quarrystone/tamp/internal/manifest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ImportOptions say what Import adds, or what UndoImport takes back. Give either Manifest or Folder.
type ImportOptions struct {
	// Manifest is JSON Lines, from an export or of your own making. docs/adopting.md describes the lines.
	Manifest io.Reader
	Folder   *Folder
	// Edited takes an export whose lines were changed. Otherwise one with lost, moved or changed lines is refused.
	Edited bool
	// DryRun checks everything, and changes nothing.
	DryRun bool
	// SkipStoreCheck takes the manifest's word for each object's size, rows and keys. Parquet files' columns are read all the same, unless an export gives them.
	SkipStoreCheck bool
	// IgnorePathColumns takes a manifest's Parquet file though its path has a folder name=value, and it has no column of that name.
	// For a folder, see Folder.IgnorePathColumns.
	IgnorePathColumns bool
	// Progress is optional.
	Progress ProgressFunc
}

// An ImportReport says what an import did, or in a dry run, what it would do.
type ImportReport struct {
	// Files counts those that were added, and FilesBefore those that an earlier import had added.
	Files, FilesBefore int
	// Copies counts those of Files that are copies, made to sort their rows or to add the columns of their paths. They are in CopiesFolder.
	Copies       int
	CopiesFolder string
	// GoneOriginals were imported as copies, and have since left a folder that has new files. They share no key with those,
	// and the table keeps their rows.
	GoneOriginals []string
	// Tables are in the manifest's order.
	Tables []ImportedTable
}

// An ImportedTable is one table's part of an ImportReport.
type ImportedTable struct {
	Name string
	// GaveUp is set if a manifest with only specs ended the table's unfinished import, without the rest of that.
	GaveUp bool
	// Uncompared is set if an export added nothing to a table that has been in use, and so may have other rows by now.
	Uncompared bool
	// Retention is the table's, or nil. It is not the manifest's if that would drop rows at once, or an operator has altered the table.
	Retention, ManifestRetention *tampv1.Retention
}

// Import adds objects that are already in the store to tables, and makes those tables whose specs the manifest has.
// Nothing changes unless the whole manifest is sound, and agrees with the store. It is safe to repeat, and after
// [ErrUnfinished] a repeat goes on where it stopped. The tables' merging is left paused.
func (c Cluster) Import(ctx context.Context, o ImportOptions) (ImportReport, error) {
	conn, err := c.connect(ctx)
	if err != nil {
		return ImportReport{}, err
	}
	tables, err := o.plan(ctx, conn)
	if err != nil {
		return ImportReport{}, fmt.Errorf("nothing was changed: %w", err)
	}
	all, fresh := countFiles(tables)
	report := ImportReport{Files: fresh, FilesBefore: all - fresh}
	if t := tables[0]; t.copies != nil {
		report.Copies, report.CopiesFolder, report.GoneOriginals = len(t.copies.among(t)), t.copies.folder, t.goneOriginals
	}
	if !o.DryRun {
		if err := tables[0].copies.write(ctx, conn, tables[0], o.Progress); err != nil {
			return ImportReport{}, marked{ErrUnfinished, err}
		}
		done := o.Progress.counter(StepImport, fresh)
		if err := eachTable(ctx, tables, func(ctx context.Context, t *importing) error { return t.sendChecked(ctx, conn, done) }); err != nil {
			return ImportReport{}, marked{ErrUnfinished, err}
		}
		tables[0].copies.removeReceipts(ctx, conn)
	}
	for _, t := range tables {
		report.Tables = append(report.Tables, ImportedTable{
			Name: t.Name, GaveUp: t.unfinished != nil && t.givesUp, Uncompared: t.uncompared, Retention: t.retention, ManifestRetention: t.Retention,
		})
	}
	return report, nil
}

func countFiles(tables []*importing) (all, fresh int) {
	for _, t := range tables {
		all, fresh = all+filesIn(t.Runs), fresh+filesIn(t.fresh)
	}
	return all, fresh
}

// plan finds what is left to import, and checks it against the cluster and the store.
func (o ImportOptions) plan(ctx context.Context, conn *connection) (_ []*importing, err error) {
	if err := o.check(); err != nil {
		return nil, err
	}
	var inspected *tampv1.TableSpec
	var copied *copies
	if o.Folder != nil {
		made := &bytes.Buffer{}
		if inspected, copied, err = o.Folder.writeManifest(ctx, conn, made, o.Progress); err != nil {
			return nil, err
		}
		o.Manifest = made
	}
	tables, err := o.read(conn)
	if err != nil {
		return nil, err
	}
	all, _ := countFiles(tables)
	done, givesUp := o.Progress.counter(StepCheck, all), onlySpecs(tables)
	err = eachTable(ctx, tables, func(ctx context.Context, t *importing) error {
		// Whoever edits a folder's manifest has chosen its order.
		t.givesUp, t.unordered = givesUp, t.Folder && (!o.Edited || inspected != nil)
		return t.judge(ctx, conn, done)
	})
	for _, t := range tables {
		if err == nil {
			err = t.checkNewest(ctx, conn)
		}
	}
	if err == nil && inspected != nil && !o.Folder.OriginalsDeleted {
		tables[0].goneOriginals, err = copied.checkOverwrites(ctx, conn, tables[0])
	}
	if err == nil && inspected != nil {
		tables[0].spec, tables[0].copies = inspected, copied
	} else if err == nil && conn.HasStore() {
		err = checkObjects(ctx, conn, tables, o.SkipStoreCheck, o.Progress)
	}
	if err == nil && conn.HasStore() && !o.SkipStoreCheck {
		err = eachTable(ctx, tables, func(ctx context.Context, t *importing) error { return t.checkJoints(ctx, conn) })
	}
	return tables, err
}

func (o ImportOptions) check() error {
	if (o.Manifest == nil) == (o.Folder == nil) {
		return errors.New("give either a manifest or a folder")
	}
	return nil
}

func (o ImportOptions) read(conn *connection) ([]*importing, error) {
	read, err := manifest.Read(o.Manifest, conn.Node.GetSettings().GetRoot(), o.Edited)
	if err == nil && len(read) == 0 {
		err = errors.New("the manifest names no table")
	}
	tables := make([]*importing, len(read))
	for i, t := range read {
		tables[i] = &importing{Table: t, edited: o.Edited, ignoresPaths: o.IgnorePathColumns, importName: t.ImportName()}
	}
	return tables, err
}
