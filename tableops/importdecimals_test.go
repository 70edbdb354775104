package tableops_test

import (
	"bytes"
	"testing"

	"github.com/parquet-go/parquet-go"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

func TestAnImportRefusesADecimalOfTooManyDigits(t *testing.T) {
	type row struct {
		K string `parquet:"k"`
		X int32  `parquet:"x,decimal(0:5)"`
	}
	ctx, cluster := t.Context(), startCluster()
	importOf := func(x int32) error {
		var file bytes.Buffer
		check(parquet.Write(&file, []row{{"a", x}}))
		table := must(cluster.Client.CreateTable(ctx, &tampv1.TableSpec{Name: newName(), Format: "parquet", FormatOptions: `{"sort_by":["k"],"newest_wins":true}`})).Spec.Name
		check(store().Put(ctx, "decimals/"+table+"/0.parquet", bytes.NewReader(file.Bytes()), int64(file.Len())))
		_, err := cluster.Import(ctx, tableops.ImportOptions{Folder: &tableops.Folder{Prefix: "decimals/" + table + "/", Table: table}})
		return err
	}
	check(importOf(-99_999))
	wantError(t, importOf(100_000), "a decimal of over 5 digits")
}
