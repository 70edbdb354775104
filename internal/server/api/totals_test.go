package api_test

import (
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The drop takes many entries to tidy, so these answers come while it is under way.
func TestEveryAnswerLeavesALargeDropOutOfTheTotals(t *testing.T) {
	const commits, cellsEach, runsKept = 6, 1000, 6 * 10
	n := oneNode(t)
	for range commits {
		ingest(t, n, "t", cellsEach, nil)
	}
	get := func() *tampv1.Table {
		return must(n.GetTable(t.Context(), &tampv1.GetTableRequest{Table: "t"}))(t).Table
	}
	listed := func(req *tampv1.ListTablesRequest) *tampv1.Table {
		return must(drain(must(n.ListTables(t.Context(), req))(t)))(t)[0].Tables[0]
	}
	drop := &tampv1.AlterTableRequest{Table: "t", Id: get().Id, Drop: &tampv1.Cells{MinWindow: new(int64(1))}}
	for call, table := range map[string]*tampv1.Table{
		"the drop":  must(n.AlterTable(t.Context(), drop))(t),
		"a read":    get(),
		"a list":    listed(&tampv1.ListTablesRequest{}),
		"a search":  listed(&tampv1.ListTablesRequest{Search: "t"}),
		"a listing": must(listFiles(t, n, &tampv1.ListFilesRequest{Table: "t"}))(t)[0].Table,
	} {
		if table.Runs != runsKept || table.Bytes != 100*runsKept || table.Files+table.GarbageFiles != 10*commits*cellsEach {
			t.Errorf("%s gives %v", call, table)
		}
	}
}
