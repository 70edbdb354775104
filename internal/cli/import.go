package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/builtin"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/manifest"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A batch holds a shard's loop for a few milliseconds, so other tables hardly notice an import.
	importBatchFiles     = 2000
	importBatchBytes     = 512 << 10
	importBatchSequences = 2000
	// Tables at once. A table's batches go in order, and small ones share log entries.
	parallelImports = 128
	// A table's batches of this many files take the place of one small table, so that at most 16 full batches are in flight.
	filesPerPlace = importBatchFiles * 16 / parallelImports
	// A table's batches can be judged in any order, and so this many at once.
	parallelDryRuns = 4
)

type importCmd struct {
	Manifest   string `arg:"" optional:"" anyBytes:"" help:"A JSON Lines file, or - for standard input."`
	DryRun     bool   `commandLineOnly:"" help:"Check everything, and change nothing."`
	Undo       bool   `commandLineOnly:"" help:"Drop the manifest's tables and free their paths, if nothing has been written to them or merged. No object is deleted."`
	Edited     bool   `commandLineOnly:"" help:"Take an export whose lines you have changed. Otherwise one with lost, moved or changed lines is refused."`
	CheckStore bool   `default:"true" negatable:"" commandLineOnly:"" help:"Check each object's size in the store and, in a built-in format, its rows and keys. On by default."`
	prefixFlags
	connectFlags
}

func (*importCmd) Help() string {
	return `Each line is a table's spec, or a run. A run may have a "partition" and a "window". Give a cell's runs oldest first.

  {"spec":{"name":"events","format":"sstable"}}
  {"table":"events","files":[{"path":"old/1.sst","bytes":4096,"rows":80,"min_key_text":"a","max_key_text":"m"}]}

A folder of sstables or Parquet files needs no manifest:

  tamp import --prefix old/events --table events

Nothing changes unless the whole manifest is sound, and agrees with the store. If an import is interrupted, run it again. The tables' merging is left paused. Until a table is merged or written to, --undo takes its import back.`
}

// An importing is one table's part of an import.
type importing struct {
	*manifest.Table
	id    uint64         // 0 if the table is yet to be made.
	fresh []manifest.Run // Those that are not yet imported.
	// spec is the table's. Checking the store adds the columns of Parquet files, which makes it differ from declared.
	spec     *tampv1.TableSpec
	declared *tampv1.TableSpec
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
}

func filesIn(runs []manifest.Run) (files int) {
	for _, run := range runs {
		files += run.Files()
	}
	return files
}

func (c *importCmd) Run(ctx context.Context, out *console) error {
	switch {
	case (c.Manifest == "") == (c.Prefix == ""):
		return usagef("give a manifest, or --prefix and --table")
	case c.Prefix == "" && c.prefixFlags != (prefixFlags{}):
		return usagef("--window, --newest-by-name and --print go with --prefix")
	}
	return c.stream(ctx, func(conn *connection) error {
		if c.Print {
			_, err := c.writeManifest(ctx, out, conn, out.stdout)
			return err
		}
		var all, fresh int
		tables, inspected, err := c.read(ctx, out, conn)
		if err == nil && c.Undo {
			return c.undo(ctx, out, conn, tables)
		}
		givesUp := onlySpecs(tables)
		for _, t := range tables {
			all += filesIn(t.Runs)
			t.givesUp = givesUp
		}
		if err == nil {
			err = eachTable(ctx, conn, tables, newProgressBar(out.stderr, "checked", all), (*importing).judge)
		}
		for _, t := range tables {
			fresh += filesIn(t.fresh)
			// Whoever edits a folder's manifest has chosen its order.
			if err == nil && t.Folder && (!c.Edited || inspected != nil) {
				err = t.checkNewest(ctx, conn)
			}
		}
		if err == nil && inspected != nil {
			tables[0].spec = inspected
		} else if err == nil && c.CheckStore && conn.HasStore() {
			err = checkObjects(ctx, conn, tables, newProgressBar(out.stderr, "checked in the store", fresh))
		}
		if err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
		summary := fmt.Sprintf("%s into %s", words.Plural(fresh, "file"), words.Plural(len(tables), "table"))
		if fresh < all {
			summary += fmt.Sprintf("; %s had been imported before", words.Count(all-fresh))
		}
		if c.DryRun {
			fmt.Fprintf(out.stdout, "The manifest is sound. Would import %s.\n", summary)
			return nil
		}
		if err := eachTable(ctx, conn, tables, newProgressBar(out.stderr, "imported", fresh), (*importing).send); err != nil {
			return fmt.Errorf("%w\nPart of the manifest may be imported. Run the same command again to go on", err)
		}
		fmt.Fprintf(out.stdout, "Imported %s.\n", summary)
		for _, t := range tables {
			if t.unfinished != nil && t.givesUp {
				fmt.Fprintf(out.stdout, "Gave up on the rest of the unfinished import into %q.\n", t.Name)
			}
			if t.uncompared {
				fmt.Fprintf(out.stdout, "Table %q has been merged or written to since it took these runs, so its rows were not compared with the export's.\n", t.Name)
			}
			if t.Retention != nil && t.retention == nil {
				fmt.Fprintf(out.stdout, "Table %q had a retention of %v, which is off here. To drop what has expired since, use \"tamp table retain\".\n", t.Name, period(t.Retention.GetSeconds()))
			} else if t.retention.GetPaused() {
				fmt.Fprintf(out.stdout, "The retention of table %q is paused. If %v is still right, run \"tamp resume --retention\" on it.\n", t.Name, period(t.retention.GetSeconds()))
			}
		}
		if fresh > 0 {
			fmt.Fprintln(out.stdout, `Merging is paused. Check the tables with "tamp verify", then start it with "tamp resume TABLE..." or "tamp resume --all".`)
		}
		return nil
	})
}

