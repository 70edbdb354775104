package tableops_test

import (
	"bytes"
	"context"
	"fmt"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/tableops"
)

// A table moves to another cluster on the same bucket. No object is copied.
func ExampleCluster_Export() {
	ctx := context.Background()
	cluster := startCluster()
	addRuns(cluster, "moving", "a", "b")

	_, err := cluster.Client.AlterTable(ctx, &tampv1.AlterTableRequest{Table: "moving", MergingPaused: new(true), DeletingPaused: new(true)})
	check(err)
	var manifest bytes.Buffer // The other cluster's Import takes this.
	report, err := cluster.Export(ctx, &manifest, tableops.ExportOptions{Tables: []string{"moving"}})
	check(err)
	fmt.Println(report.Files, "files")
	// Output: 2 files
}

func ExampleCluster_Import() {
	ctx := context.Background()
	cluster := startCluster()
	putSSTables("old/logs/", "a", "b", "c")

	_, err := cluster.Client.CreateTable(ctx, &tampv1.TableSpec{Name: "logs", Format: "sstable"})
	check(err)
	for range 2 {
		report, err := cluster.Import(ctx, tableops.ImportOptions{Folder: &tableops.Folder{Prefix: "old/logs", Table: "logs"}})
		check(err)
		fmt.Println(report.Files, "added,", report.FilesBefore, "there before")
	}
	// Output:
	// 3 added, 0 there before
	// 0 added, 3 there before
}

func ExampleCluster_Restore() {
	ctx := context.Background()
	cluster := startCluster()
	addRuns(cluster, "orders", "a", "b")
	backup, err := cluster.Client.CreateBackup(ctx)
	check(err)
	addRuns(cluster, "orders", "a mistake")

	report, err := cluster.Restore(ctx, tableops.RestoreOptions{Table: "orders", Backup: backup, As: "orders-before"})
	check(err)
	fmt.Println(report.Name, "has", report.Was.Rows, "rows")
	// Output: orders-before has 2 rows
}

// A file is lost for good, so its table goes on without it.
func ExampleCluster_Verify() {
	ctx := context.Background()
	cluster := startCluster()
	lose(addRuns(cluster, "events", "a", "b")[1])

	var missing []string
	report, err := cluster.Verify(ctx, tableops.VerifyOptions{Tables: []string{"events"}, Contents: true, Found: func(f tableops.Finding) {
		if f.Kind == tableops.Missing {
			missing = append(missing, f.Path)
		}
	}})
	check(err)
	fmt.Println("sound:", report.Sound())
	for _, path := range missing {
		removed, err := cluster.RemoveFile(ctx, tableops.RemoveOptions{Table: "events", Path: path})
		check(err)
		fmt.Printf("removed keys %s to %s\n", removed.File.MinKey, removed.File.MaxKey)
	}
	// Output:
	// sound: false
	// removed keys b to b
}
