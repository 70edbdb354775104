package api

import (
	"context"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Override implements tampv1.TampServer.
func (s *Service) Override(ctx context.Context, _ *tampv1.OverrideRequest) (*tampv1.NodeStatus, error) {
	if err := s.node.Override(ctx); err != nil {
		return nil, statusOfFault(err)
	}
	return s.node.Status(), nil
}
