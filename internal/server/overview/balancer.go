package overview

import (
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// joinBalancer keeps the view of the member that leads shard 0, since that one decides. The others' are dropped.
func (c *cluster) joinBalancer() {
	var decider *tampv1.NodeStatus
	first := find(c.Shards, catalog.ClusterShard)
	for _, m := range c.Members {
		if leads(first) && m.Status.GetId() == first.Leader {
			decider = m.Status
		}
	}
	b := &tampv1.BalancerStatus{}
	proto.Merge(b, decider.GetBalancer())
	// A balancer looks up once a second, so it may not know yet that it decides, or that its setting has changed.
	switch paused := decider.GetSettings().GetBalancerPaused(); {
	case decider == nil:
		b.Summary = "waiting for shard 0 to have a leader"
	case paused:
		b.Paused, b.Summary = true, "paused"
	case b.Paused || !b.Deciding:
		b.Paused, b.Summary = false, "starting"
	}
	c.Balancer = b
	for _, m := range c.Members {
		if m.Status != nil {
			m.Status.Balancer = nil
		}
	}
}
