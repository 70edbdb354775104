package server

import (
	"context"
	"log/slog"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server/api"
	"github.com/quarrystone/tamp/internal/server/home"
	"github.com/quarrystone/tamp/internal/wire"
)

// settleHome makes this node's data folder count as an original, once that is safe.
//
// A cluster that has a cold start from copies of most of its folders may have an original, which is stopped or writes no
// stamps. So its shards delete nothing until an operator accepts the store. One member's copy is only a move, or an old disk.
func settleHome(ctx context.Context, n *node.Node, service *api.Service, dir string, log *slog.Logger) {
	select {
	case <-n.Started():
	case <-ctx.Done():
		return
	}
	if service.CopiedFolder.Load() && n.Genesis().GetSettings().GetStore().GetEndpoint() != "" {
		if err := home.Remember(dir); err != nil {
			log.Warn("cannot note that the data folder is a copy", "error", err)
		}
		if !(&copyWatch{node: n, service: service, log: log, accepted: map[uint32]uint64{}}).run(ctx) {
			return
		}
	}
	service.CopiedFolder.Store(false)
	if err := home.Settle(dir); err != nil {
		log.Warn("cannot mark the data folder, so a copy of it may not be noticed", "error", err)
	}
}

type copyWatch struct {
	node    *node.Node
	service *api.Service
	log     *slog.Logger
	// Each shard's store_accepted, as first seen.
	accepted map[uint32]uint64
}

// run ends once most members are originals, or no shard here is just after a cold start. It reports false if ctx ends first.
func (w *copyWatch) run(ctx context.Context) bool {
	// A shard has a leader a moment before it logs its cold start.
	const rest, calmLooks = 500 * time.Millisecond, 10
	for calm := 0; calm < calmLooks; {
		if !(chores.Machine{}).Sleep(ctx, rest) {
			return false
		}
		statuses, copies, originals := w.service.Statuses(ctx), 0, 0
		for _, status := range statuses {
			if status.GetCopiedFolder() {
				copies++
			} else if status != nil {
				originals++
			}
		}
		if 2*originals > len(statuses) {
			break
		}
		calm++
		for id := range w.node.Genesis().GetShards() {
			if w.visit(ctx, id, 2*copies >= len(statuses)) || !w.node.Ready() {
				calm = 0
			}
		}
	}
	return true
}

// visit reports whether a shard is just after a cold start. If so, and the cluster is a copy, its leader logs that.
func (w *copyWatch) visit(ctx context.Context, id uint32, clusterIsCopy bool) (cold bool) {
	var stamps *wire.Stamps
	var accepted uint64
	// It fails if this node has no replica.
	if w.node.Inspect(ctx, id, func(c *catalog.Catalog) {
		cold, stamps, accepted = c.AfterColdStart(), c.Stamps(), c.Settings().GetStoreAccepted()
	}) != nil || !cold {
		return false
	}
	if _, seen := w.accepted[id]; !seen {
		w.accepted[id] = accepted
	}
	if step := stamp.CopiedStep(stamps); step != nil && clusterIsCopy && w.node.Leads(id) && accepted == w.accepted[id] {
		if w.service.LogStamp(ctx, id, step) == nil {
			w.log.Error("deleting nothing from the store", "shard", id, "cause", step.Trouble)
		}
	}
	return true
}
