package api

import (
	"context"
	"errors"

	"github.com/quarrystone/tamp/internal/chores/salvage"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (s *Service) salvager() (salvage.Salvager, error) {
	genesis, err := s.genesis()
	if err == nil && genesis.GetSettings().GetStore().GetEndpoint() == "" {
		err = conflict("the cluster has no store, and so no uploads")
	}
	open := func(config *tampv1.Store) (salvage.Store, error) { return s.OpenStore(config) }
	return salvage.Salvager{Env: s.machine(), Shards: genesis.GetShards(), Cluster: s, Open: open}, err
}

// Salvage implements tampv1.TampServer.
func (s *Service) Salvage(ctx context.Context, req *tampv1.SalvageRequest) (*tampv1.SalvageReport, error) {
	salvager, err := s.salvager()
	if err != nil {
		return nil, err
	}
	report, err := salvager.Salvage(ctx, req)
	return report, statusOfSalvage(ctx, err)
}

// CountEarlierUploads implements tampv1.TampServer.
func (s *Service) CountEarlierUploads(ctx context.Context, req *tampv1.EarlierUploadsRequest) (*tampv1.EarlierUploads, error) {
	salvager, err := s.salvager()
	if err != nil {
		return nil, err
	}
	if req.GetRemove() {
		s.log.Warn("an operator has asked for the uploads of earlier epochs to be removed")
	}
	left, err := salvager.EarlierUploads(ctx, req.GetRemove())
	return left, statusOfSalvage(ctx, err)
}

func statusOfSalvage(ctx context.Context, err error) error {
	if _, refused := errors.AsType[salvage.Refusal](err); refused && ctx.Err() == nil {
		return conflict("%v", err)
	}
	return statusOfProcedure(ctx, err)
}
