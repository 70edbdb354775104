package api

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const parallelRecords = 64

// carryRecords gives a store that the cluster has moved to the revocations and exports, which may be later than its copy
// of the bucket. Every shard must have the new settings, so that any record that this misses goes there by itself.
func (s *Service) carryRecords(ctx context.Context, settings *tampv1.Settings) error {
	records, err := s.recordsIn(settings)
	if err != nil {
		return err
	}
	credentials, err := s.ListCredentials(ctx, &tampv1.ListCredentialsRequest{})
	var exported []*tampv1.Table
	take := func(part *tampv1.ListTablesResponse) error { //nolint:unparam // It stands in for a stream's Send.
		for _, table := range part.GetTables() {
			if table.GetExported() {
				exported = append(exported, table)
			}
		}
		return nil
	}
	err = errors.Join(err, read[tampv1.ListTablesResponse]{
		method: tampv1.Tamp_ListTables_FullMethodName, request: &tampv1.ListTablesRequest{}, send: take,
		local: func(shard uint32) error { return s.sendTables(ctx, shard, "", take) },
	}.ofAllShards(ctx, s))

	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(parallelRecords)
	for _, credential := range credentials.GetCredentials() {
		if credential.GetRevoked() {
			writes.Go(func() error { return records.NoteRevocation(ctx, credential) })
		}
	}
	for _, table := range exported {
		writes.Go(func() error { return records.NoteExport(ctx, table) })
	}
	if err := errors.Join(err, writes.Wait()); err != nil {
		return status.Errorf(codes.Unavailable, "the store has moved, but may lack revocations and exports, which a restore would forget; repeat it until it succeeds: %v", err)
	}
	return nil
}
