package parquet_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

func TestATiedTableTakesRunsFromAClientThatKnowsOfTies(t *testing.T) {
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
	_, err = parquet.CreateTable(ctx, cluster.Client, tiedTable(false).spec)
	must(err)
	if _, err := cluster.Client.BeginIngest(ctx, "t"); err == nil || !strings.Contains(err.Error(), parquet.TiedCells) {
		t.Fatalf("a client that does not know of them got %v", err)
	}
	c, err := client.New(client.Config{Addresses: cluster.Addresses(), Capabilities: []string{parquet.TiedCells}})
	must(err)
	defer c.Close()
	ingest, err := c.BeginIngest(ctx, "t")
	must(err)
	defer ingest.Close()
	data := fileOf(t, reading{Tenant: new("b"), Time: 5000}, reading{Tenant: new("a"), Time: -1})
	if _, err := parquet.Upload(ctx, c, store, ingest, "0.parquet", bytes.NewReader(data), int64(len(data))); err == nil {
		t.Fatal("Upload left the cell to its caller")
	}
	runs, err := parquet.UploadRuns(ctx, c, store, ingest, parquet.Place{}, "0", bytes.NewReader(data), int64(len(data)))
	must(err)
	_, err = ingest.Commit(ctx, runs...)
	must(err)
	listing, err := c.List(ctx, &tampv1.ListFilesRequest{Table: "t"})
	if runs = listing.GetRuns(); len(runs) != 2 || runs[0].Partition != "a" || runs[0].Window != -2 || runs[1].Window != 4 {
		t.Errorf("the table has %v: %v", runs, err)
	}
}
