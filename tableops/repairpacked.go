package tableops

import (
	"context"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/packname"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// uploadingAtOnce hides an ingest's type from a worker.Task, which then keeps no file for a pack. So each can be read back before the commit.
type uploadingAtOnce struct{ *client.Ingest }

// GetsPackedFiles keeps a task from looking for a packed file's range in the local copy, which has only that file.
func (localCopy) GetsPackedFiles() {}

func isOfPacked(given Copy) bool { return packname.IsPacked(given.Path) }

// replacePacked is putBack for packed files. A pack has other tables' files too, so it is never written again.
// Each copy becomes an object of its own, and takes its file's place as a rebuilt file does.
func (o ReplaceOptions) replacePacked(ctx context.Context, conn *connection, store worker.Store, table *tampv1.Table, run *tampv1.Run) (report ReplaceReport, _ error) {
	if i := slices.IndexFunc(o.Copies, func(given Copy) bool { return !isOfPacked(given) }); i >= 0 {
		return report, fmt.Errorf("nothing was changed: %q is not packed, and other files are. Replace it by itself", o.Copies[i].Path)
	}
	for _, given := range o.Copies {
		if err := o.judgeExactCopy(ctx, localCopy{store, given.Local}, table.Spec, run, fileIn(run, given.Path)); err != nil {
			return report, err
		}
	}
	for _, given := range o.Copies {
		file, version, err := standInFor(ctx, conn, store, o.Table, run, given)
		if err != nil {
			return report, fmt.Errorf("cannot replace the packed file %q: %w", given.Path, err)
		}
		report.Files, report.Version = append(report.Files, file), version
	}
	return report, nil
}

func standInFor(ctx context.Context, conn *connection, store worker.Store, table string, run *tampv1.Run, given Copy) (*tampv1.File, uint64, error) {
	ingest, err := conn.beginCopy(ctx, table)
	if err != nil {
		return nil, 0, err
	}
	defer ingest.Close()
	old := fileIn(run, given.Path)
	file, err := rewrite(ctx, worker.NewTask(ingest.Lease.Lease, store, uploadingAtOnce{ingest}), 0, old, given.Local)
	if err != nil {
		return nil, 0, err
	}
	if !sameBytes(old, file) {
		return nil, 0, fmt.Errorf("%s has changed since it was checked", given.Local)
	}
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	cell := &tampv1.Run{Partition: run.Partition, Window: run.Window, Files: []*tampv1.File{file}}
	version, err := ingest.CommitRebuild(ctx, old.Path, cell, tampv1.Rebuild_REBUILD_EXACT)
	return file, version, err
}
