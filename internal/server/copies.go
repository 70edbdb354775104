package server

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server/api"
	"github.com/quarrystone/tamp/internal/server/home"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A shard that has a cold start from copies of most of its replicas may have an original, which is stopped. So it claims
// nothing until a takeover. One member's copy is only a move, or an old disk. This only favours the original: the chain
// keeps the data safe whichever of the two wins.

const (
	// A shard with a copy among its replicas waits this long for silent members to say that they are originals.
	originalsPatience = 10 * time.Second
	settleHomeEvery   = 500 * time.Millisecond
)

// mayBeCopy reports whether a shard has had a cold start, and has yet to find out whether that was from copies.
func mayBeCopy(c *catalog.Reader) bool {
	chain := c.Chain()
	// In the other stages it claims nothing in any case. A migration ends with a stamp that would stop the original.
	claims := slices.Contains([]tampv1.ChainPhase{chainstate.Open, chainstate.Sealed, chainstate.Arriving, chainstate.Migrating}, chain.GetStage())
	return claims && !chain.IsSettled(chain.GetEpoch().GetLink()) && chain.GetEpoch().GetNumber() != c.Recovery().GetTakenEpoch()
}

// A copyWatch is the shipper's check before each claim of one shard. A member on a copy makes it too, since the store may be down.
type copyWatch struct {
	hosted
	log *slog.Logger
	// When it first asked in this tenure.
	tenure uint64
	since  time.Time
}

func (w *copyWatch) mayClaim(ctx context.Context) error {
	var tenure uint64
	var inDoubt bool
	if err := w.Inspect(ctx, func(c *catalog.Reader) { tenure, inDoubt = c.Chain().GetTenure(), mayBeCopy(c) }); err != nil || !inDoubt {
		return err
	}
	if w.tenure != tenure || w.since.IsZero() {
		w.tenure, w.since = tenure, time.Now()
	}
	seats := w.node.Placement().GetShards()[w.id].Voters()
	switch copies, originals := countFolders(seats, w.service.Statuses(ctx)); {
	case 2*originals > len(seats):
		return nil
	case copies == 0 || 2*copies < len(seats) && time.Since(w.since) < originalsPatience:
		return errors.New("after a cold start, it first asks its members whether their data folders are copies")
	}
	if _, err := chores.LogChain(ctx, w, w.id, &wire.ChainStep{Tenure: tenure, Step: &wire.ChainStep_Enter{Enter: chainstate.Copy}}); err != nil {
		return err
	}
	w.log.Error(`the data folders are copies, so nothing is saved to the store or deleted from it until an operator runs "tamp recover"`)
	return errors.New("the data folders are copies")
}

// countFolders counts the seats whose replicas are known to be in copies of folders, and those that are known not to be.
func countFolders(seats []*tampv1.Seat, statuses []*tampv1.NodeStatus) (copies, originals int) {
	for _, seat := range seats {
		copied := func(s *tampv1.NodeStatus) bool {
			return s.GetCopiedFolder() && (s.Id == seat.Holder || slices.Contains(seat.Former, s.Id))
		}
		if slices.ContainsFunc(statuses, copied) {
			copies++
		} else if slices.ContainsFunc(statuses, func(s *tampv1.NodeStatus) bool { return s.GetId() == seat.Holder }) {
			originals++
		}
	}
	return copies, originals
}

const renewHomeEvery = 500 * time.Millisecond

// settleHome makes this node's data folder count as an original, once none of its shards needs to know that it is a copy.
//
// A trusted disk is marked again and again. A tool that puts a backup back over the folder skips the files that have not changed
// since, so a mark from the node's start would stay in place, and vouch for the old log beside it.
func settleHome(ctx context.Context, n *node.Node, service *api.Service, dir string, trusted bool, log *slog.Logger) {
	select {
	case <-n.Started():
	case <-ctx.Done():
		return
	}
	if service.CopiedFolder.Load() && n.Genesis().GetSettings().GetStore().GetEndpoint() != "" {
		if err := home.Remember(dir); err != nil {
			log.Warn("cannot note that the data folder is a copy", "error", err)
		}
		var watches []*copyWatch
		for id := range n.Genesis().GetShards() {
			watches = append(watches, &copyWatch{hosted: hosted{n, service, id}, log: log.With("shard", id)})
		}
		for len(watches) > 0 {
			if !(chores.Machine{}).Sleep(ctx, settleHomeEvery) {
				return
			}
			watches = slices.DeleteFunc(watches, func(w *copyWatch) bool { return w.hasDecided(ctx) })
		}
	}
	service.CopiedFolder.Store(false)
	for failed := false; ; {
		err := home.Settle(dir)
		if err != nil && !failed {
			log.Warn("cannot mark the data folder, so a copy of it may not be noticed", "error", err)
		}
		if failed = err != nil; !trusted || !(chores.Machine{}).Sleep(ctx, renewHomeEvery) {
			return
		}
	}
}

// hasDecided reports whether the shard has logged that it is a copy, or is known to be none.
func (w *copyWatch) hasDecided(ctx context.Context) bool {
	if !w.node.Hosts(w.id) {
		return true
	}
	// A leader logs its cold start only with its first command, and a read shows that here.
	chain, err := chores.AskChain(ctx, w, w.id)
	return err == nil && chain.GetStage() != chainstate.Migrating && w.Read(ctx, func(*catalog.Reader) {}) == nil && w.mayClaim(ctx) == nil
}
