package api

import (
	"context"
	"sync"

	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/wire"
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

// LogDivergence logs the result of comparing a shard's replicas. No client can make this call.
func (s *Service) LogDivergence(ctx context.Context, shard uint32, found *wire.Divergence) error {
	_, err := s.perform(ctx, door.Call{Shard: shard, Command: &wire.Command{Op: &wire.Command_Divergence{Divergence: found}}})
	return err
}
