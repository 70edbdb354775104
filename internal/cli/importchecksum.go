package cli

import (
	"context"
	"errors"
	"hash/crc64"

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
	// The Python package cannot compare one of parts, and not every store gives it a SHA.
	if _, ofParts := recorded.(*s3store.PartsHash); err != nil || recorded != nil && !ofParts && recorded.Size() <= crc64.Size {
		return err
	}
	// A run that was imported with no checksum would be refused with one, as having other details.
	if imported, err := isImported(ctx, conn, table, run); err != nil || imported {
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

// isImported leaves it to the import itself to report a refusal.
func isImported(ctx context.Context, conn *connection, table *tampv1.Table, run *tampv1.Run) (bool, error) {
	ctx, cancel := conn.bound(ctx)
	defer cancel()
	judged, err := conn.Import(ctx, &tampv1.ImportRequest{Table: table.Spec.Name, Id: table.Id, DryRun: true, Runs: []*tampv1.Run{run}})
	if _, refused := errors.AsType[*client.RefusedError](err); refused {
		return false, nil
	}
	return err == nil && judged.GetPresent()[0], err
}
