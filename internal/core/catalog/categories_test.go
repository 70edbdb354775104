package catalog

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The fourth release's workers leave unused categories in a file that they read for a deletion.
func TestASweepTrustsNoEarlierWorker(t *testing.T) {
	t.Parallel()
	table := &Table{}
	table.setSpec(&tampv1.TableSpec{Format: parquetFormat, FormatOptions: `{"columns":{"u":"BYTE_ARRAY/STRING"}}`, Schema: `{"fields":[{"id":1,"dictionary":true}]}`})
	table.deletions = &wire.Deletions{Last: 4}
	for range 2 {
		d := table.newDeletion(&wire.DeleteRows{Deletion: &tampv1.Deletion{}, Filter: &tampv1.RowFilter{}})
		table.planSweep(d, table.deletions)
		table.deletions.Last, table.deletions.Open = d.Shown.Number, append(table.deletions.Open, d)
	}
	for cleared, want := range []bool{true, true, true, true, true, false, false} {
		if table.mayHaveOthersValues(&File{Optional: runstore.Optional{Cleared: uint64(cleared)}}) != want {
			t.Errorf("a file that deletion %d has read is suspect: %t", cleared, !want)
		}
	}
	if needed := table.RewriteCapability(wire.RewriteKind_REWRITE_KIND_DELETE); needed != sweeping {
		t.Errorf("its jobs need %q", needed)
	}
}

func TestASweepOfPlainTextReadsEachFileThatMayNotHaveBeenConverted(t *testing.T) {
	t.Parallel()
	table := &Table{}
	table.setSpec(&tampv1.TableSpec{Format: parquetFormat, FormatOptions: `{"columns":{"u":"BYTE_ARRAY/STRING"}}`, Schema: `{"fields":[1]}`})
	token := Origin{Counter: 1}
	for file, want := range map[runstore.Optional]bool{
		{Maker: runstore.Maker{Origin: token}}:              true,
		{Maker: runstore.Maker{Origin: token}, Bounds: "b"}: false,
		{Maker: runstore.Maker{Origin: token, Build: 1}}:    false,
	} {
		if table.mayHaveOthersValues(&File{Optional: file}) != want {
			t.Errorf("%+v is suspect: %t", file, !want)
		}
	}
}
