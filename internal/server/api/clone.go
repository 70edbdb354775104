package api

import (
	"context"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// CheckClone implements tampv1.TampServer.
func (s *Service) CheckClone(ctx context.Context, req *tampv1.CheckCloneRequest) (*tampv1.ClonePlan, error) {
	if s.node.Genesis() != nil {
		return nil, conflict("a clone needs empty data folders, and this node is in a cluster")
	}
	plan, err := s.Operator().CheckClone(ctx, req)
	return plan, statusOfProcedure(ctx, err)
}
