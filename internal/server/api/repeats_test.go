package api_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/quarrystone/tamp/internal/core/predicate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestARetryGetsItsDeletionAfterTheColumnHasGone(t *testing.T) {
	ctx, n := t.Context(), oneNode(t)
	spec := &tampv1.TableSpec{Name: "retried", Format: "parquet", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: `{"sort_by":["k"],"columns":{"k":"INT64","v":"INT64"}}`}
	table := must(n.CreateTable(ctx, &tampv1.CreateTableRequest{Spec: spec}))(t)
	req := &tampv1.DeleteRowsRequest{Table: "retried", Id: table.Id, Request: 7, Where: must(predicate.Parse("v = 1"))(t)}
	first := must(n.DeleteRows(ctx, req))(t)
	must(n.CancelDeletion(ctx, &tampv1.CancelDeletionRequest{Table: "retried", Request: req.Request}))(t)
	must(n.DeclareSchema(ctx, &tampv1.DeclareSchemaRequest{Table: "retried", Id: table.Id, Drop: []string{"v"}}))(t)
	if again := must(n.DeleteRows(ctx, req))(t); again.Number != first.Number {
		t.Errorf("the retry gets %v", again)
	}
	req.Request++
	_, err := n.DeleteRows(ctx, req)
	wantCode(t, err, codes.InvalidArgument)
}

func TestAnUnnamedImportIsComparedWhateverElseItGives(t *testing.T) {
	ctx, n := t.Context(), oneNode(t)
	table := must(n.CreateTable(ctx, &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "unnamed", Format: "f"}}))(t)
	add := func(path, key string, borrowed *bool, incarnation uint32) error {
		run := &tampv1.Run{Files: []*tampv1.File{{Path: path, Bytes: 1, Rows: 1, MinKey: []byte(key), MaxKey: []byte(key)}}}
		_, err := n.Import(ctx, &tampv1.ImportRequest{Table: "unnamed", Id: table.Id, Runs: []*tampv1.Run{run}, Borrowed: borrowed, Incarnation: incarnation})
		return err
	}
	for _, key := range []string{"a", "b", "a"} {
		wantCode(t, add("unnamed/"+key, key, new(false), table.Incarnation), codes.OK)
	}
	for _, err := range []error{add("unnamed/c", "a", new(false), 0), add("unnamed/d", "a", new(true), 0), add("unnamed/e", "a", nil, table.Incarnation)} {
		if !strings.Contains(fmt.Sprint(err), "may hide rows") {
			t.Errorf("an overlap gives %v", err)
		}
	}
}
