package tableops_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

func TestAFolderIsComparedWithTheJoinedCellThatHasItsWindow(t *testing.T) {
	const day, hour = 19_000 * 86400, 19_000*86400 + 3600
	ctx, cluster, table := t.Context(), startCluster(), newName()
	id := must(cluster.Client.CreateTable(ctx, &tampv1.TableSpec{Name: table, Format: sstable.Name})).Id
	joined := &tampv1.Joining{KeysDecideWindows: true, Joined: []*tampv1.Joined{{Seconds: 86400, Before: day + 86400}}}
	must(cluster.Client.Import(ctx, &tampv1.ImportRequest{Table: table, Id: id, Joining: joined}))
	for i, want := range []error{nil, tableops.ErrMayHideRows} {
		folder := tableops.Folder{Prefix: fmt.Sprint("joined/", table, "/", i, "/"), Table: table, Window: new(int64(hour))}
		putSSTables(folder.Prefix, "a")
		_, err := cluster.Import(ctx, tableops.ImportOptions{Folder: &folder})
		requireKind(t, err, want)
	}
}

func TestAnExportIsRefusedByATableThatHasNotDroppedItsColumns(t *testing.T) {
	ctx, cluster, table, other := t.Context(), startCluster(), newName(), newName()
	for name, columns := range map[string]string{table: `"k":"INT64","user":"INT64"`, other: `"k":"INT64"`} {
		must(cluster.Client.CreateTable(ctx, &tampv1.TableSpec{
			Name: name, Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by":["k"],"columns":{` + columns + `}}`,
		}))
	}
	must(cluster.Client.DeclareSchema(ctx, &tampv1.DeclareSchemaRequest{Table: table, Drop: []string{"user"}}))
	var lines bytes.Buffer
	must(cluster.Export(ctx, &lines, tableops.ExportOptions{Tables: []string{table}, Unpaused: true}))
	renamed := strings.ReplaceAll(lines.String(), `"`+table+`"`, `"`+other+`"`)
	if _, err := cluster.Import(ctx, tableops.ImportOptions{Manifest: strings.NewReader(renamed), Edited: true}); !strings.Contains(fmt.Sprint(err), `dropped column "user"`) {
		t.Errorf("the import gives %v", err)
	}
}

// These are the requests of programs that knew no checked_runs, and that have both found the table empty.
func TestOfTwoImportsByAnEarlyReleaseOnlyOneAddsRuns(t *testing.T) {
	ctx, cluster := t.Context(), startCluster()
	for kind, paths := range map[string]string{"manifest": "elsewhere/%s/a7682351/64/%d-0.sst", "folder": "lake/%s/%d.sst"} {
		table := must(cluster.Client.CreateTable(ctx, &tampv1.TableSpec{Name: newName(), Format: sstable.Name}))
		send := func(program, file int, more bool) error {
			_, err := cluster.Client.Import(ctx, &tampv1.ImportRequest{
				Table: table.Spec.Name, Id: table.Id, Name: fmt.Sprintf("%s of 2 runs, %016x", kind, program), More: more,
				Runs: []*tampv1.Run{{Files: []*tampv1.File{{Path: fmt.Sprintf(paths, table.Spec.Name, file), Bytes: 1, Rows: 1}}}},
			})
			return err
		}
		check(send(1, 1, true))
		check(send(1, 2, false))
		check(send(1, 2, false))
		wantError(t, send(2, 3, false), "has imported before")
		must(cluster.Client.Import(ctx, &tampv1.ImportRequest{Table: table.Spec.Name, Id: table.Id, Undo: true}))
	}
}

func TestANewestWinsTableRefusesAnAppendOnlyFileThatRepeatsAKey(t *testing.T) {
	ctx, cluster := t.Context(), startCluster()
	appendOnly := &tampv1.TableSpec{Name: newName(), Format: sstable.Name, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY}
	var file bytes.Buffer
	writer := must(must(sstable.Format.Codec(appendOnly)).NewWriter(&file))
	for _, key := range []string{"a", "k", "k", "z"} {
		check(writer.Add(&format.Row{Key: []byte(key)}))
	}
	check(writer.Close())
	prefix := "repeats/" + appendOnly.Name + "/"
	check(store().Put(ctx, prefix+"1.sst", bytes.NewReader(file.Bytes()), int64(file.Len())))
	for spec, want := range map[*tampv1.TableSpec]error{{Name: newName(), Format: sstable.Name}: format.ErrUnsupported, appendOnly: nil} {
		must(cluster.Client.CreateTable(ctx, spec))
		_, err := cluster.Import(ctx, tableops.ImportOptions{Folder: &tableops.Folder{Prefix: prefix, Table: spec.Name}, DryRun: true})
		requireKind(t, err, want)
	}
}

// These are the requests of the first two releases' programs, which have both found the table empty.
func TestAnUnnamedImportHidesNoRowUnawares(t *testing.T) {
	ctx, cluster := t.Context(), startCluster()
	table := must(cluster.Client.CreateTable(ctx, &tampv1.TableSpec{Name: newName(), Format: sstable.Name}))
	send := func(folder, key string, checked *uint64) error {
		file := &tampv1.File{Path: folder + table.Spec.Name, Bytes: 1, Rows: 1, MinKey: []byte(key), MaxKey: []byte(key)}
		_, err := cluster.Client.Import(ctx, &tampv1.ImportRequest{Table: table.Spec.Name, Id: table.Id, CheckedRuns: checked, Runs: []*tampv1.Run{{Files: []*tampv1.File{file}}}})
		return err
	}
	// Two folders have each key, and all are imported at once.
	var programs sync.WaitGroup
	errs := make([]error, 8)
	for i := range errs {
		programs.Go(func() { errs[i] = send(fmt.Sprint(i, "/"), fmt.Sprint(i/2), nil) })
	}
	programs.Wait()
	for i := 0; i < len(errs); i += 2 {
		if (errs[i] == nil) == (errs[i+1] == nil) {
			t.Fatalf("two imports of one key gave %v", errs[i:i+2])
		}
		wantError(t, errors.Join(errs[i:i+2]...), "may hide rows")
	}
	check(send("meant/", "0", new(uint64(len(errs)/2))))
	check(send("meant/", "0", nil))
	must(cluster.Client.Import(ctx, &tampv1.ImportRequest{Table: table.Spec.Name, Id: table.Id, Undo: true}))
}
