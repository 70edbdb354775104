package api

import (
	"context"
	"slices"
	"sync"

	"github.com/quarrystone/tamp/internal/core/placement"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A recovery waits this long for machines that are most likely gone.
const strangersPatience = 3 * memberPatience

// askStrangers is takeover.Operator.AskStrangers.
func (s *Service) askStrangers(ctx context.Context, addresses []string) []*tampv1.NodeStatus {
	brief, cancel := context.WithTimeout(ctx, strangersPatience)
	defer cancel()
	found, inCluster := make([]*tampv1.NodeStatus, min(len(addresses), placement.MaxMembers)), s.node.Genesis() != nil
	var asking sync.WaitGroup
	for i := range found {
		if !inCluster || s.memberAt(s.node.Placement(), addresses[i]) == nil {
			asking.Go(func() { found[i], _ = s.node.StatusAt(brief, addresses[i]) })
		}
	}
	asking.Wait()
	if !inCluster {
		return found
	}
	// A member's former address may still lead to it.
	own := s.Statuses(ctx)
	for i, node := range found {
		if slices.ContainsFunc(own, func(m *tampv1.NodeStatus) bool {
			return m.GetId() == node.GetId() && m.GetStartedUnixMs() == node.GetStartedUnixMs()
		}) {
			found[i] = nil
		}
	}
	return found
}
