package api

import (
	"context"
	"sync"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Statuses returns the status of each member, or nil for one that does not answer.
func (s *Service) Statuses(ctx context.Context) []*tampv1.NodeStatus {
	members := s.node.Placement().Current()
	statuses := make([]*tampv1.NodeStatus, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() {
			status := s.askMember(ctx, m, &tampv1.StatusRequest{}).GetStatus()
			// Another node may have its address.
			if status.GetId() == m.Id && status.GetGenesis().GetClusterId() == s.node.Genesis().ClusterId {
				statuses[i] = status
			}
		})
	}
	asking.Wait()
	return statuses
}
