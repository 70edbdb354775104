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

// confirmExport waits, in a restored cluster, until the one that it came from would notice the loss of an export's record.
func (s *Service) confirmExport(ctx context.Context, table *tampv1.Table) error {
	if s.node.Genesis().GetRestoredFrom() == "" {
		return nil
	}
	settings, err := s.currentSettings(ctx)
	if err != nil {
		return err
	}
	store, err := s.OpenStore(settings.GetStore())
	if err == nil {
		err = s.parent.Confirm(ctx, chores.Machine{}, backup.NewVault(store, settings), s.node.Genesis(), table)
	}
	if errors.Is(err, backup.ErrSilentParent) {
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, err.Error()+". Start it, and repeat this. If it can never run again, add --cluster-gone")
	} else if err != nil {
		return status.Errorf(codes.Unavailable, "the export's mark holds, but the cluster that this one was restored from may not know; repeat it until it succeeds: %v", err)
	}
	return nil
}
