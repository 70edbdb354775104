package api

import (
	"cmp"
	"context"
	"time"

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
		hold, err := s.LogBackupStep(ctx, catalog.BackupShard, backup.Begin(genesis, request, now))
		if err != nil {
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

// LogBackupStep logs a step on a shard, and returns the backup that it concerns. No client can make this call.
func (s *Service) LogBackupStep(ctx context.Context, shard uint32, step *wire.BackupStep) (*wire.BackupHold, error) {
	call, err := s.route(&wire.Command{Op: &wire.Command_Backup{Backup: step}})
	if err != nil {
		return nil, err
	}
	outcome, err := s.perform(ctx, door.Call{Shard: shard, Command: call.Command})
	return outcome.GetBackup(), err
}
