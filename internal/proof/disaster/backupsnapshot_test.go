package disaster

import (
	"context"
	"errors"
	"testing"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestASnapshotOfABackupKeepsItsFilesUntilItIsClosed(t *testing.T) {
	r := start(t, oneNode)
	tables := r.createTables(2)
	for _, table := range tables {
		r.write(table, 1, 2)
	}
	read, unread := r.liveFiles(tables[0]), r.liveFiles(tables[1])
	r.tamp("backup", "create")
	snapshot, err := r.client().Snapshot(r.ctx, &tampv1.ListFilesRequest{Table: tables[0], Backup: "latest"})
	must(t, err)
	for _, table := range tables {
		r.tamp("table", "drop", table, "--yes")
	}
	r.tamp("backup", "delete", snapshot.Backup, "--yes")
	r.await("the other table's files to go", func() bool { return r.store.hasNone(unread) })
	r.store.wantFiles(read)
	must(t, snapshot.Context().Err())
	snapshot.Close()
	r.await("the snapshot's files to go", func() bool { return r.store.hasNone(read) })
}

func TestASnapshotOfABackupEndsOnceItsPinAndTheBackupHaveBothGone(t *testing.T) {
	config := oneNode
	config.Settings = &tampv1.Settings{MaxPinMs: 1000, LeaseMs: 1000}
	r := start(t, config)
	r.write(r.createTable("t"), 1, 1)
	r.tamp("backup", "create")
	c := r.client()
	snapshot, err := c.Snapshot(r.ctx, &tampv1.ListFilesRequest{Table: "t", Backup: "latest"})
	must(t, err)
	defer snapshot.Close()
	// Two pins in turn that are younger than the first reach their maximum age.
	for range 2 {
		later, err := c.Snapshot(r.ctx, &tampv1.ListFilesRequest{Table: "t"})
		must(t, err)
		<-later.Context().Done()
	}
	must(t, snapshot.Context().Err())
	r.tamp("backup", "delete", snapshot.Backup, "--yes")
	r.await("the snapshot to end", func() bool { return errors.Is(context.Cause(snapshot.Context()), client.ErrLeaseLost) })
}
