package disaster

import (
	"slices"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// rollBackAMerge leaves table "t" with an output that is missing, in a store that has its deleted inputs again.
func rollBackAMerge(t *testing.T) (_ *rig, inputs []string) {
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
	return r, inputs
}

func TestARebuildUsesTheInputsThatARollbackBroughtBack(t *testing.T) {
	r, _ := rollBackAMerge(t)
	r.tamp("table", "rebuild", "t")
	r.wantRows("t", 2)
}

func TestRemovingALostFileNamesTheDeletedInputsThatARollbackBroughtBack(t *testing.T) {
	r, inputs := rollBackAMerge(t)
	lost := r.liveFiles("t")[0]
	r.wantFailure(slices.Min(inputs), "table", "remove-file", "t", lost, "--yes")
	_, err := r.client().AlterTable(r.ctx, &tampv1.AlterTableRequest{Table: "t", Remove: &tampv1.FileRemoval{Path: lost}})
	r.wantError(err, slices.Min(inputs))
	r.tamp("table", "remove-file", "t", lost, "--yes", "--force")
}
