package tableops_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

func setPolicy(t *testing.T, table string, policy *tampv1.Policy) {
	must(startCluster().Client.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, Policy: policy}))
}

func awaitJobs(t *testing.T, table string) {
	c := startCluster().Client
	for now := must(c.GetTable(t.Context(), table)); now.Jobs > 0 || now.OpenDeletions > 0; now = must(c.GetTable(t.Context(), table)) {
		time.Sleep(20 * time.Millisecond)
	}
}

// The deletion empties one output of a merge, so it is on record there only for a job with no output. That merge's inputs still have the row.
func TestConsentBringsBackNoRowOfASiblingThatADeletionEmptied(t *testing.T) {
	for _, rule := range []tampv1.MergeRule{tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS} {
		table := newMergedTable(t, rule, 1)
		write(t, table, "e=secret", "f=1")
		write(t, table, "a=1", "c=secret")
		write(t, table, "b=1", "d=1")
		rewriteFrom(t, table, 1)
		setPolicy(t, table, &tampv1.Policy{OwnPlanner: new(false)})
		deletion := &tampv1.DeleteRowsRequest{Table: table, Keys: []*tampv1.KeyRange{{MinKey: []byte("c"), MaxKey: []byte("c")}, {MinKey: []byte("e"), MaxKey: []byte("e")}}}
		must(startCluster().Client.DeleteRows(t.Context(), deletion))
		awaitJobs(t, table)
		setPolicy(t, table, &tampv1.Policy{TargetFileBytes: 1 << 20, OwnPlanner: new(true)})
		gone := write(t, table, "g=2")
		rewriteAll(t, table)
		loseEveryOutput(t, table)
		lose(gone)
		if got := must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table, AcceptDataLoss: true, Deleted: []*tampv1.DeleteRowsRequest{deletion}}))[0]; got.New == nil {
			t.Fatalf("the rebuild reports %+v", got)
		}
		requireRows(t, table, "a=1", "b=1", "d=1", "f=1")
	}
}

// copiesOfARowWrittenTwice counts a surviving row of a file that is rebuilt with consent. An unrelated file has an equal row.
func copiesOfARowWrittenTwice(t *testing.T, changeSibling func(table string, sibling *tampv1.File)) int {
	table, random := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, 2000), rand.New(rand.NewPCG(1, 0))
	var rows []string
	for range 90 {
		rows = append(rows, "a="+noise(random, 200))
	}
	gone := write(t, table, "a=gone")
	write(t, table, rows...)
	outputs := rewriteAll(t, table)
	write(t, table, rows[0])
	changeSibling(table, outputs[1])
	lose(gone)
	lose(outputs[0])
	if got := acceptLoss(t, table)[0]; got.New == nil || got.Exact {
		t.Fatalf("the rebuild reports %+v, want an inexact one", got)
	}
	left := rowsOf(t, table)
	others := slices.DeleteFunc(slices.Clone(left), func(row string) bool { return row == rows[0] })
	if !slices.Equal(others, rows[1:]) {
		t.Fatalf("the table has %d other rows, want %d", len(others), len(rows)-1)
	}
	return len(left) - len(others)
}

func TestAnInexactRebuildKeepsARowThatAnUnrelatedFileHasToo(t *testing.T) {
	if copies := copiesOfARowWrittenTwice(t, func(string, *tampv1.File) {}); copies != 2 {
		t.Errorf("the table has the row %d times", copies)
	}
}

// An exact rebuild gives the sibling a name that no record of the merge has.
func TestAnInexactRebuildKeepsARowThatAnUnrelatedFileHasTooOnceASiblingIsReplaced(t *testing.T) {
	if copies := copiesOfARowWrittenTwice(t, func(table string, sibling *tampv1.File) { lose(sibling); requireRebuilt(t, table, 1) }); copies != 2 {
		t.Errorf("the table has the row %d times", copies)
	}
}
