package api_test

import (
	"errors"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestKnownBugALateDropOfAColumnWithNoIdReachesASuccessor(t *testing.T) {
	ctx, n := t.Context(), oneNode(t)
	spec := &tampv1.TableSpec{Name: "p", Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64","x":"INT64"}}`}
	first, drop := must(n.CreateTable(ctx, &tampv1.CreateTableRequest{Spec: spec}))(t), &tampv1.DeclareSchemaRequest{Table: "p", Drop: []string{"x"}}
	must(n.DeclareSchema(ctx, drop))(t)
	must(n.DropTable(ctx, &tampv1.DropTableRequest{Table: "p", Id: first.Id}))(t)
	must(n.CreateTable(ctx, &tampv1.CreateTableRequest{Spec: spec, DroppedId: &first.Id}))(t)
	var wrong error
	if answer, err := n.DeclareSchema(ctx, drop); answer.GetChanged() {
		wrong = errors.New("a retry has dropped the column of another table")
	} else {
		wantCode(t, err, codes.FailedPrecondition)
	}
	known.Bug(t, wrong)
}
