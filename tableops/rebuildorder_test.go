package tableops_test

import (
	"math/rand/v2"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

func TestReplaysInAnotherOrderNeedConsent(t *testing.T) {
	ownCluster(t, wire.ReleaseLevel, hasty())
	table := newMergedTable(t, appendOnly, 0)
	for _, row := range []string{"k=opened", "k=paid", "k=shipped"} {
		write(t, table, row)
	}
	rewriteAll(t, table)
	collect(t, table)
	lose(liveFiles(t, table)[0])
	replay(t, table, "k=opened", "k=shipped")
	replay(t, table, "k=paid")
	if got := must(startCluster().Rebuild(t.Context(), tableops.RebuildOptions{Table: table}))[0]; got.New != nil || !got.OrderGuessed {
		t.Fatalf("without consent, the rebuild reports %+v", got)
	}
	if got := acceptLoss(t, table)[0]; got.New == nil || !got.OrderGuessed {
		t.Fatalf("with consent, the rebuild reports %+v", got)
	}
	if got := rowsOf(t, table); len(got) != 3 {
		t.Errorf("the table has %q", got)
	}
}

// The first merge moves the large files unread, and joins the small ones behind them. All have one key.
func TestARebuildKeepsTheOrderOfRowsThatAMergeHadMoved(t *testing.T) {
	table, random := newMergedTable(t, appendOnly, 4000), rand.New(rand.NewPCG(1, 0))
	for _, length := range []int{12_000, 12_000, 12_000, 10, 10} {
		write(t, table, "k="+noise(random, length))
	}
	mergeAll(t, table)
	write(t, table, "k=late")
	mergeAll(t, table)
	write(t, table, "k=last")
	setPolicy(t, table, &tampv1.Policy{TargetFileBytes: 1 << 20})
	rewriteAll(t, table)
	want := rowsOf(t, table)
	requireRebuilt(t, table, loseEveryOutput(t, table))
	requireRows(t, table, want...)
}
