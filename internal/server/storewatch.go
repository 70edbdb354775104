package server

import (
	"context"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server/api"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	storeProbeEvery, storeProbeLimit = time.Second, 2 * time.Second
	// A link is overdue after this much more than the time between links.
	linkSlackMs = 2000
)

// watchStore tells the balancer whether this member reaches the store. It asks only once one of its shards has an overdue link.
// All of that shard's replicas then do, so no leader moves if the store is down for them all.
func watchStore(ctx context.Context, n *node.Node, service *api.Service) {
	for lacks := false; (chores.Machine{}).Sleep(ctx, storeProbeEvery); {
		status := n.Status()
		settings := status.GetSettings()
		isOverdue := func(s *tampv1.ShardStatus) bool {
			return s.GetChain().GetUnsettledMs() > settings.GetShipEveryMs()+linkSlackMs
		}
		if settings.GetStore().GetEndpoint() == "" || !lacks && !slices.ContainsFunc(status.GetShards(), isOverdue) {
			continue
		}
		store, err := service.OpenStore(settings.GetStore())
		if err == nil {
			brief, cancel := context.WithTimeout(ctx, storeProbeLimit)
			_, err = store.Now(brief, settings.GetRoot()+"/chain/")
			cancel()
		}
		lacks = err != nil
		n.SetLacksStore(lacks)
	}
}