// read also returns, if it made the manifest itself from a folder's files, their table's spec with their columns.
func (c *importCmd) read(ctx context.Context, out *console, conn *connection) (_ []*importing, inspected *tampv1.TableSpec, err error) {
	from := out.stdin
	switch {
	case c.Prefix != "" && c.Undo:
		return []*importing{{Table: &manifest.Table{Name: c.Table}}}, nil, nil
	case c.Prefix != "":
		made := &bytes.Buffer{}
		if inspected, err = c.writeManifest(ctx, out, conn, made); err != nil {
			return nil, nil, err
		}
		from = made
	case c.Manifest != "-":
		file, err := os.Open(c.Manifest)
		if err != nil {
			return nil, nil, err
		}
		defer file.Close()
		from = file
	}
	read, err := manifest.Read(from, conn.Node.GetSettings().GetRoot(), c.Edited)
	if err == nil && len(read) == 0 {
		err = errors.New("the manifest names no table")
	}
	tables := make([]*importing, len(read))
	for i, t := range read {
		tables[i] = &importing{Table: t, edited: c.Edited, importName: nameOfImport(t)}
	}
	return tables, inspected, err
}

func eachTable(ctx context.Context, conn *connection, tables []*importing, bar *progressBar,
	do func(*importing, context.Context, *connection, *progressBar) error,
) error {
	defer bar.end()
	group, ctx := errgroup.WithContext(ctx)
	places := semaphore.NewWeighted(parallelImports)
	for _, t := range tables {
		taken := int64(max(min(filesIn(t.Runs), importBatchFiles)/filesPerPlace, 1))
		if err := places.Acquire(ctx, taken); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error {
			defer places.Release(taken)
			return do(t, ctx, conn, bar)
		})
	}
	return group.Wait()
}

