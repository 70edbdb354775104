package format_test

import (
	"context"
	"fmt"
	"log"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

func Example() {
	// On a cluster the store is s3store's, the lease is an ingest's, and the runs are a listing's.
	ctx, store := context.Background(), memstore.New()
	lease := &tampv1.Lease{Prefix: "1-", Table: &tampv1.TableSpec{Format: sstable.Name}}

	w, err := format.NewRunWriter(ctx, worker.NewTask(lease, store, nil), sstable.Format)
	if err != nil {
		log.Fatal(err)
	}
	defer w.Close()
	var runs []*tampv1.Run
	for _, rows := range [][]format.Row{
		{{Key: []byte("b"), Value: []byte("old")}, {Key: []byte("a"), Value: []byte("old")}},
		{{Key: []byte("a"), Deleted: true}, {Key: []byte("b"), Value: []byte("new")}},
	} {
		files, err := w.WriteRun(rows)
		if err != nil {
			panic(err)
		}
		runs = append(runs, &tampv1.Run{Files: files})
	}

	err = format.Scan(ctx, store, sstable.Format, lease.Table, runs, func(_ *tampv1.Run, row *format.Row) error {
		fmt.Printf("%s=%s\n", row.Key, row.Value)
		return nil
	})
	if err != nil {
		panic(err)
	}
	// Output: b=new
}
