package tableops_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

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

// earlierReaderTakes parses a table's options as such a program does.
func earlierReaderTakes(t *testing.T, table string) bool {
	var options struct {
		SortBy  []string `json:"sort_by"`
		Columns any      `json:"columns"`
	}
	decoder := json.NewDecoder(strings.NewReader(must(startCluster().Client.List(t.Context(), &tampv1.ListFilesRequest{Table: table})).Table.Spec.FormatOptions))
	decoder.DisallowUnknownFields()
	return decoder.Decode(&options) == nil
}

func TestAnEarlierReaderRefusesATableThatHasDroppedAColumn(t *testing.T) {
	if earlierReaderTakes(t, withDroppedColumn(t)) {
		t.Error("it would show the column")
	}
}

func TestAnEarlierReaderRefusesATableFromWhichTheFourthReleaseDroppedAColumn(t *testing.T) {
	c := startCluster().Client
	// This is how the last release left a table from which it dropped a column.
	spec := must(c.GetTable(t.Context(), withDroppedColumn(t))).Spec
	spec.Name, spec.FormatOptions = newName(), `{"sort_by":["k"],"columns":{"k":"INT64"}}`
	must(c.CreateTable(t.Context(), spec))
	if earlierReaderTakes(t, spec.Name) {
		t.Error("it would show a column that was dropped before the upgrade")
	}
}
