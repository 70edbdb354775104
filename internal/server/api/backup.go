package api

import (
	"cmp"
	"context"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// vault returns the cluster's backups, and the id of its chain.
func (s *Service) vault(ctx context.Context) (*backup.Vault, uint64, error) {
	settings, err := s.currentSettings(ctx)
	if err != nil {
		return nil, 0, err
	}
	if settings.GetStore().GetEndpoint() == "" {
		return nil, 0, refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the cluster holds only metadata, so it has no store to back up to")
	}
	store, err := s.OpenStore(settings.GetStore())
	if err != nil {
		return nil, 0, refusalOfBackup(ctx, err)
	}
	held, err := s.ListHeldBackups(ctx, &tampv1.ListHeldBackupsRequest{})
	if err != nil {
		return nil, 0, err
	}
	vault := backup.NewVault(s.machine(), store, settings)
	vault.Register = func(context.Context) (*tampv1.HeldBackups, error) { return held, nil }
	return vault, held.GetChain(), nil
}

// CreateBackup implements tampv1.TampServer.
func (s *Service) CreateBackup(ctx context.Context, req *tampv1.CreateBackupRequest) (*tampv1.Backup, error) {
	now, err := s.storeTime(ctx)
	if err != nil {
		return nil, err
	}
	_, chain, err := s.vault(ctx)
	if err != nil {
		return nil, err
	}
	hold, err := backup.Create(ctx, chores.Machine{}, s, backup.Begin(chain, cmp.Or(req.GetRequest(), backup.NewRequest()), now))
	return s.vouchFor(ctx, hold, err, (*backup.Vault).FindSound)
}

type backupFinder func(*backup.Vault, context.Context, backup.ID) (backup.Info, error)

// vouchFor follows a promise of a backup, whose link may have been settled in a store that had just lost the backup's own.
func (s *Service) vouchFor(ctx context.Context, hold *wire.BackupHold, err error, find backupFinder) (*tampv1.Backup, error) {
	if ctx.Err() != nil {
		return nil, statusOfFault(ctx.Err())
	} else if err != nil {
		return nil, err
	}
	vault, chain, err := s.vault(ctx)
	if err != nil {
		return nil, err
	}
	// The register may have gone on: a backup that has expired already was made all the same.
	described := backup.Describe(hold)
	vault.Register = func(context.Context) (*tampv1.HeldBackups, error) {
		return &tampv1.HeldBackups{Chain: chain, Backups: []*tampv1.Backup{described}}, nil
	}
	if _, err := find(vault, ctx, backup.IDOf(hold)); err != nil {
		return nil, refusalOfBackup(ctx, err)
	}
	return described, nil
}

// ListHeldBackups implements tampv1.TampServer.
func (s *Service) ListHeldBackups(ctx context.Context, req *tampv1.ListHeldBackupsRequest) (held *tampv1.HeldBackups, err error) {
	genesis, err := s.genesis()
	if err != nil {
		return nil, err
	}
	err = read[tampv1.HeldBackups]{
		method: tampv1.Tamp_ListHeldBackups_FullMethodName, request: req,
		local: func(shard uint32) error {
			var chain uint64
			var register *wire.Backups
			err := s.withTables(ctx, shard, func(c *catalog.Reader) { chain, register = backup.ChainOf(genesis, c), c.Backups() })
			held = backup.Held(chain, register)
			return err
		},
		send: func(theirs *tampv1.HeldBackups) error {
			held = theirs
			return nil
		},
	}.ofShard(ctx, s, catalog.BackupShard)
	return held, err
}

// DeleteBackup implements tampv1.TampServer.
func (s *Service) DeleteBackup(ctx context.Context, req *tampv1.DeleteBackupRequest) (*tampv1.Backup, error) {
	id, err := backup.ParseID(req.GetId())
	if err != nil {
		return nil, badRequest(err)
	}
	if err := s.refuseShared(ctx, id, req); err != nil {
		return nil, err
	}
	_, err = backup.Promise(ctx, s, backup.Delete(id, req))
	return &tampv1.Backup{Id: req.GetId()}, err
}
