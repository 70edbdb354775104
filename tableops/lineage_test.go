package tableops_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

func nameInShard(shard uint32) string {
	for {
		if name := newName(); rules.ShardOf(name, 2) == shard {
			return name
		}
	}
}

// putBack drops a table, and restores it under a name.
func putBack(table, as string) tableops.RestoreOptions {
	ctx, cluster := context.Background(), startCluster()
	options := tableops.RestoreOptions{Table: table, As: as, Backup: must(cluster.Client.CreateBackup(ctx))}
	dropTable(table)
	must(cluster.Restore(ctx, options))
	return options
}

func TestADeletionFollowsATableThroughRestoresUnderAnyNames(t *testing.T) {
	same := newName()
	for _, line := range [][]string{{same, same}, {nameInShard(0), nameInShard(1)}, {nameInShard(1), nameInShard(0), nameInShard(1)}} {
		ctx, cluster, last := t.Context(), startCluster(), line[len(line)-1]
		addRuns(cluster, line[0], "a")
		first := putBack(line[0], line[1])
		if len(line) > 2 {
			putBack(line[1], last)
		}
		// It takes no row, so none of the copy's own files could keep it from being erased.
		must(cluster.Client.AlterTable(ctx, &tampv1.AlterTableRequest{Table: last, MergingPaused: new(false)}))
		d := must(cluster.Client.DeleteRows(ctx, &tampv1.DeleteRowsRequest{Table: last, Keys: []*tampv1.KeyRange{{MinKey: []byte("z"), MaxKey: []byte("z")}}}))
		for ; d.State == tampv1.DeletionState_DELETION_STATE_OPEN; time.Sleep(20 * time.Millisecond) {
			d = must(cluster.Client.ListDeletions(ctx, &tampv1.ListDeletionsRequest{Table: last})).Deletions[0]
		}
		if d.State != tampv1.DeletionState_DELETION_STATE_DONE || !strings.Contains(d.KeptBy, "backup") {
			t.Errorf("%v: while a backup has the table, the deletion is %v", line, d)
		}
		first.As = newName()
		if _, err := cluster.Restore(ctx, first); strings.Count(fmt.Sprint(err), "deletion 1") != 1 {
			t.Errorf("%v: a second restore gives %v", line, err)
		}
		settings := must(cluster.Client.Status(ctx)).Settings
		from := tableops.Backups{Store: settings.Store, Root: settings.Root, StoreOptions: cluster.StoreOptions}
		report := must(tableops.ExportWithoutCluster(ctx, from, io.Discard, tableops.ExportOptions{Tables: line[:1], Backup: first.Backup, Unpaused: true}))
		if len(report.Undone) != 1 || len(report.Undone[0].Deletions) != 1 {
			t.Errorf("%v: an export with no cluster names %v", line, report.Undone)
		}
	}
}
