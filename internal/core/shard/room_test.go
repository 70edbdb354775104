package shard

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestADropOnATightDiskWaitsUntilWhatItHasFreedIsGone(t *testing.T) {
	l, _ := newLone(t, 0)
	for range 9 {
		req := &tampv1.CommitRequest{}
		for range 1000 {
			req.Runs = append(req.Runs, &tampv1.Run{Files: []*tampv1.File{{Bytes: 1, Rows: 1}}})
		}
		wantCommitted(t, l.do(t, commitRuns(l.do(t, beginIngest("t")), req)))
	}
	l.SetTightDisk(2 * maxUnreclaimedBytes)
	l.sync(replica.TickInterval)
	l.do(t, &wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: "t", Id: uint64(l.catalog.Reader().Table("t").ID())}}})
	for _, waits := range []bool{true, false} {
		for range 10 {
			l.sync(replica.TickInterval)
		}
		if l.catalog.Reader().Tidying() != waits {
			t.Fatalf("the drop should wait: %v", waits)
		}
		l.SetTightDisk(maxUnreclaimedBytes)
	}
}

func TestAFollowerWhoseRoomStaysTakenGoesOnApplying(t *testing.T) {
	g, _, follower := ledTrio()
	follower.SetTightDisk(2 * maxUnreclaimedBytes)
	tidy := (&wire.Command{Op: &wire.Command_Tidy{Tidy: 1}}).Step()
	if g.run(replica.TickInterval); follower.catalog.Reader().ReadyFor(tidy) {
		t.Error("it does not wait for room at all")
	}
	if g.run(2 * longestFollowerPause); !follower.catalog.Reader().ReadyFor(tidy) || follower.WaitedForRoom() == 0 {
		t.Error("all its tables still wait, or its readers are not hurried")
	}
}

func TestATightDiskBringsASnapshotHoweverLittleIsLogged(t *testing.T) {
	l, _ := newLone(t, 0)
	l.SetTightDisk(1)
	for range 2 * tightSnapshotEvery / replica.TickInterval {
		l.sync(replica.TickInterval)
	}
	if l.snapshots == 0 {
		t.Error("whatever was dropped stays in the log")
	}
}
