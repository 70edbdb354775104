package tableops_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A writer's own S3 client repeats an upload whose answer was lost. Nothing tells the cluster, which cannot know that the store is atomic.
func TestKnownBugAFileThatItsWriterUploadedTwiceIsCommitted(t *testing.T) {
	ctx, c, table := t.Context(), startCluster().Client, newName()
	must(c.CreateTable(ctx, &tampv1.TableSpec{Name: table, Format: "own"}))
	ingest := must(c.BeginIngest(ctx, table))
	defer ingest.Close()
	path := ingest.Path("0.own")
	for range 2 {
		check(store().Put(ctx, path, strings.NewReader("row"), 3))
	}
	must(ingest.Commit(ctx, &tampv1.Run{Files: []*tampv1.File{{Path: path, Bytes: 3, Rows: 1}}}))
	var wrong error
	if must(c.List(ctx, &tampv1.ListFilesRequest{Table: table})).Runs[0].Files[0].Path == path {
		wrong = errors.New("the table lists the name that was written twice")
	}
	known.Bug(t, wrong)
}
