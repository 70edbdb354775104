package tableops_test

import (
	"fmt"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

// loseAfterDeletingM returns a table that has lost the file from which m was deleted, and that file's successor.
func loseAfterDeletingM(t *testing.T, losesIngest bool) string {
	table := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, 0)
	write(t, table, "a=1", "m=1", "n=1", "z=1")
	gone := write(t, table, "b=2", "c=2")
	write(t, table, "d=3", "m=3")
	merged := rewriteAll(t, table)[0]
	setPolicy(t, table, &tampv1.Policy{OwnPlanner: new(false)})
	deleteKey(t, table, "m")
	lose(mergeAll(t, table)[0])
	if lose(merged); losesIngest {
		lose(gone)
	}
	return table
}

func TestConsentTakesNoDeletionThatDiffersFromItsRecord(t *testing.T) {
	for losesIngest, want := range map[bool][]string{false: {"a=1", "b=2", "c=2", "d=3", "n=1", "z=1"}, true: {"a=1", "d=3", "n=1", "z=1"}} {
		t.Run(fmt.Sprint("an ingest is lost too: ", losesIngest), func(t *testing.T) {
			table := loseAfterDeletingM(t, losesIngest)
			for _, wrong := range []string{"n", "q", "m-n"} {
				wantRefusal(t, acceptLoss(t, table, wrong), `deletion 1 took keys "m"`)
			}
			if got := acceptLoss(t, table, "m")[0]; got.New == nil || got.Exact == losesIngest {
				t.Fatalf("the rebuild reports %+v", got)
			}
			requireRows(t, table, want...)
		})
	}
}

func TestUndoingDeletionsRepeatsNoneThatIsMisnamed(t *testing.T) {
	table := loseAfterDeletingM(t, true)
	wrong := &tampv1.DeleteRowsRequest{Keys: []*tampv1.KeyRange{{MinKey: []byte("n"), MaxKey: []byte("n")}}}
	must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table, AcceptDataLoss: true, UndoDeletions: true, Deleted: []*tampv1.DeleteRowsRequest{wrong}}))
	requireRows(t, table, "a=1", "d=3", "m=1", "m=3", "n=1", "z=1")
}

// The lost ingest had deleted b, so the real deletion found only c. The counts differ although the deletion is rightly named.
func TestConsentTakesNoRepeatThatRemovesMoreRowsThanTheDeletionDid(t *testing.T) {
	table := newMergedTable(t, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, 0)
	write(t, table, "a=1", "b=1", "c=1", "z=1")
	gone := write(t, table, "b", "y=2")
	merged := rewriteAll(t, table)[0]
	setPolicy(t, table, &tampv1.Policy{OwnPlanner: new(false)})
	must(startCluster().Client.DeleteRows(t.Context(), &tampv1.DeleteRowsRequest{Table: table, Keys: []*tampv1.KeyRange{{MinKey: []byte("b"), MaxKey: []byte("c")}}}))
	lose(mergeAll(t, table)[0])
	lose(merged)
	lose(gone)
	wantRefusal(t, acceptLoss(t, table, "b-c"), "removes 2 rows")
}
