package tableops_test

import (
	"bytes"
	"context"
	"io"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/manifest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

func storeRows[T any](path string, rows ...T) {
	var file bytes.Buffer
	check(parquet.Write(&file, rows))
	check(store().Put(context.Background(), path, bytes.NewReader(file.Bytes()), int64(file.Len())))
}

func tie(table string) {
	ctx, c := context.Background(), startCluster().Client
	before := must(c.GetTable(ctx, table))
	tied := strings.Replace(before.Spec.FormatOptions, `["k"]`, `["k"],"partition_by":"v"`, 1)
	must(c.AlterTable(ctx, &tampv1.AlterTableRequest{Table: table, Id: before.Id, Revision: before.Revision, FormatOptions: tied, CheckedVersion: &before.Version}))
}

func TestATieThatComesDuringAnImportRefusesIt(t *testing.T) {
	ctx, cluster := t.Context(), startCluster()
	for _, isLast := range []bool{false, true} {
		table := newParquetTable()
		folder := parquetFolder(table, "a")
		columns := &tampv1.TableSpec{FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64","v":"BYTE_ARRAY/STRING"}}`}
		must(cluster.Client.DeclareSchema(ctx, &tampv1.DeclareSchemaRequest{Table: table, Columns: columns}))
		options := tableops.ImportOptions{Manifest: strings.NewReader(printed(folder)), Progress: func(step tableops.Step, done, _ int) {
			if step == tableops.StepCheckStore && done == 1 && !isLast {
				tie(table)
			}
		}}
		undo := tableops.BeforeImportSends(func(name string) {
			if name == table && isLast {
				tie(table)
			}
		})
		_, err := cluster.Import(ctx, options)
		undo()
		if wantError(t, err, "changed"); must(cluster.Client.GetTable(ctx, table)).Files > 0 {
			t.Errorf("a tie at the last moment (%t) let the files in", isLast)
		}
	}
}

func TestRowsInTheWrongCellAreRefusedUncheckedAndFoundByVerify(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newParquetTable()
	tie(table)
	lines := strings.Replace(printed(parquetFolder(table, "a")), `"partition":"a",`, "", 1)
	line := strings.Split(lines, "\n")[2]
	_, err := cluster.Import(ctx, tableops.ImportOptions{Manifest: strings.NewReader(line), Edited: true, SkipStoreCheck: true})
	wantError(t, err, "cannot be in the cell")

	run := []*tampv1.Run{must(manifest.Read(strings.NewReader(line), "tamp", true))[0].Runs[0].Decode()}
	must(cluster.Client.Import(ctx, &tampv1.ImportRequest{Table: table, Id: must(cluster.Client.GetTable(ctx, table)).Id, Runs: run}))
	var details string
	report := must(cluster.Verify(ctx, tableops.VerifyOptions{Tables: []string{table}, Contents: true, Found: func(f tableops.Finding) { details += f.Detail }}))
	if report.Sound() || !strings.Contains(details, "cannot be in the cell") {
		t.Errorf("verify gives %+v, and %q", report, details)
	}
}

func TestAFolderOfAnotherTampTableIsRefused(t *testing.T) {
	ctx, cluster := t.Context(), startCluster()
	const name = "20270110/10/1799606000-web.parquet" // Tamp could have issued it, and so could a logger.
	take := func(table, name string, store func(root, path string)) error {
		root := newName()
		store(root, root+"/"+name)
		_, err := cluster.Import(ctx, tableops.ImportOptions{Folder: &tableops.Folder{Prefix: root + "/", Table: table}})
		return err
	}
	plain := func(_, path string) { storeRows(path, keyed[string]{1, "a"}) }
	check(take(newParquetTable(), name, plain))
	wantError(t, take(newParquetTable(), rules.WithTry("new-imports/7/", "new-imports/7/old/0.parquet", 1), plain), "files of a Tamp table")

	// The root has a chain, which is not among the imported files.
	root := newName()
	plain(root, root+"/"+name)
	check(store().Put(ctx, chain.Prefix(root)+"link", strings.NewReader("x"), 1))
	_, err := cluster.Import(ctx, tableops.ImportOptions{Folder: &tableops.Folder{Prefix: root + "/20270110/", Table: newParquetTable()}})
	wantError(t, err, "files of a Tamp table")

	// A file that Tamp wrote was copied without its cluster's chain.
	table := newName()
	own := addRuns(cluster, table, "a")[0]
	wantError(t, take(table, strings.Replace(name, ".parquet", ".sst", 1), func(_, path string) {
		data := must(store().Get(ctx, own.Path, 0, int64(own.Bytes)))
		defer data.Close()
		check(store().Put(ctx, path, bytes.NewReader(must(io.ReadAll(data))), int64(own.Bytes)))
	}), "files of a Tamp table")
}

func TestRequiredFieldsThatOnlySomeFilesHaveBecomeNullable(t *testing.T) {
	type inner struct {
		A int64 `parquet:"a"`
	}
	type wider struct {
		A int64 `parquet:"a"`
		B int64 `parquet:"b"`
	}
	type early struct {
		K int64 `parquet:"k"`
		S inner `parquet:"s"`
		W int64 `parquet:"w"`
	}
	type late struct {
		K int64 `parquet:"k"`
		S wider `parquet:"s"`
		X int64 `parquet:"x"`
	}
	ctx, cluster, table := t.Context(), startCluster(), newParquetTable()
	folder := &tableops.Folder{Prefix: "lake/" + newName() + "/", Table: table}
	storeRows(folder.Prefix+"1.parquet", late{K: 1})
	storeRows(folder.Prefix+"2.parquet", early{K: 2})
	must(cluster.Import(ctx, tableops.ImportOptions{Folder: folder}))
	const want = `{"k":"INT64 NOT NULL","s":"STRUCT<\"a\" INT64 NOT NULL, \"b\" INT64> NOT NULL","x":"INT64","w":"INT64"}`
	if options := must(cluster.Client.GetTable(ctx, table)).Spec.FormatOptions; !strings.Contains(options, want) {
		t.Errorf("the table has %s", options)
	}
}

// A clone, or a cluster that has imported an export, lists copies that were made under another root.
func TestAFolderIsImportedOnceIntoATableThatHasAnothersCopiesOfIt(t *testing.T) {
	ctx, cluster, source, heir := t.Context(), startCluster(), newParquetTable(), newParquetTable()
	prefix := "lake/" + newName() + "/"
	storeRows(prefix+"day=1/0.parquet", keyed[string]{1, "a"})
	must(cluster.Import(ctx, tableops.ImportOptions{Folder: &tableops.Folder{Prefix: prefix, Table: source}}))
	run := must(cluster.Client.List(ctx, &tampv1.ListFilesRequest{Table: source})).Runs[0]
	file := run.Files[0]
	check(store().Copy(ctx, file.Path, "other-"+file.Path, int64(file.Bytes)))
	inherited := &tampv1.File{Path: "other-" + file.Path, Bytes: file.Bytes, Rows: file.Rows, MinKey: file.MinKey, MaxKey: file.MaxKey, Checksum: file.Checksum, Tombstones: file.Tombstones}
	must(cluster.Client.Import(ctx, &tampv1.ImportRequest{
		Table: heir, Id: must(cluster.Client.GetTable(ctx, heir)).Id, Runs: []*tampv1.Run{{Partition: run.Partition, Files: []*tampv1.File{inherited}}},
	}))
	storeRows(prefix+"day=2/0.parquet", keyed[string]{2, "b"})
	again := tableops.ImportOptions{Folder: &tableops.Folder{Prefix: prefix, Table: heir}}
	if report := must(cluster.Import(ctx, again)); report.Files != 1 || report.FilesBefore != 1 {
		t.Errorf("the import gives %+v, though only day=2 is new", report)
	}
	again.Folder.IgnorePathColumns = true
	_, err := cluster.Import(ctx, again)
	wantError(t, err, "its rows were already imported")
}

func TestAPublishedTableGetsNoColumnOfCountsThatEnginesCannotLoad(t *testing.T) {
	ctx, c := t.Context(), startCluster().Client
	table := must(c.CreateTable(ctx, &tampv1.TableSpec{
		Name: newName(), Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, Iceberg: &tampv1.Iceberg{},
		FormatOptions: `{"sort_by":["t"],"window_by":"t","window_seconds":3600,"columns":{"t":"INT64/TIMESTAMP(MICROS)","stats":"STRUCT<\"count\" INT64>"}}`,
	}))
	rule := &tampv1.Downsampling{AgeSeconds: 86400, StepSeconds: 300, Columns: []*tampv1.FoldedColumn{{Column: "stats.count", Aggregate: tampv1.Aggregate_AGGREGATE_COUNT}}}
	_, err := c.AlterTable(ctx, &tampv1.AlterTableRequest{Table: table.Spec.Name, Id: table.Id, Revision: table.Revision, Downsampling: rule})
	wantError(t, err, "stats.count")
}
