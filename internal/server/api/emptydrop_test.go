package api_test

import (
	"testing"

	"google.golang.org/grpc/codes"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestADropThatFoundNothingTakesNoFileThatHasComeSince(t *testing.T) {
	n := oneNode(t)
	before := must(n.GetTable(t.Context(), &tampv1.GetTableRequest{Table: "t"}))(t).Table
	ingest(t, n, "t", 1, nil)
	drop := &tampv1.AlterTableRequest{Table: "t", Id: before.Id, Drop: &tampv1.Cells{MaxWindow: new(int64(5))}, DropFoundNothing: true}
	if after := must(n.AlterTable(t.Context(), drop))(t); after.Files != 10 || after.Revision != before.Revision {
		t.Errorf("the table is now %v", after)
	}
	drop.MergingPaused = new(true)
	_, err := n.AlterTable(t.Context(), drop)
	wantCode(t, err, codes.InvalidArgument)
}
