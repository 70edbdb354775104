package api_test

import (
	"testing"

	"google.golang.org/grpc/codes"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestALateChangeWithNoIdLeavesASuccessorAlone(t *testing.T) {
	ctx, n := t.Context(), oneNode(t)
	spec := &tampv1.TableSpec{Name: "p", Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64","x":"INT64"}}`}
	first, drop := must(n.CreateTable(ctx, &tampv1.CreateTableRequest{Spec: spec}))(t), &tampv1.DeclareSchemaRequest{Table: "p", Drop: []string{"x"}}
	must(n.DeclareSchema(ctx, drop))(t)
	must(n.DropTable(ctx, &tampv1.DropTableRequest{Table: "p", Id: first.Id}))(t)
	must(n.CreateTable(ctx, &tampv1.CreateTableRequest{Spec: spec, DroppedId: &first.Id}))(t)
	_, err := n.DeclareSchema(ctx, drop)
	wantCode(t, err, codes.FailedPrecondition)
	for _, change := range []*tampv1.AlterTableRequest{
		{Table: "p", DeletingPaused: new(false)}, {Table: "p", Exported: new(false)}, {Table: "p", Restored: true},
		{Table: "p", Joining: &tampv1.Joining{Steps: []*tampv1.JoinStep{{Seconds: 86400}}}},
	} {
		_, err := n.AlterTable(ctx, change)
		wantCode(t, err, codes.FailedPrecondition)
	}
	drop.Id = must(n.AlterTable(ctx, &tampv1.AlterTableRequest{Table: "p", MergingPaused: new(true)}))(t).Id
	if !must(n.DeclareSchema(ctx, drop))(t).Changed {
		t.Error("the successor had lost its column")
	}
}

func TestTheEndOfAnExportNeedsTheTablesId(t *testing.T) {
	ctx, n := t.Context(), oneNode(t)
	must(n.CreateTable(ctx, &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "p", Format: "f"}}))(t)
	exported := must(n.AlterTable(ctx, &tampv1.AlterTableRequest{Table: "p", Exported: new(true), DeletingPaused: new(true)}))(t)
	end := &tampv1.AlterTableRequest{Table: "p", Exported: new(false), DeletingPaused: new(false)}
	_, err := n.AlterTable(ctx, end)
	wantCode(t, err, codes.FailedPrecondition)
	end.Id, end.Revision = exported.Id, exported.Revision
	must(n.AlterTable(ctx, end))(t)
}
