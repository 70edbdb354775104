package tableops_test

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/core/predicate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
	"github.com/quarrystone/tamp/worker"
)

// newMergedTable makes a table that merges only in mergeAll, and deletes nothing.
func newMergedTable(t *testing.T, rule tampv1.MergeRule, targetBytes uint64) string {
	table, c := newName(), startCluster().Client
	must(c.CreateTable(t.Context(), &tampv1.TableSpec{Name: table, Format: sstable.Name, MergeRule: rule, Policy: &tampv1.Policy{TargetFileBytes: targetBytes}}))
	must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, MergingPaused: new(true), DeletingPaused: new(true)}))
	return table
}

// write commits one file. A row is "key=value", or "key" for a tombstone.
func write(t *testing.T, table string, rows ...string) *tampv1.File {
	ingest := must(startCluster().Client.BeginIngest(t.Context(), table))
	defer ingest.Close()
	files := uploadRows(t, ingest, rows)
	must(ingest.Commit(t.Context(), &tampv1.Run{Files: files}))
	return files[0]
}

func uploadRows(t *testing.T, ingest *client.Ingest, rows []string) []*tampv1.File {
	lease := proto.CloneOf(ingest.Lease.Lease)
	lease.Table.Policy.TargetFileBytes = 1 << 20
	writer := must(format.NewRunWriter(t.Context(), worker.NewTask(lease, store(), ingest), sstable.Format))
	defer writer.Close()
	var parsed []format.Row
	for _, row := range rows {
		key, value, hasValue := strings.Cut(row, "=")
		parsed = append(parsed, format.Row{Key: []byte(key), Value: []byte(value), Deleted: !hasValue})
	}
	return must(writer.WriteRun(parsed))
}

func liveFiles(t *testing.T, table string) (files []*tampv1.File) {
	for _, run := range must(startCluster().Client.List(t.Context(), &tampv1.ListFilesRequest{Table: table, ReadsPacks: true})).Runs {
		files = append(files, run.Files...)
	}
	return files
}

// mergeAll returns the files of the one run that is left.
func mergeAll(t *testing.T, table string) []*tampv1.File {
	c := startCluster().Client
	must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, MergingPaused: new(false), Merge: &tampv1.Cells{}}))
	for now := must(c.GetTable(t.Context(), table)); now.Runs > 1 || now.Jobs > 0 || now.OpenDeletions > 0; now = must(c.GetTable(t.Context(), table)) {
		time.Sleep(20 * time.Millisecond)
	}
	must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, MergingPaused: new(true)}))
	return liveFiles(t, table)
}

func rowsOf(t *testing.T, table string) (got []string) {
	listing := must(startCluster().Client.List(t.Context(), &tampv1.ListFilesRequest{Table: table}))
	check(format.Scan(t.Context(), store(), sstable.Format, listing.Table.Spec, listing.Runs, func(_ *tampv1.Run, row *format.Row) error {
		got = append(got, fmt.Sprintf("%s=%s", row.Key, row.Value))
		return nil
	}))
	return got
}

func requireRows(t *testing.T, table string, want ...string) {
	t.Helper()
	if got := rowsOf(t, table); !slices.Equal(got, want) {
		t.Fatalf("the table has %q, want %q", got, want)
	}
}

func requireRebuilt(t *testing.T, table string, files int) {
	t.Helper()
	report := must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table}))
	if len(report) != files || slices.ContainsFunc(report, func(f tableops.RebuiltFile) bool { return !f.Exact || f.New.Path == f.Old.Path }) {
		t.Fatalf("the rebuild reports %+v, want %d files rebuilt under new names", report, files)
	}
}

func TestALostOutputIsRebuiltThroughGenerationsAndHidesNoLaterWrite(t *testing.T) {
	table := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, 0)
	write(t, table, "a=1", "b=1", "c=1")
	write(t, table, "a=2", "b")
	first := mergeAll(t, table)[0]
	write(t, table, "c=3", "d=3")
	write(t, table, "d", "e=4")
	second := mergeAll(t, table)[0]
	write(t, table, "a=later")
	lose(first)
	lose(second)

	_, err := startCluster().RemoveFile(t.Context(), tableops.RemoveOptions{Table: table, Path: second.Path})
	if wantError(t, err, "tamp table rebuild"); strings.Contains(err.Error(), "force") {
		t.Errorf("the refusal suggests forcing: %v", err)
	}
	if dry := must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table, DryRun: true})); len(dry[0].Survivors) != 4 || dry[0].New != nil {
		t.Fatalf("the dry run reports %+v", dry)
	}
	requireRebuilt(t, table, 1)
	requireRows(t, table, "a=later", "c=3", "e=4")
	requireRebuilt(t, table, 0)

	// The new file has ancestors too.
	lose(liveFiles(t, table)[0])
	requireRebuilt(t, table, 1)
	mergeAll(t, table)
	requireRows(t, table, "a=later", "c=3", "e=4")
}

