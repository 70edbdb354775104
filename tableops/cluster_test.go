package tableops_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/manifest"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
	"github.com/quarrystone/tamp/worker"
)

func TestAProgramImportsAFolderUndoesThatAndImportsItsManifest(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newName()
	folder := &tableops.Folder{Prefix: "old/" + table + "/", Table: table}
	putSSTables(folder.Prefix, "a", "b", "a")
	must(cluster.Client.CreateTable(ctx, &tampv1.TableSpec{Name: table, Format: sstable.Name}))
	_, err := cluster.Import(ctx, tableops.ImportOptions{Folder: folder})
	requireKind(t, err, tableops.ErrUnordered)

	folder.NewestByName = true
	var lines bytes.Buffer
	check(cluster.WriteManifest(ctx, &lines, *folder, nil))
	must(cluster.Import(ctx, tableops.ImportOptions{Folder: folder}))
	if dropped := must(cluster.UndoImport(ctx, tableops.ImportOptions{Folder: folder})); !slices.Equal(dropped, []string{table}) {
		t.Fatalf("the undo dropped %q", dropped)
	}

	var ended []tableops.Step
	report := must(cluster.Import(ctx, tableops.ImportOptions{Manifest: &lines, Progress: func(step tableops.Step, done, total int) {
		if done == total {
			ended = append(ended, step)
		}
	}}))
	if report.Files != 3 || !slices.Equal(ended, []tableops.Step{tableops.StepCheck, tableops.StepCheckStore, tableops.StepImport}) {
		t.Errorf("the import reports %+v after the steps %q", report, ended)
	}
	requireKeys(t, table, "a", "b")
}

func TestAProgramMovesATableToAnotherCluster(t *testing.T) {
	ctx, from, table := t.Context(), startCluster(), newName()
	files := addRuns(from, table, "a", "b")
	var lines bytes.Buffer
	options := tableops.ExportOptions{Tables: []string{table}}
	_, err := from.Export(ctx, &lines, options)
	requireKind(t, err, tableops.ErrFilesNotKept)
	must(from.Client.AlterTable(ctx, &tampv1.AlterTableRequest{Table: table, DeletingPaused: new(true)}))

	for _, options.Backup = range []string{must(from.Client.CreateBackup(ctx)), ""} {
		if report := must(from.Export(ctx, &lines, options)); !reflect.DeepEqual(report, tableops.ExportReport{Tables: 1, Files: 2, Backup: options.Backup}) {
			t.Errorf("the export reports %+v", report)
		}
		to := tableops.Cluster{Client: must(client.New(client.Config{Addresses: []string{servertest.Start(t, 1, 1, 1, nil)[0].Address}})), Timeout: time.Minute}
		t.Cleanup(func() { _ = to.Client.Close() })
		// Both have the same root here, and no cluster imports from its own.
		moved := strings.ReplaceAll(string(must(io.ReadAll(&lines))), `"tamp/`, `"other/tamp/`)
		must(to.Import(ctx, tableops.ImportOptions{Manifest: strings.NewReader(moved), Edited: true}))
		runs := must(to.Client.List(ctx, &tampv1.ListFilesRequest{Table: table})).Runs
		if !slices.EqualFunc(runs, files, func(run *tampv1.Run, f *tampv1.File) bool { return run.Files[0].Path == "other/"+f.Path }) {
			t.Errorf("the other cluster has %v", runs)
		}
	}
}

func TestAProgramGivesUpOrFinishesAnInterruptedRestore(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newName()
	addRuns(cluster, table, "a", "b")
	options := tableops.RestoreOptions{Table: table, Backup: must(cluster.Client.CreateBackup(ctx))}
	addRuns(cluster, table, "c")
	_, err := cluster.Restore(ctx, options)
	requireKind(t, err, tableops.ErrNameTaken)

	options.As = newName()
	interrupt := func(o tableops.RestoreOptions) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		o.Progress = func(tableops.Step, int, int) { cancel() }
		_, err := cluster.Restore(ctx, o)
		requireKind(t, err, tableops.ErrUnfinished)
	}
	interrupt(options)
	check(cluster.CancelRestore(ctx, options))
	if _, err := cluster.Client.GetTable(ctx, options.As); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
		t.Fatalf("the table of the restore that was given up gives %v", err)
	}
	interrupt(options)
	must(cluster.Restore(ctx, options))
	requireKeys(t, options.As, "a", "b")
}

