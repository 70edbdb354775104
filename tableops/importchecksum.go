package tableops

import (
	"context"
	"errors"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

// addChecksum gives the one Parquet file of a run a checksum, unless the store has a CRC of all its bytes.
// Otherwise nothing would show damage to its values, since many writers give pages none.
func addChecksum(ctx context.Context, conn *connection, store *s3store.Store, table *tampv1.Table, run *tampv1.Run) error {
	file := run.Files[0]
	recorded, _, err := store.Checksum(ctx, file.Path)
	// Not every reader can compare the other kinds.
	_, hasCRC := recorded.(s3store.CRC)
	if err != nil || hasCRC && table.Version == 0 {
		return err
	}
	// An imported run keeps its details, with a checksum or without, though a move of the store may have changed what that has.
	if same, other, err := isImported(ctx, conn, table, run); err != nil || same || hasCRC && !other {
		return err
	}
	body, err := worker.NewTask(&tampv1.Lease{Table: table.Spec}, store, nil).Open(ctx, file)
	if err != nil {
		return err
	}
	defer body.Close()
	checksum, err := worker.Checksum(body)
	file.Checksum = &checksum
	return err
}

// isImported reports whether a run's file is imported just as given, or in another way. It leaves it to the import itself to report a refusal.
func isImported(ctx context.Context, conn *connection, table *tampv1.Table, run *tampv1.Run) (same, other bool, err error) {
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	judged, err := conn.Import(ctx, &tampv1.ImportRequest{Table: table.Spec.Name, Id: table.Id, DryRun: true, Runs: []*tampv1.Run{run}})
	if _, refused := errors.AsType[*client.RefusedError](err); refused {
		return false, client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_EXISTS), nil
	}
	return err == nil && judged.GetPresent()[0], false, err
}
