package tableops_test

import (
	"strings"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

// Merging is paused, so both deletions are open in the backup. Each key that they take is written again, but for b.
func TestARestoreKeepsAnOpenDeletionBetweenTheRowsBeforeItAndAfterIt(t *testing.T) {
	ctx, cluster, table, restored := t.Context(), startCluster(), newName(), newName()
	c := cluster.Client
	deleteKeys := func(first, last string) {
		must(c.DeleteRows(ctx, &tampv1.DeleteRowsRequest{Table: table, Keys: []*tampv1.KeyRange{{MinKey: []byte(first), MaxKey: []byte(last)}}}))
	}
	addRuns(cluster, table, "a", "b", "c", "d")
	deleteKeys("a", "b")
	addRuns(cluster, table, "a", "e")
	deleteKeys("d", "e")
	addRuns(cluster, table, "d")
	options := tableops.RestoreOptions{Table: table, As: restored, Backup: must(c.CreateBackup(ctx))}

	var manifest strings.Builder
	exported := must(cluster.Export(ctx, &manifest, tableops.ExportOptions{Backup: options.Backup, Tables: []string{table}}))
	if len(exported.Undone) != 1 || !strings.Contains(exported.Undone[0].Deletions[0].Description, "do not repeat") {
		t.Errorf("an export, which has no place for a deletion, says %v", exported.Undone)
	}
	for range 2 {
		if report := must(cluster.Restore(ctx, options)); report.Undone != nil || report.PausedDeletions != 2 {
			t.Fatalf("it has %d paused deletions, and is to repeat %v", report.PausedDeletions, report.Undone)
		}
	}
	found := must(c.GetTable(ctx, restored))
	if !found.DeletionsPaused {
		t.Error("the deletions go on unasked")
	}
	must(c.AlterTable(ctx, &tampv1.AlterTableRequest{Table: restored, Id: found.Id, Revision: found.Revision, MergingPaused: new(false), ResumeDeletions: true}))
	for _, d := range must(c.ListDeletions(ctx, &tampv1.ListDeletionsRequest{Table: restored})).Deletions {
		must(c.WaitForDeletion(ctx, restored, d, nil))
	}
	requireKeys(t, restored, "a", "c", "d")

	late := &tampv1.DeleteRowsRequest{Table: restored, Request: 7, CarriedFrom: &tampv1.PastTable{Table: table, Backup: options.Backup}}
	if _, err := c.DeleteRows(ctx, late); err == nil || !strings.Contains(err.Error(), "is not being restored") {
		t.Errorf("a table that is open answers a carried deletion with %v", err)
	}
}