func mergeUntilSetApart(t *testing.T, table string) {
	ctx, cluster := t.Context(), startCluster()
	must(cluster.Client.AlterTable(ctx, &tampv1.AlterTableRequest{Table: table, MergingPaused: new(false), Merge: &tampv1.Cells{}}))
	setApart := func(j *tampv1.JobStatus) bool {
		return j.State == tampv1.JobState_JOB_STATE_QUARANTINED || j.State == tampv1.JobState_JOB_STATE_SUSPECTED
	}
	for !slices.ContainsFunc(must(cluster.Client.ListJobs(ctx, &tampv1.ListJobsRequest{Table: table, Failing: true})).Jobs, setApart) {
		time.Sleep(20 * time.Millisecond)
	}
}

func TestAProgramFindsAndReplacesADamagedFile(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newName()
	bad := addRuns(cluster, table, "a", "b")[0]
	body := must(worker.NewTask(&tampv1.Lease{}, store(), nil).Open(ctx, bad))
	defer body.Close()
	sound := filepath.Join(t.TempDir(), "sound.sst")
	check(os.WriteFile(sound, must(io.ReadAll(body)), 0o600))
	check(store().Put(ctx, bad.Path, bytes.NewReader(make([]byte, bad.Bytes)), int64(bad.Bytes)))
	verify := tableops.VerifyOptions{Tables: []string{table}, Contents: true}
	if report := must(cluster.Verify(ctx, verify)); report.Sound() || report.Damaged != 1 {
		t.Fatalf("the check reports %+v", report)
	}

	mergeUntilSetApart(t, table)
	must(cluster.ReplaceFiles(ctx, tableops.ReplaceOptions{Table: table, Copies: []tableops.Copy{{Path: bad.Path, Local: sound}}}))
	if report := must(cluster.Verify(ctx, verify)); !report.Sound() {
		t.Errorf("after the repair, the check reports %+v", report)
	}
	requireKeys(t, table, "a", "b")
}

func TestOptionsThatSayTooLittleOrTooMuchChangeNothing(t *testing.T) {
	ctx, cluster := t.Context(), startCluster()
	errorOf := func(_ any, err error) error { return err }
	for i, err := range []error{
		errorOf(cluster.Import(ctx, tableops.ImportOptions{})),
		errorOf(cluster.Import(ctx, tableops.ImportOptions{Manifest: strings.NewReader(""), Folder: &tableops.Folder{}})),
		errorOf(tableops.Cluster{}.Verify(ctx, tableops.VerifyOptions{})),
		errorOf(cluster.UndoImport(ctx, tableops.ImportOptions{})),
		errorOf(cluster.Restore(ctx, tableops.RestoreOptions{Table: "t"})),
		errorOf(cluster.Restore(ctx, tableops.RestoreOptions{Table: "t", Backup: "latest", At: time.Now()})),
		errorOf(cluster.ReplaceFiles(ctx, tableops.ReplaceOptions{Table: "t"})),
	} {
		if !strings.Contains(fmt.Sprint(err), "nothing was changed: give") {
			t.Errorf("case %d gives %v", i, err)
		}
	}
}

// afterTheChecks returns a ProgressFunc that calls do once, between an import's checks of the catalog and its first change.
func afterTheChecks(do func()) tableops.ProgressFunc {
	do = sync.OnceFunc(do)
	return func(step tableops.Step, _, _ int) {
		if step == tableops.StepCheckStore {
			do()
		}
	}
}

func TestAFolderIsCheckedAgainstOneThatOvertakesIt(t *testing.T) {
	for key, want := range map[string]error{"a": tableops.ErrMayHideRows, "b": nil} {
		ctx, cluster, table := t.Context(), startCluster(), newName()
		slow, quick := tableops.Folder{Prefix: "slow/" + table + "/", Table: table}, tableops.Folder{Prefix: "quick/" + table + "/", Table: table}
		putSSTables(slow.Prefix, "a")
		putSSTables(quick.Prefix, key)
		must(cluster.Client.CreateTable(ctx, &tampv1.TableSpec{Name: table, Format: sstable.Name}))
		var lines bytes.Buffer
		check(cluster.WriteManifest(ctx, &lines, slow, nil))
		_, err := cluster.Import(ctx, tableops.ImportOptions{Manifest: &lines, Progress: afterTheChecks(func() {
			must(cluster.Import(ctx, tableops.ImportOptions{Folder: &quick}))
		})})
		requireKind(t, err, want)
		requireKeys(t, table, slices.Compact([]string{"a", key})...)
	}
}

