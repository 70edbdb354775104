package disaster

import (
	"context"
	"testing"
)

func TestTheWritesThatTwoTakeoversLostAreSalvagedInOrder(t *testing.T) {
	r := start(t, oneNode)
	r.tamp("table", "create", "t")
	r.tamp("table", "create", "halfway")
	r.loseTo(func() {
		r.add("t", "k", "old")
		r.add("halfway", "k", "old")
		r.tamp("table", "drop-windows", "halfway", "--window", "0", "--yes")
		r.add("halfway", "k", "new")
	}, func() { r.add("t", "other", "x") })
	r.loseTo(func() {
		r.add("t", "k", "new")
		// It stops at the lost drop, and then waits for a link in vain.
		ctx, stop := context.WithCancel(r.ctx)
		salvaging := r.operator
		salvaging.ctx = ctx
		wait := salvaging.inBackground("salvage", "halfway")
		r.await("the first copy", func() bool { return r.table("halfway").Files > 0 })
		stop()
		_ = wait()
	}, func() {})
	r.wantFailure("could not be committed", "salvage", "t")
	r.wantValues("t", "x")
	r.tamp("salvage", "--as-newest", "--undo-deletions")
	r.wantValues("t", "new", "x")
	r.wantValues("halfway", "new")
}

func TestGivingUpSparesTheWritesOfALaterTakeoverWhoseObstacleNoReportHasShown(t *testing.T) {
	r := start(t, oneNode)
	r.tamp("table", "create", "t")
	r.loseTo(func() { r.add("t", "k", "old") }, func() { r.add("t", "other", "x") })
	r.loseTo(func() { r.add("t", "k", "new") }, func() { r.add("t", "other", "y") })
	r.wantFailure("could not be committed", "salvage", "t")
	r.wantFailure("could not be committed", "salvage", "t", "--give-up")
	r.tamp("salvage", "--as-newest")
	r.wantValues("t", "new", "y")
}

func TestASalvageNamesTheLostChangesThatAreNoWrites(t *testing.T) {
	r := start(t, oneNode)
	r.tamp("table", "create", "t")
	r.tamp("table", "create", "dropped")
	r.add("t", "k", "v")
	r.loseTo(func() {
		r.tamp("table", "drop", "dropped", "--yes")
		r.tamp("table", "drop-windows", "t", "--window", "0", "--yes")
		r.tamp("config", "set", "--backups-kept", "7")
	}, func() {})
	r.wantOutput("In table dropped: its drop.", "salvage", "--dry-run")
	r.wantOutput("In table t: the drop of all rows from window 0", "salvage", "t")
	r.wantOutput("In the cluster: a change of --backups-kept to 7.", "salvage", "--give-up")
	if said := r.tamp("salvage"); said != "There is nothing to salvage." {
		t.Errorf("after giving up, it says %q", said)
	}
}
