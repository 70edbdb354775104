package catalog

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The fourth release's workers leave unused categories in a file that they read for a deletion.
func TestASweepTrustsNoEarlierWorker(t *testing.T) {
	t.Parallel()
	tbl := &Table{}
	tbl.state.SetSpec(&tampv1.TableSpec{Format: table.ParquetFormat, FormatOptions: `{"columns":{"u":"BYTE_ARRAY/STRING"}}`, Schema: `{"fields":[{"id":1,"dictionary":true}]}`})
	tbl.state.Deletions = &wire.Deletions{Last: 4}
	for range 2 {
		d := tbl.state.NewDeletion(&wire.DeleteRows{Deletion: &tampv1.Deletion{}, Filter: &tampv1.RowFilter{}})
		tbl.state.PlanSweep(d, tbl.state.Deletions)
		tbl.state.Deletions.Last, tbl.state.Deletions.Open = d.Shown.Number, append(tbl.state.Deletions.Open, d)
	}
	for cleared, want := range []bool{true, true, true, true, true, false, false} {
		if tbl.state.MayHaveOthersValues(&File{Optional: runstore.Optional{Cleared: uint64(cleared)}}) != want {
			t.Errorf("a file that deletion %d has read is suspect: %t", cleared, !want)
		}
	}
	if needed := tbl.RewriteCapability(wire.RewriteKind_REWRITE_KIND_DELETE); needed != sweeping {
		t.Errorf("its jobs need %q", needed)
	}
}

func TestASweepOfPlainTextReadsEachFileThatMayNotHaveBeenConverted(t *testing.T) {
	t.Parallel()
	tbl := &Table{}
	tbl.state.SetSpec(&tampv1.TableSpec{Format: table.ParquetFormat, FormatOptions: `{"columns":{"u":"BYTE_ARRAY/STRING"}}`, Schema: `{"fields":[1]}`})
	token := Origin{Counter: 1}
	for file, want := range map[runstore.Optional]bool{
		{Maker: runstore.Maker{Origin: token}}:              true,
		{Maker: runstore.Maker{Origin: token}, Bounds: "b"}: false,
		{Maker: runstore.Maker{Origin: token, Build: 1}}:    false,
	} {
		if tbl.state.MayHaveOthersValues(&File{Optional: file}) != want {
			t.Errorf("%+v is suspect: %t", file, !want)
		}
	}
}
