package server

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server/api"
)

const lastLinksPatience = 2 * time.Second

// shipLastLinks precedes a clean stop, so that the store lacks nothing if the whole cluster is stopping and its disks never come back.
// Followers wait too, since their leader needs them to name a link.
func shipLastLinks(ctx context.Context, n *node.Node, service *api.Service, log *slog.Logger) {
	ctx, cancel := context.WithTimeout(ctx, lastLinksPatience)
	defer cancel()
	var shards sync.WaitGroup
	var unsaved atomic.Int64
	for id := range n.Genesis().GetShards() {
		shards.Go(func() {
			var due, stuck bool
			err := n.Outbox(ctx, id, func(c *catalog.Reader, o *outbox.Outbox) { due, stuck = o.Unsettled() && c.Chain().MayShip(), o.Stuck })
			if err == nil && due && (stuck || chores.Settle(ctx, service, id) != nil) {
				unsaved.Add(1)
			}
		})
	}
	if shards.Wait(); unsaved.Load() > 0 {
		log.Warn("stopping before the last changes are in the store; the coordinators' disks have them", "shards", unsaved.Load())
	}
}
