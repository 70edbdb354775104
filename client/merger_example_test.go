package client_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// mergeLines merges an append-only table of small text files.
func mergeLines(ctx context.Context, task *worker.Task) (worker.Result, error) {
	var lines [][]byte
	for _, run := range task.Job.Inputs {
		for _, file := range run.Files {
			text := make([]byte, file.Bytes)
			if _, err := task.ReaderAt(ctx, file).ReadAt(text, 0); err != nil {
				return worker.Result{}, err
			}
			lines = append(lines, bytes.Fields(text)...)
		}
	}
	slices.SortFunc(lines, bytes.Compare)
	body := bytes.NewReader(append(bytes.Join(lines, []byte("\n")), '\n'))
	file, err := task.Upload(ctx, "0.txt", body, body.Size())
	if err != nil {
		return worker.Result{}, err
	}
	file.Rows, file.MinKey, file.MaxKey = uint64(len(lines)), lines[0], lines[len(lines)-1]
	return worker.Result{Files: []*tampv1.File{file}}, nil
}

// A worker with a merger of its own. This one stops after its first job.
func Example_merger() {
	c, store, stop := startCluster("a\nc\n", "b\n", "d\n")
	defer stop()

	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	check(worker.Run(ctx, c, worker.Config{
		Mergers: map[string]worker.Merger{"text": worker.MergerFunc(mergeLines)},
		Store:   store,
		Settled: func(*tampv1.Lease, error) { cancel() },
	}))

	listing, err := c.List(context.Background(), &tampv1.ListFilesRequest{Table: "events"})
	check(err)
	fmt.Printf("%d run: %q\n", len(listing.Runs), store.Object(listing.Runs[0].Files[0].Path))
	// Output: 1 run: "a\nb\nc\nd\n"
}