func TestOneOfSeveralOutputsIsRebuiltWithoutItsSiblingsRows(t *testing.T) {
	table := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, 1)
	write(t, table, "a=1", "b=1", "c=1")
	write(t, table, "a=2", "b=2", "c=2")
	first := mergeAll(t, table)
	write(t, table, "a=3", "b=3", "c=3")
	second := mergeAll(t, table)
	if len(first) != 6 || len(second) != 9 {
		t.Fatalf("the merges wrote %d and %d files, want one for each row", len(first), len(second))
	}
	lose(first[2])
	lose(second[3])
	lose(second[4])
	lose(second[8])
	requireRebuilt(t, table, 3)
	requireRows(t, table, "a=1", "a=2", "a=3", "b=1", "b=2", "b=3", "c=1", "c=2", "c=3")
}

func TestAnOutputIsRebuiltFromInputsOfWhichABackupKeepsSome(t *testing.T) {
	table := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, 0)
	write(t, table, "a=1", "b=1")
	must(startCluster().Client.CreateBackup(t.Context()))
	write(t, table, "a=2")
	lose(mergeAll(t, table)[0])
	requireRebuilt(t, table, 1)
	requireRows(t, table, "a=2", "b=1")
}

func TestInputsThatSeveralBackupsKeepStayInOrder(t *testing.T) {
	table, c := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, 0), startCluster().Client
	must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, Policy: &tampv1.Policy{OwnPlanner: new(true)}}))
	mergeOldest := func(runs int) {
		must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, MergingPaused: new(false)}))
		listed := must(c.List(t.Context(), &tampv1.ListFilesRequest{Table: table}))
		must(c.SubmitJob(t.Context(), table, listed.Runs[:runs]...))
		for must(c.GetTable(t.Context(), table)).Jobs > 0 {
			time.Sleep(20 * time.Millisecond)
		}
	}
	// The oldest run is a merge's output, which only the second backup has. The first has the newer run.
	write(t, table, "a=1")
	write(t, table, "a=2")
	write(t, table, "a=3")
	must(c.CreateBackup(t.Context()))
	mergeOldest(2)
	must(c.CreateBackup(t.Context()))
	write(t, table, "b=4")
	mergeOldest(3)
	lose(liveFiles(t, table)[0])
	requireRebuilt(t, table, 1)
	requireRows(t, table, "a=3", "b=4")
}

func TestConsentBringsNoOverwrittenValueBackBesideABackup(t *testing.T) {
	table := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, 0)
	write(t, table, "a=1")
	must(startCluster().Client.CreateBackup(t.Context()))
	write(t, table, "a=2")
	gone := write(t, table, "a=2", "b=3")
	lose(mergeAll(t, table)[0])
	lose(gone)
	must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table, AcceptDataLoss: true}))
	requireRows(t, table, "a=2")
}

func TestALostParquetOutputIsRebuilt(t *testing.T) {
	table := newParquetTable()
	must(startCluster().Client.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, MergingPaused: new(true), DeletingPaused: new(true)}))
	for _, k := range []int64{2, 1, 2, 3} {
		upload(t, table, localFile(t, reading[int64]{k, "acme", k}))
	}
	lose(mergeAll(t, table)[0])
	requireRebuilt(t, table, 1)
	if report := must(startCluster().Verify(t.Context(), tableops.VerifyOptions{Tables: []string{table}, Contents: true})); !report.Sound() || report.Read != 1 {
		t.Fatalf("verify reports %+v", report)
	}
}

