package api_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// commitWithColumn returns the commit of a file that has one more column than the table had when its lease began.
func commitWithColumn(t *testing.T, n tampv1.TampClient, column, kind string) *tampv1.CommitRequest {
	lease := must(n.BeginIngest(t.Context(), &tampv1.BeginIngestRequest{Table: "p"}))(t)
	options := fmt.Sprintf(`{"sort_by":["k"],"columns":{"k":"INT64",%q:%q}}`, column, kind)
	return &tampv1.CommitRequest{
		Token:   lease.Token,
		Runs:    []*tampv1.Run{{Files: []*tampv1.File{{Path: lease.Prefix + "f", Bytes: 1, Rows: 1, MinKey: []byte{1}, MaxKey: []byte{1}}}}},
		Declare: []*tampv1.DeclareSchemaRequest{{Spec: lease.Table, Columns: &tampv1.TableSpec{FormatOptions: options}}},
	}
}

func TestATableGetsACommitsColumnsOnlyWithItsFiles(t *testing.T) {
	n := oneNode(t)
	tableOfWindows(t, n, "p", 0, 0)
	want := func(req *tampv1.CommitRequest, kind tampv1.VerdictKind, columns ...string) {
		t.Helper()
		if verdict := must(n.Commit(t.Context(), req))(t); verdict.Kind != kind {
			t.Fatalf("got %v, want %v", verdict, kind)
		}
		options := must(n.GetTable(t.Context(), &tampv1.GetTableRequest{Table: "p"}))(t).Table.Spec.FormatOptions
		for _, name := range []string{"gap", "first", "rival"} {
			if strings.Contains(options, name) != strings.Contains(strings.Join(columns, " "), name) {
				t.Fatalf("the table has the options %s, and should have the columns %v", options, columns)
			}
		}
	}
	gap := commitWithColumn(t, n, "gap", "INT64")
	gap.Producer, gap.Sequence = "w", 2
	want(gap, tampv1.VerdictKind_VERDICT_KIND_INVALID)

	first, same, rival := commitWithColumn(t, n, "first", "INT64"), commitWithColumn(t, n, "first", "INT64"), commitWithColumn(t, n, "rival", "INT64")
	want(first, tampv1.VerdictKind_VERDICT_KIND_COMMITTED, "first")
	want(first, tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED, "first")
	want(same, tampv1.VerdictKind_VERDICT_KIND_COMMITTED, "first")
	want(rival, tampv1.VerdictKind_VERDICT_KIND_LATE, "first")
	want(commitWithColumn(t, n, "rival", "INT64"), tampv1.VerdictKind_VERDICT_KIND_COMMITTED, "first", "rival")

	misfit, drop, bare := commitWithColumn(t, n, "first", "BOOLEAN"), commitWithColumn(t, n, "gap", "INT64"), commitWithColumn(t, n, "gap", "INT64")
	drop.Declare[0].Columns, drop.Declare[0].Drop = nil, []string{"first"}
	bare.Declare[0].Spec = nil
	for _, bad := range []*tampv1.CommitRequest{misfit, drop, bare} {
		_, err := n.Commit(t.Context(), bad)
		wantCode(t, err, codes.InvalidArgument)
	}
}

func TestColumnsInACommitWaitForLevel5(t *testing.T) {
	n := nodesOfLevel4(t, 1)[0]
	tableOfWindows(t, n, "p", 0, 0)
	req := commitWithColumn(t, n, "new", "INT64")
	takesThem := func() bool {
		trial := &tampv1.DeclareSchemaRequest{Table: "p", DryRun: true, Spec: req.Declare[0].Spec, Columns: req.Declare[0].Columns}
		return must(n.DeclareSchema(t.Context(), trial))(t).DeclareAtCommit
	}
	_, err := n.Commit(t.Context(), req)
	if wantCode(t, err, codes.FailedPrecondition); takesThem() {
		t.Error("a cluster of level 4 offers to take columns in a commit")
	}
	must(n.FinishUpgrade(t.Context(), &tampv1.FinishUpgradeRequest{}))(t)
	n.Await(t, "level 5", func(*tampv1.NodeStatus) bool { return takesThem() })
	if verdict := must(n.Commit(t.Context(), req))(t); verdict.Kind != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
		t.Error(verdict)
	}
}
