package api

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// CreateBackup implements tampv1.TampServer. It repeats its request until the register has an end for it.
func (s *Service) CreateBackup(ctx context.Context, req *tampv1.CreateBackupRequest) (*tampv1.Backup, error) {
	genesis, err := s.genesis()
	if err != nil {
		return nil, err
	}
	now, err := s.storeTime(ctx)
	if err != nil {
		return nil, err
	}
	request := cmp.Or(req.GetRequest(), backup.NewRequest())
	for pause := 20 * time.Millisecond; ; pause = min(pause*3/2, time.Second) {
		var hold *wire.BackupHold
		if hold, request, err = backup.Ask(ctx, genesis, request, now, s.LogBackupStep); err != nil {
			return nil, err
		}
		switch hold.GetState() {
		case wire.BackupState_BACKUP_STATE_COMPLETE:
			return &tampv1.Backup{Id: backup.IDOf(hold).String()}, nil
		case wire.BackupState_BACKUP_STATE_FAILED, wire.BackupState_BACKUP_STATE_EXPIRED:
			return nil, refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the backup has failed or already expired; make another")
		case wire.BackupState_BACKUP_STATE_RUNNING:
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return nil, statusOfFault(ctx.Err())
		}
	}
}

// ListHeldBackups implements tampv1.TampServer.
func (s *Service) ListHeldBackups(ctx context.Context, req *tampv1.ListHeldBackupsRequest) (*tampv1.HeldBackups, error) {
	genesis, err := s.genesis()
	if err != nil {
		return nil, err
	}
	held := &tampv1.HeldBackups{}
	err = read[tampv1.HeldBackups]{
		method: tampv1.Tamp_ListHeldBackups_FullMethodName, request: req,
		local: func(shard uint32) error {
			return statusOfFault(s.readShard(ctx, shard, func(c *catalog.Catalog) { held.Ids = backup.Held(genesis, c.Backups()) }))
		},
		send: func(theirs *tampv1.HeldBackups) error {
			held.Ids = theirs.GetIds()
			return nil
		},
	}.ofShard(ctx, s, catalog.BackupShard)
	return held, err
}

// GiveUpBackup implements tampv1.TampServer.
func (s *Service) GiveUpBackup(ctx context.Context, req *tampv1.Backup) (*tampv1.Backup, error) {
	id, err := backup.ParseID(req.GetId())
	if err != nil {
		return nil, badRequest(err)
	}
	held, err := s.ListHeldBackups(ctx, &tampv1.ListHeldBackupsRequest{})
	if err != nil {
		return nil, err
	}
	settings, err := s.currentSettings(ctx)
	if err != nil {
		return nil, err
	}
	if settings.GetStore().GetEndpoint() == "" {
		return nil, refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the cluster has no store")
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	store, err := s.OpenStore(settings.GetStore())
	if err == nil {
		err = backup.NewVault(store, settings).GiveUp(ctx, s.node.Genesis().GetClusterId(), held.GetIds(), id, s.LogBackupStep)
	}
	switch {
	case errors.Is(err, backup.ErrPresent):
		return nil, refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, err.Error())
	case err != nil:
		return nil, status.Errorf(codes.Unavailable, "cannot give up the backup: %v", err)
	}
	return req, nil
}

// LogBackupStep logs a step on a shard, and returns the backup that it concerns. No client can make this call.
func (s *Service) LogBackupStep(ctx context.Context, shard uint32, step *wire.BackupStep) (*wire.BackupHold, error) {
	call, err := s.route(&wire.Command{Op: &wire.Command_Backup{Backup: step}})
	if err != nil {
		return nil, err
	}
	outcome, err := s.perform(ctx, door.Call{Shard: shard, Command: call.Command})
	return outcome.GetBackup(), err
}