func TestAResultThatLacksRowsIsTakenOnlyWithConsent(t *testing.T) {
	table := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, 0)
	kept, gone := write(t, table, "a=1", "c=1"), write(t, table, "b=2")
	output := mergeAll(t, table)[0]
	lose(output)
	lose(gone)
	got := must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table}))[0]
	if got.New != nil || !slices.Equal(got.Lost, []string{gone.Path}) || !slices.Equal(got.Survivors, []string{kept.Path}) || liveFiles(t, table)[0].Path != output.Path {
		t.Fatalf("the rebuild reports %+v", got)
	}
	if got = must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table, AcceptDataLoss: true}))[0]; got.New == nil || got.Exact {
		t.Fatalf("with consent, the rebuild reports %+v", got)
	}
	requireRows(t, table, "a=1", "c=1")
}

func TestARebuildBringsNoDeletedRowBackUnasked(t *testing.T) {
	table := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, 0)
	write(t, table, "a=1", "b=secret", "c=1")
	deleteKey(t, table, "b")
	lose(mergeAll(t, table)[0])
	o := tableops.RebuildOptions{Table: table, AcceptDataLoss: true}
	if got := must(startCluster().Rebuild(t.Context(), o))[0]; got.New != nil || !strings.Contains(got.Obstacle, "--undo-deletions") {
		t.Fatalf("the rebuild reports %+v", got)
	}
	o.UndoDeletions = true
	must(startCluster().Rebuild(t.Context(), o))
	requireRows(t, table, "a=1", "b=secret", "c=1")
}

func TestARebuildRepeatsADeletionAndSparesLaterWrites(t *testing.T) {
	for _, rule := range []tampv1.MergeRule{tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS} {
		table := newMergedTable(t, rule, 0)
		write(t, table, "a=1", "b=1", "c=1", "d=1")
		deleteKey(t, table, "b")
		deleteKey(t, table, "c")
		lose(mergeAll(t, table)[0])
		rebuild := func(keys ...string) tableops.RebuiltFile {
			deleted := &tampv1.DeleteRowsRequest{}
			for _, key := range keys {
				deleted.Keys = append(deleted.Keys, &tampv1.KeyRange{MinKey: []byte(key), MaxKey: []byte(key)})
			}
			return must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table, Deleted: []*tampv1.DeleteRowsRequest{deleted}}))[0]
		}
		if got := rebuild("b"); got.New != nil {
			t.Fatalf("with one of the two keys, the rebuild reports %+v", got)
		}
		first := rebuild("c", "b").New
		requireRows(t, table, "a=1", "d=1")

		write(t, table, "b=later")
		lose(mergeAll(t, table)[0])
		lose(first)
		rebuild("b", "c")
		requireRows(t, table, "a=1", "b=later", "d=1")
	}
}

func TestARebuildRepeatsADeletionByColumns(t *testing.T) {
	table, c := newParquetTable(), startCluster().Client
	must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, MergingPaused: new(true), DeletingPaused: new(true)}))
	for k := range int64(3) {
		upload(t, table, localFile(t, reading[int64]{1, "acme", k}))
	}
	mergeAll(t, table)
	deletion := &tampv1.DeleteRowsRequest{Table: table, Where: must(predicate.Parse("x = 1"))}
	must(c.DeleteRows(t.Context(), deletion))
	lose(mergeAll(t, table)[0])
	if got := must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table, Deleted: []*tampv1.DeleteRowsRequest{deletion}}))[0]; !got.Exact || got.New.Rows != 2 {
		t.Fatalf("the rebuild reports %+v", got)
	}
}

// replay uploads a batch again, as a producer does that then hears that its sequence is used.
func replay(t *testing.T, table string, rows ...string) {
	ingest := must(startCluster().Client.BeginIngest(t.Context(), table))
	defer ingest.Close()
	uploadRows(t, ingest, rows)
}

func TestReplaysStandInForLostAncestorsAtTheirPlaces(t *testing.T) {
	table := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, 0)
	batches := [][]string{{"a=1", "z=1"}, {"a=2", "c=2", "z=2"}, {"b=3", "c=3"}, {"a=4", "z=4"}, {"d=5", "z=5"}}
	var files []*tampv1.File
	for _, rows := range batches {
		files = append(files, write(t, table, rows...))
	}
	for _, f := range []*tampv1.File{mergeAll(t, table)[0], files[2], files[3]} {
		lose(f)
	}
	replay(t, table, "b=never", "c=committed")
	replay(t, table, batches[2]...)
	if got := must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table}))[0]; got.New != nil {
		t.Fatalf("with one of the two replayed, the rebuild reports %+v", got)
	}
	for _, rows := range batches {
		replay(t, table, rows...)
	}
	requireRebuilt(t, table, 1)
	requireRows(t, table, "a=4", "b=3", "c=3", "d=5", "z=5")
}

