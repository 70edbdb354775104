package tableops_test

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

func interruptRestore(t *testing.T, o tableops.RestoreOptions) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	o.Progress = func(tableops.Step, int, int) { cancel() }
	_, err := startCluster().Restore(ctx, o)
	requireKind(t, err, tableops.ErrUnfinished)
}

func dropTable(table string) {
	ctx, c := context.Background(), startCluster().Client
	check(c.DropTable(ctx, table, must(c.GetTable(ctx, table)).Id))
}

func TestASlowCancelLeavesATableWhoseRestoreHasEnded(t *testing.T) {
	for _, level := range []uint32{wire.BaseLevel, wire.Level4} {
		ctx, cluster, table := t.Context(), startCluster(), newName()
		addRuns(cluster, table, "a")
		options := tableops.RestoreOptions{Table: table, As: newName(), Backup: must(cluster.Client.CreateBackup(ctx))}
		interruptRestore(t, options)
		slow := must(cluster.StalledRestore(ctx, options, level))
		must(cluster.Restore(ctx, options))
		addRuns(cluster, options.As, "b")
		if err := slow.Cancel(ctx); err == nil {
			t.Fatalf("at level %d, the cancel has dropped the table", level)
		}
		requireKeys(t, options.As, "a", "b")
	}
}

func TestTheEndOfASlowRestoreLeavesTheBackupOfALaterOneKept(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newName()
	addRuns(cluster, table, "a")
	options := tableops.RestoreOptions{Table: table, As: newName(), Backup: must(cluster.Client.CreateBackup(ctx))}
	slow := must(cluster.StalledRestore(ctx, options, wire.Level4))
	interruptRestore(t, options)
	check(slow.Release(ctx))
	// This one stalled after it had found the name free, and dies after its call.
	check(cluster.Client.KeepBackup(ctx, &tampv1.KeepBackupRequest{End: true, Uses: &tampv1.BackupUses{Copies: []string{options.As}}}))
	isUsed := func(b *tampv1.Backup) bool { return slices.Contains(b.GetUses().GetCopies(), options.As) }
	if held := must(cluster.Client.HeldBackups(ctx)); !slices.ContainsFunc(held.GetBackups(), isUsed) {
		t.Errorf("the backup of the unfinished restore may expire: %v", held)
	}
	check(cluster.CancelRestore(ctx, options))
}

func TestARestoreNamesADeletionThatIsMadeWhileItCopies(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newName()
	addRuns(cluster, table, "a", "b")
	var once sync.Once
	options := tableops.RestoreOptions{Table: table, As: newName(), Backup: must(cluster.Client.CreateBackup(ctx))}
	options.Progress = func(tableops.Step, int, int) {
		once.Do(func() {
			must(cluster.Client.DeleteRows(ctx, &tampv1.DeleteRowsRequest{Table: table, Keys: []*tampv1.KeyRange{{MinKey: []byte("a"), MaxKey: []byte("a")}}}))
		})
	}
	if undone := must(cluster.Restore(ctx, options)).Undone; len(undone.GetDeletions()) != 1 {
		t.Errorf("the restore names %v", undone)
	}
}
