package api_test

import (
	"testing"

	"google.golang.org/grpc/codes"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestACreateThatNamesNoDropUndoesNone(t *testing.T) {
	n, ctx := oneNode(t), t.Context()
	request := &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "again", Format: "f"}}
	table := must(n.CreateTable(ctx, request))(t)
	must(n.DropTable(ctx, &tampv1.DropTableRequest{Table: "again", Id: table.Id}))(t)
	_, err := n.CreateTable(ctx, request)
	wantCode(t, err, codes.FailedPrecondition)
	_, err = n.GetTable(ctx, &tampv1.GetTableRequest{Table: "again"})
	wantCode(t, err, codes.NotFound)

	create(t, n, "another")
	must(n.CreateTable(ctx, &tampv1.CreateTableRequest{Spec: request.Spec, DroppedId: &table.Id}))(t)
	must(n.CreateTable(ctx, request))(t)
}
