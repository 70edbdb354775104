package tableops_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
	"github.com/quarrystone/tamp/worker"
)

func newPackedTable() string {
	table := newName()
	must(startCluster().Client.CreateTable(context.Background(), &tampv1.TableSpec{Name: table, Format: sstable.Name, Packs: tampv1.Packs_PACKS_ON}))
	return table
}

func keysOfPacked(t *testing.T, table string) (keys []string) {
	t.Helper()
	snapshot := must(startCluster().Client.Snapshot(t.Context(), &tampv1.ListFilesRequest{Table: table, ReadsPacks: true}))
	defer snapshot.Close()
	// This store knows only objects, as a program's own would.
	objects := struct{ worker.Store }{onlyObjects{}}
	check(format.Scan(t.Context(), objects, sstable.Format, snapshot.Table.Spec, snapshot.Runs, func(_ *tampv1.Run, row *format.Row) error {
		keys = append(keys, string(row.Key))
		return nil
	}))
	return keys
}

type onlyObjects struct{ worker.Store }

func (onlyObjects) Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	if strings.Contains(path, "~") {
		return nil, fmt.Errorf("%s is no object", path)
	}
	return store().Get(ctx, path, offset, length)
}

func TestATableWithPacksIsReadVerifiedRestoredAndRepaired(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newPackedTable()
	files := addRuns(cluster, table, "a", "b", "c")
	pack, _ := client.Locate(files[0])
	if last, offset := client.Locate(files[2]); !packname.IsPacked(files[0].Path) || last != pack || offset == 0 {
		t.Fatalf("the files are %v", files)
	}
	_, err := cluster.Client.List(ctx, &tampv1.ListFilesRequest{Table: table})
	wantError(t, err, "reads_packs")
	if keys := keysOfPacked(t, table); !slices.Equal(keys, []string{"a", "b", "c"}) {
		t.Fatalf("the table has %q", keys)
	}
	verify := tableops.VerifyOptions{Tables: []string{table}}
	if report := must(cluster.Verify(ctx, verify)); !report.Sound() {
		t.Errorf("the check reports %+v", report)
	}
	must(cluster.Verify(ctx, tableops.VerifyOptions{Found: func(f tableops.Finding) {
		if f.Path == pack {
			t.Errorf("the pack is found to be %+v", f)
		}
	}}))

	restore := tableops.RestoreOptions{Table: table, Backup: must(cluster.Client.CreateBackup(ctx)), As: newName()}
	must(cluster.Restore(ctx, restore))
	for _, run := range must(cluster.Client.List(ctx, &tampv1.ListFilesRequest{Table: restore.As, ReadsPacks: true})).Runs {
		if packname.IsPacked(run.Files[0].Path) || len(keysOfPacked(t, restore.As)) != 3 {
			t.Errorf("the copy has %v", run)
		}
	}

	sound, whole := stored(t, files[1]), stored(t, &tampv1.File{Path: pack, Bytes: packname.MaxBytes})
	_, offset := client.Locate(files[1])
	whole[offset] ^= 1
	check(store().Put(ctx, pack, bytes.NewReader(whole), int64(len(whole))))
	if report := must(cluster.Verify(ctx, verify)); report.Damaged != 1 || report.Missing != 0 {
		t.Fatalf("with one range damaged, the check reports %+v", report)
	}
	wantError(t, replaceWith(t, table, files[1].Path, stored(t, files[0]), true), "copy")
	requireKind(t, replaceWith(t, table, files[1].Path, sound, false), nil)
	if report := must(cluster.Verify(ctx, verify)); !report.Sound() || len(keysOfPacked(t, table)) != 3 {
		t.Errorf("after the repair, the check reports %+v", report)
	}
	lose(&tampv1.File{Path: pack})
	if report := must(cluster.Verify(ctx, verify)); report.Missing != 2 {
		t.Errorf("without the pack, the check reports %+v", report)
	}
	check(store().Put(ctx, pack, bytes.NewReader(whole), int64(len(whole))))
}

func TestATableWithPacksIsExportedOnlyFromABackupOrOnceTheyHaveEnded(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newPackedTable()
	addRuns(cluster, table, "a", "b")
	must(cluster.Client.AlterTable(ctx, &tampv1.AlterTableRequest{Table: table, Packs: new(false), DeletingPaused: new(true)}))
	for _, unpaused := range []bool{false, true} {
		_, err := cluster.Export(ctx, io.Discard, tableops.ExportOptions{Tables: []string{table}, Unpaused: unpaused})
		wantError(t, err, "--no-packs")
	}

	var lines bytes.Buffer
	must(cluster.Export(ctx, &lines, tableops.ExportOptions{Tables: []string{table}, Backup: must(cluster.Client.CreateBackup(ctx)), Unpaused: true}))
	to := tableops.Cluster{Client: must(client.New(client.Config{Addresses: []string{servertest.Start(t, 1, 1, 1, nil)[0].Address}, ReadsPacks: true})), Timeout: time.Minute}
	defer to.Client.Close()
	must(to.Import(ctx, tableops.ImportOptions{Manifest: strings.NewReader(strings.ReplaceAll(lines.String(), `"tamp/`, `"other/tamp/`)), Edited: true}))
	if imported := must(to.Client.List(ctx, &tampv1.ListFilesRequest{Table: table})); !imported.Table.Borrowed || len(imported.Runs) != 2 || imported.Table.Spec.Packs == tampv1.Packs_PACKS_OFF {
		t.Errorf("the importer has %v", imported)
	}

	must(cluster.Client.AlterTable(ctx, &tampv1.AlterTableRequest{Table: table, MergingPaused: new(false)}))
	for must(cluster.Client.GetTable(ctx, table)).Spec.Packs != tampv1.Packs_PACKS_OFF {
		time.Sleep(50 * time.Millisecond)
	}
	requireKeys(t, table, "a", "b")
	if report := must(cluster.Export(ctx, io.Discard, tableops.ExportOptions{Tables: []string{table}, Unpaused: true})); report.Files != 2 {
		t.Errorf("the export reports %+v", report)
	}
}