// judge finds the runs that are left to import, and any reason why they cannot be.
func (t *importing) judge(ctx context.Context, conn *connection, bar *progressBar) error {
	if err := t.find(ctx, conn); err != nil {
		return fmt.Errorf("line %d: %w", t.Line, err)
	}
	firstFresh := map[catalog.Cell]int{}
	err := t.inBatches(ctx, conn, t.Runs, true, func(batch []manifest.Run, runs []*tampv1.Run, present []bool) error {
		for i, run := range runs {
			cell := t.cellOf(run)
			switch line := firstFresh[cell]; {
			case present[i] && line != 0:
				return fmt.Errorf("line %d: the run is new, but the newer one on line %d is already imported, and an import adds only to the new end of a cell", line, batch[i].Line)
			case !present[i]:
				firstFresh[cell] = batch[i].Line
				t.addFresh(batch[i])
			}
		}
		bar.add(filesIn(batch))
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
		(has.GetFormat() != t.Spec.GetFormat() || has.GetMergeRule() != t.Spec.GetMergeRule() || !hasOptions(has, t.Spec.GetFormatOptions())):
		return fmt.Errorf("table %q exists with another format, format options or merge rule than the manifest's", t.Name)
	case err == nil && !knowsFolds(has.GetDownsampling(), t.Spec.GetDownsampling()):
		return fmt.Errorf("the manifest's rows are downsampled, and table %q exists without that rule: let the import create the table", t.Name)
	}
	t.id, t.retention, t.joining = table.GetId(), table.GetRetention(), table.GetJoining()
	if table.GetImporting() && table.GetImportName() != t.importName {
		t.unfinished = table
	}
	// A new table has revision 0, and an import raises that once, when it pauses the merging.
	t.altered = table.GetRevision() > 1 || table.GetRevision() == 1 && !table.GetMergingPaused()
	t.spec, t.declared = table.GetSpec(), table.GetSpec()
	return err
}

// knowsFolds reports whether a table would refuse all that the one which folded some rows did, and fold them further in the same way.
func knowsFolds(table, manifest *tampv1.Downsampling) bool {
	return manifest == nil || table.GetBefore() >= manifest.Before && table.FoldsLike(manifest)
}

// hasOptions lets a Parquet table have more columns than a manifest says, since an earlier try may have declared them.
func hasOptions(table *tampv1.TableSpec, options string) bool {
	return table.FormatOptions == options || table.Format == parquet.Name && columns.Extends(options, table.FormatOptions)
}

func (t *importing) send(ctx context.Context, conn *connection, bar *progressBar) error {
	if t.id == 0 {
		ctx, cancel := conn.Bound(ctx)
		defer cancel()
		table, err := conn.CreateTableToImport(ctx, t.Spec, t.importName)
		if err != nil {
			return err
		}
		t.id = table.GetId()
	}
	// Before the runs, so that no reader sees a file whose columns the table lacks.
	if t.spec.GetFormatOptions() != t.declared.GetFormatOptions() || t.spec.GetSchema() != t.declared.GetSchema() {
		ctx, cancel := conn.Bound(ctx)
		defer cancel()
		if err := parquet.Declare(ctx, conn.Client, t.spec); err != nil {
			return err
		}
	}
	err := t.inBatches(ctx, conn, t.fresh, false, func(batch []manifest.Run, _ []*tampv1.Run, _ []bool) error {
		bar.add(filesIn(batch))
		return nil
	})
	if err != nil || t.altered || t.retention != nil || t.Retention == nil {
		return err
	}
	return t.retain(ctx, conn)
}

// retain keeps the manifest's cutoff. The cluster refuses an old one, so an old export loses no rows unasked.
func (t *importing) retain(ctx context.Context, conn *connection) error {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	table, err := conn.GetTable(ctx, t.Name)
	if err != nil {
		return err
	}
	table, err = conn.AlterTable(ctx, &tampv1.AlterTableRequest{Table: t.Name, Id: t.id, Revision: table.GetRevision(), Retention: t.Retention})
	t.retention = table.GetRetention()
	if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST) {
		return nil
	}
	return err
}

// An importBatch is one request, and the runs of the manifest that it carries.
type importBatch struct {
	runs    []manifest.Run
	request *tampv1.ImportRequest
	present []bool
}

// batches makes at least one, since even an empty request ends an unfinished import. Their runs are not yet decoded.
func (t *importing) batches(left []manifest.Run, dryRun bool) (all []importBatch) {
	for sequences, more := t.Sequences, true; more; {
		request := &tampv1.ImportRequest{Table: t.Name, Id: t.id, DryRun: dryRun, Name: t.importName, Borrowed: t.Borrowed, Joining: t.Joining}
		if t.unfinished.GetImportName() != "" { // Nothing is sent unless checkGoesOn allows this.
			request.TakeOverVersion = &t.unfinished.Version
		}
		n := min(len(sequences), importBatchSequences)
		request.Sequences, sequences = sequences[:n], sequences[n:]
		runs, files, size := 0, 0, 0
		for ; n == 0 && runs < len(left); runs++ {
			files, size = files+left[runs].Files(), size+left[runs].Size()
			if runs > 0 && (files > importBatchFiles || size > importBatchBytes) {
				break
			}
		}
		all, left = append(all, importBatch{runs: left[:runs], request: request}), left[runs:]
		more = len(left)+len(sequences) > 0
		request.More = more
	}
	return all
}

func (b *importBatch) send(ctx context.Context, conn *connection) error {
	for _, run := range b.runs {
		b.request.Runs = append(b.request.Runs, run.Decode())
	}
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	response, err := conn.Import(ctx, b.request)
	if err != nil {
		return fmt.Errorf("table %q: %w", b.request.Table, err)
	}
	b.present = response.GetPresent()
	return nil
}

// inBatches calls answered for each batch, in order.
func (t *importing) inBatches(ctx context.Context, conn *connection, runs []manifest.Run, dryRun bool,
	answered func(batch []manifest.Run, runs []*tampv1.Run, present []bool) error,
) error {
	atOnce := 1
	if dryRun {
		atOnce = parallelDryRuns
	}
	for batches := range slices.Chunk(t.batches(runs, dryRun), atOnce) {
		failures := make([]error, len(batches))
		var sending sync.WaitGroup
		for i := range batches {
			sending.Go(func() { failures[i] = batches[i].send(ctx, conn) })
		}
		sending.Wait()
		for i, b := range batches {
			if failures[i] != nil {
				return failures[i]
			}
			if err := answered(b.runs, b.request.Runs, b.present); err != nil {
				return err
			}
			b.request.Runs = nil // The decoded runs of a large table would take gigabytes.
		}
	}
	return nil
}
