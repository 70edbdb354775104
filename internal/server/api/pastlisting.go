package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// listPast lists a table as a backup has it, or as it was at some time.
func (s *Service) listPast(req *tampv1.ListFilesRequest, stream tampv1.Tamp_ListFilesServer) error {
	genesis, err := s.genesis()
	switch {
	case err != nil:
		return err
	case req.Backup != "" && req.At != "":
		return badRequest(errors.New("a backup has its own time: give either that or a time"))
	case req.Follow || req.Since != "":
		return badRequest(errors.New("a backup or a past state never changes, so it cannot be followed"))
	case genesis.GetSettings().GetStore().GetEndpoint() == "":
		return badRequest(errors.New("the cluster is metadata only, so it has no backups, and no past states"))
	}
	if err := rules.CheckTableName(req.Table); err != nil {
		return badRequest(err)
	}
	if req.Backup != "" {
		return s.listBackup(req, stream)
	}
	at, err := backup.ParseTime(req.At)
	if err != nil {
		return badRequest(err)
	}
	return read[tampv1.Listing]{
		method: tampv1.Tamp_ListFiles_FullMethodName, request: req, send: stream.Send,
		local: func(shard uint32) error { return s.listAt(shard, genesis, at, req, stream) },
	}.ofTable(stream.Context(), s, req.Table)
}

// listBackup needs no replica of the table's shard, since the backup is in the store.
func (s *Service) listBackup(req *tampv1.ListFilesRequest, stream tampv1.Tamp_ListFilesServer) error {
	ctx := stream.Context()
	if _, err := backup.ParseID(req.Backup); err != nil && req.Backup != "latest" {
		return badRequest(err)
	}
	// It has only this cluster's backups. Another under the same root has credentials of its own.
	vault, _, err := s.vault(ctx)
	if err != nil {
		return err
	}
	in, err := vault.Find(ctx, req.Backup)
	if err != nil {
		return refusalOfBackup(ctx, err)
	}
	past, err := s.pasts.load(ctx, pastKey{in.ID.String(), req.Table}, func(ctx context.Context) (backup.Past, error) { return vault.LoadTable(ctx, in, req.Table) })
	if err != nil {
		return refusalOfBackup(ctx, err)
	}
	return s.sendPast(&tampv1.Listing{Backup: in.ID.String()}, past, req, stream)
}

// listAt runs on a replica of the table's shard.
func (s *Service) listAt(shard uint32, genesis *tampv1.Genesis, at time.Time, req *tampv1.ListFilesRequest, stream tampv1.Tamp_ListFilesServer) error {
	ctx := stream.Context()
	var incarnation uint32
	if err := s.withTables(ctx, shard, func(c *catalog.Reader) { incarnation = c.Incarnation() }); err != nil {
		return err
	}
	vault, chain, err := s.vault(ctx)
	if err != nil {
		return err
	}
	if relayed(ctx) != "" { // The rest may be slow, and is worth waiting for only where the store answers.
		if _, err := vault.Now(ctx); err == nil {
			showLife(stream)
		}
	}
	// A takeover may give the same time another state.
	past, err := s.pasts.load(ctx, pastKey{fmt.Sprint(incarnation, at.UnixMilli()), req.Table}, func(ctx context.Context) (backup.Past, error) {
		now, err := vault.Now(ctx)
		if err == nil && at.After(now) {
			err = fmt.Errorf("%s has not come yet: by the store's clock it is %s", backup.ShowTime(at), backup.ShowTime(now.Truncate(time.Millisecond)))
		}
		if err == nil {
			err = s.Settle(ctx, shard) // The chain then reaches past the time.
		}
		var settled string
		if err == nil {
			err = s.withTables(ctx, shard, func(c *catalog.Reader) { settled = c.Chain().GetSettledName() })
		}
		if err != nil {
			return backup.Past{}, err
		}
		return vault.LoadTableAt(ctx, chain, genesis.GetShards(), req.Table, at, settled)
	})
	if err != nil {
		return refusalOfBackup(ctx, err)
	}
	if _, err := s.Log(ctx, shard, past.Reprieve()); err != nil {
		return err
	}
	var present *table.Image
	err = s.withTables(ctx, shard, func(c *catalog.Reader) {
		if t := c.TableByID(past.ID()); t != nil {
			present = t.Image()
		}
	})
	if err != nil {
		return err
	}
	if path := catalog.CondemnedOf(past.Image, present); path != "" {
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, fmt.Sprintf(
			"the table's files of %s, such as %s, are past the delete delay, and are deleted or soon will be: use a later time, or a backup", backup.ShowTime(at), path))
	}
	return s.sendPast(&tampv1.Listing{At: backup.ShowTime(at)}, past, req, stream)
}

func (s *Service) sendPast(head *tampv1.Listing, past backup.Past, req *tampv1.ListFilesRequest, stream tampv1.Tamp_ListFilesServer) error {
	if unfinished := past.Phase().Unfinished(); unfinished != "" && !req.Unfinished {
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "that is part-way through the table's "+unfinished+"; use a later backup or time")
	}
	settings, err := s.currentSettings(stream.Context())
	if err != nil {
		return err
	}
	head.Store = settings.GetStore()
	return s.sendListing(head, table.Update{Image: past.Image, Level: s.node.Status().GetStoredLevel()}, req, stream)
}

// refusalOfBackup passes on what is an answer of the cluster's already.
func refusalOfBackup(ctx context.Context, err error) error {
	_, isStatus := status.FromError(err)
	switch {
	case ctx.Err() != nil:
		return statusOfFault(ctx.Err())
	case isStatus:
		return err
	case errors.Is(err, backup.ErrNoTable):
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, err.Error())
	}
	return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, err.Error())
}