// writeKept returns the commit of two small files, which wait in the ingest.
func writeKept(t *testing.T, table, key string) client.FlushPart {
	ingest := must(startCluster().Client.BeginIngest(t.Context(), table))
	t.Cleanup(ingest.Close)
	writer := must(format.NewRunWriter(t.Context(), worker.NewTask(ingest.Lease.Lease, store(), ingest), sstable.Format))
	defer writer.Close()
	part := client.FlushPart{Ingest: ingest}
	for i := range 2 {
		part.Runs = append(part.Runs, &tampv1.Run{Files: must(writer.WriteRun([]format.Row{{Key: fmt.Append(nil, key, i), Value: []byte("v")}}))})
	}
	return part
}

func TestEachPartOfAPackedFlushHasItsOwnVerdict(t *testing.T) {
	ctx, c := t.Context(), startCluster().Client
	packed, ended := newPackedTable(), newPackedTable()
	first := writeKept(t, packed, "a")
	must(first.Ingest.CommitSequence(ctx, "p", 1, first.Runs...))
	parts := []client.FlushPart{writeKept(t, packed, "a"), writeKept(t, packed, "b"), writeKept(t, ended, "c"), writeKept(t, packed, "d"), writeKept(t, packed, "e")}
	alone := writeKept(t, ended, "f")
	parts[0].Producer, parts[0].Sequence, parts[3].Runs[1].Files[0].Rows = "p", 1, 0
	parts[4].Ingest.Close()
	must(c.AlterTable(ctx, &tampv1.AlterTableRequest{Table: ended, Packs: new(false)}))

	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	wantError(t, c.Flush(cancelled, parts), "part 1")
	wantError(t, c.Flush(ctx, parts), "part 0")
	for i, want := range map[int]tampv1.VerdictKind{0: tampv1.VerdictKind_VERDICT_KIND_DUPLICATE, 3: tampv1.VerdictKind_VERDICT_KIND_INVALID, 4: tampv1.VerdictKind_VERDICT_KIND_LATE} {
		if !client.IsVerdict(parts[i].Err, want) {
			t.Errorf("part %d gets %v", i, parts[i].Err)
		}
	}
	if replay := parts[0].Runs[0].Files[0].Path; packname.IsPacked(replay) {
		t.Errorf("a rebuild would not find the replay's upload, %s", replay)
	}
	if parts[1].Err != nil || parts[2].Err != nil || !packname.IsPacked(parts[1].Runs[0].Files[0].Path) || packname.IsPacked(parts[2].Runs[0].Files[0].Path) {
		t.Errorf("the sound parts are %+v", parts[1:3])
	}
	must(alone.Ingest.Commit(ctx, alone.Runs...))
	if again := must(parts[1].Ingest.Commit(ctx, parts[1].Runs...)); again != parts[1].Version {
		t.Errorf("a repeat gives version %d, not %d", again, parts[1].Version)
	}
	if got := fmt.Sprint(keysOfPacked(t, packed), keysOfPacked(t, ended)); got != "[a0 a1 b0 b1] [c0 c1 f0 f1]" {
		t.Errorf("the tables have %s", got)
	}
}

func TestAWorkerThatCannotReadPacksGetsNoJobOfSuchATable(t *testing.T) {
	ctx, c, table := t.Context(), startCluster().Client, newName()
	must(c.CreateTable(ctx, &tampv1.TableSpec{Name: table, Format: table, Packs: tampv1.Packs_PACKS_ON}))
	ingest := must(c.BeginIngest(ctx, table))
	defer ingest.Close()
	var runs []*tampv1.Run
	for _, name := range []string{"a", "b"} {
		f := must(worker.NewTask(ingest.Lease.Lease, store(), ingest).Upload(ctx, name, strings.NewReader(name), 1))
		f.Rows, f.MinKey, f.MaxKey = 1, []byte("k"), []byte("k")
		runs = append(runs, &tampv1.Run{Files: []*tampv1.File{f}})
	}
	must(ingest.Commit(ctx, runs...))
	must(c.DeleteRows(ctx, &tampv1.DeleteRowsRequest{Table: table, Keys: []*tampv1.KeyRange{{MinKey: []byte("k"), MaxKey: []byte("k")}}}))
	for must(c.GetTable(ctx, table)).Jobs == 0 {
		time.Sleep(20 * time.Millisecond)
	}
	must(c.AlterTable(ctx, &tampv1.AlterTableRequest{Table: table, Packs: new(false)}))
	poll := &tampv1.PollRequest{Formats: []string{table}, Capabilities: []string{table + "+delete"}, HonoursCuts: true, WaitMs: 300}
	if lease := must(c.Poll(ctx, poll)); lease != nil {
		t.Fatalf("an old worker gets %v", lease)
	}
	poll.Capabilities, poll.WaitMs = append(poll.Capabilities, table+"+packs"), 30_000
	if lease := must(c.Poll(ctx, poll)); lease.GetJob().GetRewrite() == nil {
		t.Fatalf("a new worker gets %v", lease)
	}
	check(c.DropTable(ctx, table, must(c.GetTable(ctx, table)).Id))
}
