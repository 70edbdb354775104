package tableops_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/quarrystone/tamp/internal/manifest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

type keyed[V any] struct {
	K int64 `parquet:"k"`
	V V     `parquet:"v,optional"`
}

func newParquetTable() string {
	spec := &tampv1.TableSpec{Name: newName(), Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by":["k"]}`}
	return must(startCluster().Client.CreateTable(context.Background(), spec)).Spec.Name
}

// parquetFolder stores a file of one row in a new folder.
func parquetFolder[V any](table string, value V) *tableops.Folder {
	var file bytes.Buffer
	check(parquet.Write(&file, []keyed[V]{{1, value}}))
	folder := &tableops.Folder{Prefix: "lake/" + newName() + "/", Table: table}
	check(store().Put(context.Background(), folder.Prefix+"1.parquet", bytes.NewReader(file.Bytes()), int64(file.Len())))
	return folder
}

func printed(folder *tableops.Folder) string {
	var lines strings.Builder
	check(startCluster().WriteManifest(context.Background(), &lines, *folder, nil))
	return lines.String()
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(err), text) {
		t.Errorf("got %v, want an error with %q", err, text)
	}
}

func TestAnUncheckedImportDeclaresOrRefusesItsFilesTypes(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newParquetTable()
	wider, other := printed(parquetFolder(table, 16777217.0)), printed(parquetFolder(table, "007"))
	must(cluster.Import(ctx, tableops.ImportOptions{Folder: parquetFolder(table, float32(1.5))}))
	_, err := cluster.Import(ctx, tableops.ImportOptions{Manifest: strings.NewReader(other), SkipStoreCheck: true})
	wantError(t, err, `column "v"`)
	must(cluster.Import(ctx, tableops.ImportOptions{Manifest: strings.NewReader(wider), SkipStoreCheck: true}))
	if spec := must(cluster.Client.GetTable(ctx, table)).Spec; !strings.Contains(spec.FormatOptions+spec.Schema, "DOUBLE") {
		t.Errorf("the table declares %v", spec)
	}
}

func TestAnImportRefusesANewFileWithADroppedColumn(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newParquetTable()
	first, later := parquetFolder(table, "old"), parquetFolder(table, "new")
	must(cluster.Import(ctx, tableops.ImportOptions{Folder: first}))
	laterRun := strings.Split(printed(later), "\n")[2]
	must(cluster.Client.DeclareSchema(ctx, &tampv1.DeclareSchemaRequest{Table: table, Drop: []string{"v"}}))
	for _, o := range []tableops.ImportOptions{
		{Folder: later},
		{Manifest: strings.NewReader(laterRun), Edited: true},
		{Manifest: strings.NewReader(laterRun), Edited: true, SkipStoreCheck: true},
	} {
		_, err := cluster.Import(ctx, o)
		wantError(t, err, `column "v" was dropped`)
	}
	must(cluster.Import(ctx, tableops.ImportOptions{Folder: first}))

	// An export's files are older than the drop that its spec has.
	var export strings.Builder
	must(cluster.Export(ctx, &export, tableops.ExportOptions{Tables: []string{table}, Unpaused: true}))
	moved := strings.NewReplacer(first.Prefix, later.Prefix, `"`+table+`"`, `"`+newName()+`"`).Replace(export.String())
	must(cluster.Import(ctx, tableops.ImportOptions{Manifest: strings.NewReader(moved), Edited: true}))
}

func TestAnImportMustFitTheFilesOfATableThatDeclaresNoColumns(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newParquetTable()
	run := must(manifest.Read(strings.NewReader(printed(parquetFolder(table, 1.5))), "tamp", false))[0].Runs[0].Decode()
	must(cluster.Client.Import(ctx, &tampv1.ImportRequest{Table: table, Id: must(cluster.Client.GetTable(ctx, table)).Id, Runs: []*tampv1.Run{run}}))
	_, err := cluster.Import(ctx, tableops.ImportOptions{Folder: parquetFolder(table, "text")})
	wantError(t, err, `column "v"`)
}

func TestAnImportThatIsRefusedAtTheLastMomentLeavesNoColumn(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newParquetTable()
	var once sync.Once
	type onlyKey struct {
		K int64 `parquet:"k"`
	}
	// A writer reaches the table just after the import has checked it.
	writeMeanwhile := func(step tableops.Step, _, _ int) {
		if step == tableops.StepCheck {
			once.Do(func() { upload(t, table, localFile(t, onlyKey{1})) })
		}
	}
	_, err := cluster.Import(ctx, tableops.ImportOptions{Folder: parquetFolder(table, "text"), Progress: writeMeanwhile})
	wantError(t, err, "has been written to")
	if spec := must(cluster.Client.GetTable(ctx, table)).Spec; strings.Contains(spec.FormatOptions, `"v"`) {
		t.Errorf("the table declares %s", spec.FormatOptions)
	}
}