func TestAReplayOfAnyAgeStandsInForALostIngest(t *testing.T) {
	table := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, 0)
	lost := write(t, table, "a=1", "b=1")
	write(t, table, "a=later")
	lose(lost)
	replay(t, table, "a=1", "b=1")
	replay(t, table, "a=other", "b=rows")
	requireRebuilt(t, table, 1)
	requireRows(t, table, "a=later", "b=1")
}

// Python's writer declares no digest.
func TestAReplayWithTheSameBytesStandsInForALostFileThatHasNoDigest(t *testing.T) {
	table, c := newParquetTable(), startCluster().Client
	must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, MergingPaused: new(true), DeletingPaused: new(true)}))
	uploadOf := func(value int64) (*client.Ingest, *tampv1.File) {
		data, ingest := must(os.ReadFile(localFile(t, reading[int64]{1, "acme", value}))), must(c.BeginIngestWith(t.Context(), table))
		file := must(parquet.Upload(t.Context(), c, store(), ingest, "0.parquet", bytes.NewReader(data), int64(len(data))))
		file.ColumnDigest = nil
		return ingest, file
	}
	ingest, lost := uploadOf(7)
	must(ingest.Commit(t.Context(), &tampv1.Run{Files: []*tampv1.File{lost}}))
	want := stored(t, lost)
	lose(lost)

	ingest, other := uploadOf(8)
	ingest.Close()
	if got := must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table}))[0]; got.New != nil || other.Bytes != lost.Bytes {
		t.Fatalf("with other rows of %d bytes for the lost %d, the rebuild reports %+v", other.Bytes, lost.Bytes, got)
	}
	ingest = must(c.BeginIngestWith(t.Context(), table))
	other.Path = ingest.Path("0.parquet")
	_, err := ingest.CommitRebuild(t.Context(), lost.Path, &tampv1.Run{Files: []*tampv1.File{other}}, tampv1.Rebuild_REBUILD_EXACT)
	wantError(t, err, "no digest to compare, and the bytes differ")
	ingest.Close()

	ingest, _ = uploadOf(7)
	ingest.Close()
	requireRebuilt(t, table, 1)
	if now := liveFiles(t, table); len(now) != 1 || !bytes.Equal(stored(t, now[0]), want) {
		t.Errorf("the table has %v, or other bytes", now)
	}
}

func deleteKey(t *testing.T, table, key string) {
	must(startCluster().Client.DeleteRows(t.Context(), &tampv1.DeleteRowsRequest{Table: table, Keys: []*tampv1.KeyRange{{MinKey: []byte(key), MaxKey: []byte(key)}}}))
}

func TestTheCatalogTakesNoRebuildThatDiffersFromItsRecord(t *testing.T) {
	table := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, 0)
	old := write(t, table, "b=1", "d=1")
	for want, change := range map[string]func(*tampv1.File){
		"row count differs": func(f *tampv1.File) { f.Rows++ },
		"key range differs": func(f *tampv1.File) { f.MaxKey = []byte("c") },
		"digest differs":    func(f *tampv1.File) { *f.Digest++ },
		"no digest":         func(f *tampv1.File) { f.Digest = nil },
		"outside the range": func(f *tampv1.File) { f.MaxKey = []byte("e") },
	} {
		ingest := must(startCluster().Client.BeginIngestWith(t.Context(), table))
		file, how := proto.CloneOf(old), tampv1.Rebuild_REBUILD_EXACT
		file.Path = ingest.Path("0.sst")
		if change(file); want == "outside the range" {
			how = tampv1.Rebuild_REBUILD_INEXACT
		}
		_, err := ingest.CommitRebuild(t.Context(), old.Path, &tampv1.Run{Files: []*tampv1.File{file}}, how)
		wantError(t, err, want)
		ingest.Close()
	}
	requireRows(t, table, "b=1", "d=1")
}
