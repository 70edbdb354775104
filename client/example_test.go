package client_test

import (
	"context"
	"fmt"
	"log"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// A writer that crashes asks where to resume, so that no batch is added twice.
func ExampleClient_BeginIngest() {
	ctx := context.Background()
	c, store, stop := startCluster()
	defer stop()

	last, err := c.Sequence(ctx, "events", "writer-1")
	check(err)
	ingest, err := c.BeginIngest(ctx, "events")
	check(err)
	defer ingest.Close()
	file, err := worker.NewTask(ingest.Lease.Lease, store, ingest).Upload(ctx, "0.txt", strings.NewReader("a\nb\n"), 4)
	check(err)
	file.Rows, file.MinKey, file.MaxKey = 2, []byte("a"), []byte("b")
	_, err = ingest.CommitSequence(ctx, "writer-1", last+1, &tampv1.Run{Partition: "eu", Files: []*tampv1.File{file}})
	check(err)

	fmt.Println(c.Sequence(ctx, "events", "writer-1"))
	// Output: 1 <nil>
}

func ExampleClient_Snapshot() {
	ctx := context.Background()
	c, store, stop := startCluster("a\nb\n", "c\n")
	defer stop()

	snapshot, err := c.Snapshot(ctx, &tampv1.ListFilesRequest{Table: "events", Partition: new("eu")})
	check(err)
	defer snapshot.Close() // Until then, none of its files is deleted.
	for _, run := range snapshot.Runs {
		for _, file := range run.Files {
			fmt.Printf("%d rows: %q\n", file.Rows, store.Object(file.Path))
		}
	}
	// Output:
	// 2 rows: "a\nb\n"
	// 1 rows: "c\n"
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}
