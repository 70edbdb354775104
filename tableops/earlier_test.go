package tableops_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// These make the requests that programs made before tables had dropped columns or deletions of rows.

func withDroppedColumn(t *testing.T) (table string) {
	table = newName()
	must(startCluster().Client.CreateTable(t.Context(), &tampv1.TableSpec{
		Name: table, Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64","user":"INT64"}}`,
	}))
	must(startCluster().Client.DeclareSchema(t.Context(), &tampv1.DeclareSchemaRequest{Table: table, Drop: []string{"user"}}))
	return table
}

func TestAnEarlierProgramCannotExportATableThatHasDroppedAColumn(t *testing.T) {
	if _, err := startCluster().Client.List(t.Context(), &tampv1.ListFilesRequest{Table: withDroppedColumn(t), Sequences: true}); !strings.Contains(fmt.Sprint(err), "upgrade it") {
		t.Errorf("its listing gives %v", err)
	}
}

func TestAnEarlierProgramCannotRestoreATable(t *testing.T) {
	c := startCluster().Client
	spec := &tampv1.TableSpec{Name: newName(), Format: "f", Restoring: fmt.Sprint("restore ", must(c.CreateBackup(t.Context())), " 64")}
	if _, err := c.CreateTable(t.Context(), spec); !strings.Contains(fmt.Sprint(err), "upgrade it") {
		t.Errorf("its creation gives %v", err)
	}
}

func TestKnownBugAReaderThatCannotHideDroppedColumnsGetsAListing(t *testing.T) {
	node := servertest.Dial(t, startCluster().Client.Addresses()[0])
	var wrong error
	if _, err := must(node.ListFiles(t.Context(), &tampv1.ListFilesRequest{Table: withDroppedColumn(t)})).Recv(); err == nil {
		wrong = errors.New("a request that does not say that its reader hides dropped columns is answered")
	} else if !strings.Contains(err.Error(), "upgrade it") {
		t.Fatal(err)
	}
	known.Bug(t, wrong)
}
