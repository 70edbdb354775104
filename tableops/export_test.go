package tableops_test

import (
	"io"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

func TestAnExportThatAnOpenDeletionRefusesMarksNoTable(t *testing.T) {
	ctx, cluster, tables := t.Context(), startCluster(), []string{}
	for range 8 {
		tables = append(tables, newParquetTable())
	}
	last := tables[len(tables)-1]
	folder := parquetFolder(last, "a")
	must(cluster.Import(ctx, tableops.ImportOptions{Folder: folder}))
	lose(&tampv1.File{Path: folder.Prefix + "1.parquet"}) // So the deletion stays open.
	for _, table := range tables {
		must(cluster.Client.AlterTable(ctx, &tampv1.AlterTableRequest{Table: table, DeletingPaused: new(true)}))
	}
	must(cluster.Client.DeleteRows(ctx, &tampv1.DeleteRowsRequest{Table: last, Keys: []*tampv1.KeyRange{{MinKey: []byte{0}}}}))
	_, err := cluster.Export(ctx, io.Discard, tableops.ExportOptions{Tables: tables})
	wantError(t, err, "nothing was exported")
	for _, table := range tables {
		if must(cluster.Client.GetTable(ctx, table)).Exported {
			t.Errorf("table %s is marked as exported", table)
		}
	}
}
