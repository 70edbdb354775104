package disaster

import (
	"slices"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestRemovingALostFileNamesTheDeletedInputsThatARollbackBroughtBack(t *testing.T) {
	r := start(t, oneNode)
	r.write(r.createTable("t"), 1, 2)
	r.awaitShipped()
	inputs, earlier := r.liveFiles("t"), r.store.contents("tamp/")
	r.merge("t")
	r.await("the inputs to be deleted", func() bool {
		table, err := r.client().GetTable(r.ctx, "t")
		return err == nil && table.GarbageFiles == 0
	})
	r.awaitShipped()
	disks := r.takeDisks()
	r.store.rollBack(earlier)
	r.returnTo(disks)
	r.awaitTrouble("lacks files")
	r.tamp(takeover("--allow-missing")...)
	lost := r.liveFiles("t")[0]
	r.wantFailure(slices.Min(inputs), "table", "remove-file", "t", lost, "--yes")
	_, err := r.client().AlterTable(r.ctx, &tampv1.AlterTableRequest{Table: "t", Remove: &tampv1.FileRemoval{Path: lost}})
	r.wantError(err, slices.Min(inputs))
	r.tamp("table", "remove-file", "t", lost, "--yes", "--force")
}
