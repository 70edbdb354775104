package api

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// expectParent refuses an export, in a restored cluster, while the one that it came from is silent.
func (s *Service) expectParent(ctx context.Context) error {
	err := s.askOfParent(ctx, func(v *backup.Vault) error { return s.parent.Expect(ctx, chores.Machine{}, v, s.node.Genesis()) })
	if errors.Is(err, backup.ErrSilentParent) {
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, err.Error()+". Start it, or upgrade it, and repeat this. If it can never run again, add --cluster-gone")
	}
	return nil // With the store down the mark still holds, and its record fails.
}

// confirmExport waits, in a restored cluster, until the one that it came from would notice the loss of an export's record.
func (s *Service) confirmExport(ctx context.Context, table *tampv1.Table) error {
	err := s.askOfParent(ctx, func(v *backup.Vault) error {
		return s.parent.Confirm(ctx, chores.Machine{}, v, s.node.Genesis(), table)
	})
	if err != nil {
		return status.Errorf(codes.Unavailable, "the export's mark holds, but the cluster that this one was restored from may not know; repeat it until it succeeds: %v", err)
	}
	return nil
}

func (s *Service) askOfParent(ctx context.Context, ask func(*backup.Vault) error) error {
	if s.node.Genesis().GetRestoredFrom() == "" {
		return nil
	}
	settings, err := s.currentSettings(ctx)
	if err != nil {
		return err
	}
	store, err := s.OpenStore(settings.GetStore())
	if err != nil {
		return err
	}
	return ask(backup.NewVault(store, settings))
}
