package server

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/placement"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server/api"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// The mover asks every member for its status this often while seats are due to move.
	moveEvery = 150 * time.Millisecond
	// Otherwise it looks this often, for a member that has been restarted in another zone, has died or has returned.
	lookEvery = 10 * time.Second
	// A member checks this often whether it has come to lead shard 0.
	leadEvery = time.Second
)

// moveSeats runs the mover whenever this node leads shard 0, until ctx ends.
func moveSeats(ctx context.Context, n *node.Node, service *api.Service, log *slog.Logger) {
	var mover placement.Mover
	for began := time.Now(); ctx.Err() == nil; {
		changed, rest := n.PlacementChanged(), leadEvery
		if !n.Leads(catalog.ClusterShard) {
			mover = placement.Mover{}
		} else if err := moveOnce(ctx, n, service, &mover, time.Since(began)); err != nil {
			log.Debug("the mover is waiting, and will try again", "cause", err)
		} else if n.Placement().Settled() {
			rest = lookEvery
		}
		if !n.Placement().Settled() {
			rest, changed = moveEvery, nil
		}
		select {
		case <-changed:
		case <-time.After(rest):
		case <-ctx.Done():
		}
	}
}

func moveOnce(ctx context.Context, n *node.Node, service *api.Service, mover *placement.Mover, now time.Duration) error {
	// The member that proposed the latest placement may have died before it told anyone.
	var decided *tampv1.Placement
	var paused bool
	err := n.Inspect(ctx, catalog.ClusterShard, func(c *catalog.Reader) {
		decided, paused = c.Placement(), c.Settings().GetBalancerPaused()
		// A member of an earlier release would take an absent one for active.
		if c.Level() >= wire.Level5 {
			mover.MendAfter = placement.MendAfter(c.Settings())
		}
	})
	if err != nil {
		return err
	}
	if err := n.LearnPlacement(decided); err != nil {
		return err
	}
	latest := n.Placement()
	statuses := slices.DeleteFunc(service.Statuses(ctx), func(s *tampv1.NodeStatus) bool { return s == nil })
	if next := mover.Next(now, latest, statuses, paused); next != nil {
		return service.ProposePlacement(ctx, next)
	}
	return nil
}
