package api

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/wire"
)

// A plain call about a token waits this long for the store lease, before its caller is told why.
const storeLeasePatience = 3 * time.Second

// explainStoreLease returns an error if a commit, a renewal or a release has no outcome, and its shard has no store lease.
// Leaders never refuse those, since they may yet apply. So the error, like any other, says only to send them again.
func (s *Service) explainStoreLease(calls []door.Call, outcomes []*wire.Outcome) error {
	for _, call := range calls {
		if _, hasToken := (wire.Request{Command: call.Command, Result: call.Result}).Token(); hasToken && outcomes[call.ID] == nil {
			if why := s.node.NoStoreLease(call.Shard); why != "" {
				return status.Errorf(codes.Unavailable, "%s. No lease runs out meanwhile, so ask again", why)
			}
		}
	}
	return nil
}
