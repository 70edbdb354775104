package client

import (
	"context"
	"math"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ReadNothing is the version to give [Ingest.CommitGuarded] for a commit that cannot conflict, but with which others can.
const ReadNothing uint64 = math.MaxUint64

// CommitGuarded is Commit for rows that depend on what was read from the table at some version, as in "insert unless present".
// If another guarded commit has followed that version, nothing changes, and the error is a conflict verdict. Merges and plain
// commits cause no conflict. The cluster must be at level 5.
func (in *Ingest) CommitGuarded(ctx context.Context, readVersion uint64, runs ...*tampv1.Run) (version uint64, err error) {
	return in.commit(ctx, &tampv1.CommitRequest{Token: in.GetToken(), Runs: runs, ReadVersion: &readVersion})
}
