package parquet_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

func TestARefusedCommitLeavesNoColumn(t *testing.T) {
	ctx := t.Context()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster, err := local.Start(ctx, local.Config{Nodes: 1})
	must(err)
	defer cluster.Close()
	store, err := s3store.Open(cluster.Settings.Store, s3store.WithKeys(cluster.Credentials.AccessKey, cluster.Credentials.SecretKey))
	must(err)
	c := cluster.Client
	_, err = c.CreateTable(ctx, newTable("k").spec)
	must(err)
	// The second file adds a column to those of the first.
	upload := func(second []byte) (ingest *client.Ingest, runs []*tampv1.Run) {
		ingest, err := c.BeginIngest(ctx, "t")
		must(err)
		for i, data := range [][]byte{fileOf(t, base{2, 20}), second} {
			file, err := parquet.Upload(ctx, c, store, ingest, fmt.Sprint(i, ".parquet"), bytes.NewReader(data), int64(len(data)))
			must(err)
			runs = append(runs, &tampv1.Run{Files: []*tampv1.File{file}})
		}
		return ingest, runs
	}
	hasNote := func() bool {
		table, err := c.GetTable(ctx, "t")
		must(err)
		return strings.Contains(table.GetSpec().GetFormatOptions(), "note")
	}

	refused, runs := upload(fileOf(t, withNote[bool]{}))
	defer refused.Close()
	if _, err := refused.CommitSequence(ctx, "p", 2, runs...); !client.IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_INVALID) || hasNote() {
		t.Fatalf("a gap in the sequence gives %v, and the table has the column: %t", err, hasNote())
	}
	// So the column can still take another type.
	flushed, runs := upload(fileOf(t, withNote[string]{1, new("one"), 10}))
	must(c.Flush(ctx, []client.FlushPart{{Ingest: flushed, Runs: runs}}))
	if !hasNote() {
		t.Error("the flush did not add its column")
	}
}
