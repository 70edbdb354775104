package api

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/chores/retention"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// checkRetention refuses a retention that does not fit this node's clock, the others' clocks, or the table's windows.
func (s *Service) checkRetention(ctx context.Context, req *tampv1.AlterTableRequest) error {
	if req.GetRetention().GetSeconds() == 0 {
		return nil
	}
	if err := retention.CheckCutoff(req.GetRetention(), time.Now()); err != nil {
		return badRequest(err)
	}
	found, err := s.GetTable(ctx, &tampv1.GetTableRequest{Table: req.GetTable()})
	if err != nil {
		return err
	}
	if err := retention.CheckWindows(req.GetRetention(), found.GetTable()); err != nil {
		return badRequest(err)
	}
	if has := found.GetTable().GetRetention(); has != nil && req.GetRetention().GetCutoff() <= has.GetCutoff() {
		return nil // It drops nothing.
	}
	if err := s.Clock.CheckCutoff(ctx, req.GetRetention(), time.Now()); err != nil {
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, err.Error())
	}
	return nil
}

// MoveCutoff logs a step of the retention chore, which may go by a slower clock than this node's. No client can make this call.
func (s *Service) MoveCutoff(ctx context.Context, req *tampv1.AlterTableRequest) error {
	cmd, err := s.alteration(ctx, req)
	if err == nil {
		_, err = s.command(ctx, cmd)
	}
	return err
}
