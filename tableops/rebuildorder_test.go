package tableops_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	parquetgo "github.com/parquet-go/parquet-go"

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

// The first merges move the large files unread, and join the small ones behind them. The last reads them all.
func TestARebuildKeepsTheOrderOfRowsThatAMergeHadMoved(t *testing.T) {
	table, c, random := newName(), startCluster().Client, rand.New(rand.NewPCG(1, 0))
	must(c.CreateTable(t.Context(), &tampv1.TableSpec{
		Name: table, Format: "parquet", MergeRule: appendOnly, FormatOptions: `{"unsorted":true}`, Policy: &tampv1.Policy{TargetFileBytes: 16 << 10},
	}))
	must(c.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, MergingPaused: new(true), DeletingPaused: new(true)}))
	var written int64
	send := func(counts ...int) {
		for _, count := range counts {
			var rows []reading[int64]
			for range count {
				rows, written = append(rows, reading[int64]{K: written, Tenant: noise(random, 140)}), written+1
			}
			upload(t, table, localFile(t, rows...))
		}
	}
	send(250, 250, 250, 5, 5)
	mergeAll(t, table)
	send(5)
	files := mergeAll(t, table)
	if len(files) != 4 {
		t.Fatalf("the merges have left %d files", len(files))
	}
	send(5)
	setPolicy(t, table, &tampv1.Policy{TargetFileBytes: 1 << 20})
	lose(rewriteAll(t, table)[0])
	lose(files[3])
	requireRebuilt(t, table, 1)
	data := bytesOf(t, liveFiles(t, table)[0])
	for i, row := range must(parquetgo.Read[reading[int64]](bytes.NewReader(data), int64(len(data)))) {
		if row.K != int64(i) {
			t.Fatalf("row %d is the one that came as number %d", i, row.K)
		}
	}
}
