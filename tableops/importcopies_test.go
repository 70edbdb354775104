package tableops_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/tableops"
)

func TestARepeatedImportWritesNoCopyUnderAnEarlierName(t *testing.T) {
	ctx, cluster, table := t.Context(), startCluster(), newParquetTable()
	folder := &tableops.Folder{Prefix: "lake/" + newName() + "/", Table: table}
	var file bytes.Buffer
	check(parquet.Write(&file, []keyed[string]{{1, "a"}}))
	for day := range 2 {
		check(store().Put(ctx, fmt.Sprintf("%sday=%d/0.parquet", folder.Prefix, day), bytes.NewReader(file.Bytes()), int64(file.Len())))
	}
	copies := must(cluster.Import(ctx, tableops.ImportOptions{Folder: folder, DryRun: true})).CopiesFolder
	stored := func() (paths []string) {
		check(store().Walk(ctx, copies, func(object s3store.Entry) { paths = append(paths, object.Path) }))
		return paths
	}

	interrupted, interrupt := context.WithCancel(ctx)
	defer interrupt()
	_, err := cluster.Import(interrupted, tableops.ImportOptions{Folder: folder, Progress: func(step tableops.Step, done, _ int) {
		if step == tableops.StepCopy && done == 2 {
			interrupt()
		}
	}})
	requireKind(t, err, tableops.ErrUnfinished)
	// The write of the second day's copy is taken to be still on its way.
	left := stored()
	late := slices.DeleteFunc(slices.Clone(left), func(path string) bool { return !strings.Contains(path, "day=1") })
	store().Delete(ctx, late)

	if report := must(cluster.Import(ctx, tableops.ImportOptions{Folder: folder})); report.Files != 2 {
		t.Fatalf("the repeat gives %+v", report)
	}
	if report := must(cluster.Import(ctx, tableops.ImportOptions{Folder: folder})); report.FilesBefore != 2 {
		t.Fatalf("another repeat gives %+v", report)
	}
	snapshot := must(cluster.Client.Snapshot(ctx, &tampv1.ListFilesRequest{Table: table}))
	defer snapshot.Close()
	var listed []string
	for _, run := range snapshot.Runs {
		listed = append(listed, run.Files[0].Path)
	}
	if slices.Contains(listed, late[0]) || !slices.Contains(listed, left[0]) || !slices.Equal(stored(), slices.Sorted(slices.Values(listed))) {
		t.Errorf("the first import left %q, the table lists %q, and the store has %q", left, listed, stored())
	}
}