// The two are from before and after a merge, so they have the same rows in different files.
func TestTwoExportsThatAreImportedAtOnceCountNoRowTwice(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newName()
	export := func(folder string) io.Reader {
		putSSTables(folder, "a")
		file := &tampv1.File{Path: folder + "0.sst", Rows: 1, MinKey: []byte("a"), MaxKey: []byte("a")}
		file.Bytes = uint64(must(store().Stat(ctx, file.Path)))
		var lines bytes.Buffer
		w := manifest.NewWriter(&lines)
		check(w.Table(&tampv1.Table{Spec: &tampv1.TableSpec{Name: table, Format: sstable.Name, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY}}, nil))
		check(w.Run(table, &tampv1.Run{Files: []*tampv1.File{file}}))
		check(w.Finish())
		return &lines
	}
	_, err := cluster.Import(ctx, tableops.ImportOptions{Manifest: export("before/" + table + "/"), Progress: afterTheChecks(func() {
		must(cluster.Import(ctx, tableops.ImportOptions{Manifest: export("after/" + table + "/")}))
	})})
	if !strings.Contains(fmt.Sprint(err), "count twice") {
		t.Errorf("the slower import gives %v", err)
	}
	requireKeys(t, table, "a")
}

func TestAClientWithNoCapabilitiesRestoresATableWithTiedCells(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newName()
	cluster.Client = must(client.New(client.Config{Addresses: cluster.Client.Addresses()}))
	defer cluster.Client.Close()
	must(cluster.Client.CreateTable(ctx, &tampv1.TableSpec{
		Name: table, Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by":["k"],"partition_by":"tenant"}`,
	}))
	_, err := cluster.Restore(ctx, tableops.RestoreOptions{Table: table, Backup: must(cluster.Client.CreateBackup(ctx)), As: table + "-copy"})
	requireKind(t, err, nil)
	if _, err := cluster.Client.BeginIngest(ctx, table+"-copy"); !strings.Contains(fmt.Sprint(err), "capability") {
		t.Errorf("the client's own write gives %v", err)
	}
}

func TestACopyNamesTheDeletionsOfATableThatWasPutBackUnderItsName(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newName()
	addRuns(cluster, table, "a", "b")
	options := tableops.RestoreOptions{Table: table, Backup: must(cluster.Client.CreateBackup(ctx))}
	drop := func() { check(cluster.Client.DropTable(ctx, table, must(cluster.Client.GetTable(ctx, table)).Id)) }
	drop()
	must(cluster.Restore(ctx, options))
	must(cluster.Client.DeleteRows(ctx, &tampv1.DeleteRowsRequest{Table: table, Keys: []*tampv1.KeyRange{{MinKey: []byte("a"), MaxKey: []byte("a")}}}))

	options.As = newName()
	_, err := cluster.Restore(ctx, options)
	requireKind(t, err, tableops.ErrUndoesDeletions)
	drop()
	_, err = cluster.Restore(ctx, options)
	requireKind(t, err, tableops.ErrUndoesDeletions)

	// This reads them from the store, as a clone and a cluster's restore do.
	settings := must(cluster.Client.Status(ctx)).Settings
	from := tableops.Backups{Store: settings.Store, Root: settings.Root, StoreOptions: cluster.StoreOptions}
	report := must(tableops.ExportWithoutCluster(ctx, from, io.Discard, tableops.ExportOptions{Tables: []string{table}, Backup: options.Backup, Unpaused: true}))
	if len(report.Undone) != 1 || len(report.Undone[0].Deletions) != 1 {
		t.Errorf("an export names %v", report.Undone)
	}
}

func TestAFreshExportIsRefusedOnceItsTableHasLostAColumn(t *testing.T) {
	ctx, from, table := t.Context(), startCluster(), newName()
	to := tableops.Cluster{Client: must(client.New(client.Config{Addresses: []string{servertest.Start(t, 1, 1, 1, nil)[0].Address}})), Timeout: time.Minute}
	defer to.Client.Close()
	must(from.Client.CreateTable(ctx, &tampv1.TableSpec{
		Name: table, Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64","user":"INT64"}}`,
	}))
	must(from.Client.AlterTable(ctx, &tampv1.AlterTableRequest{Table: table, DeletingPaused: new(true)}))
	move := func() error {
		var lines bytes.Buffer
		must(from.Export(ctx, &lines, tableops.ExportOptions{Tables: []string{table}}))
		_, err := to.Import(ctx, tableops.ImportOptions{Manifest: &lines})
		return err
	}
	check(move())
	must(from.Client.DeclareSchema(ctx, &tampv1.DeclareSchemaRequest{Table: table, Drop: []string{"user"}}))
	if err := move(); !strings.Contains(fmt.Sprint(err), "undo") {
		t.Errorf("the second import gives %v, and its table still has the column", err)
	}
}
