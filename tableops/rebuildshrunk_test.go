package tableops_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/ancestry"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

// The deletion shrinks one output of a merge, and a later merge's output takes over that part of its range of keys.
// The lost file's records have the deletion only for an older ingest, and the first merge's inputs still have the row.
func TestConsentBringsBackNoRowOfASiblingThatADeletionShrank(t *testing.T) {
	table, random := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, 5000), rand.New(rand.NewPCG(1, 0))
	write(t, table, "A=1", "B=secret")
	write(t, table, "a="+noise(random, 20_000), "d=secret")
	write(t, table, "m="+noise(random, 20_000))
	rewriteFrom(t, table, 1)
	setPolicy(t, table, &tampv1.Policy{OwnPlanner: new(false)})
	deletion := &tampv1.DeleteRowsRequest{Table: table, Keys: []*tampv1.KeyRange{{MinKey: []byte("B"), MaxKey: []byte("B")}, {MinKey: []byte("d"), MaxKey: []byte("d")}}}
	must(startCluster().Client.DeleteRows(t.Context(), deletion))
	awaitJobs(t, table)
	must(startCluster().Client.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, MergingPaused: new(true)}))
	gone := write(t, table, "c=2")
	write(t, table, "A=3", "a=3", "e=3")
	first := mergeAll(t, table)[0]
	loseAncestry(t, table, first)
	lose(gone)
	report := must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table, AcceptDataLoss: true, Deleted: []*tampv1.DeleteRowsRequest{deletion}}))
	if report[0].New == nil {
		t.Fatalf("the rebuild reports %+v", report)
	}
	if got := rowsOf(t, table); len(got) != 4 || !slices.Equal(got[:3], []string{"A=3", "a=3", "e=3"}) || got[3][0] != 'm' {
		t.Fatalf("the table has %.20q", got)
	}
}

// loseAncestry loses a file, and each of its ancestors that a merge wrote.
func loseAncestry(t *testing.T, table string, file *tampv1.File) {
	trace := must(startCluster().Client.TraceFile(t.Context(), table, file.Path))
	for _, merge := range trace.Merges {
		for _, path := range merge.Inputs {
			if ancestry.Makers(trace)(path) != nil {
				lose(&tampv1.File{Path: path})
			}
		}
	}
	lose(file)
}
