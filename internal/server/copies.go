package server

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server/api"
	"github.com/quarrystone/tamp/internal/server/home"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A shard with a copy among its replicas waits this long for silent members to say that they are originals.
// That is well within a cold start's pause.
const originalsPatience = 10 * time.Second

// settleHome makes this node's data folder count as an original, once that is safe.
//
// A shard that has a cold start from copies of most of its replicas may have an original, which is stopped or writes no
// stamps. So it deletes nothing until an operator accepts the store. One member's copy is only a move, or an old disk.
// Every replica watches for that, since any of them may lead, and the others may be slow or gone.
func settleHome(ctx context.Context, n *node.Node, service *api.Service, dir string, log *slog.Logger) {
	select {
	case <-n.Started():
	case <-ctx.Done():
		return
	}
	settle := func() {
		service.CopiedFolder.Store(false)
		if err := home.Settle(dir); err != nil {
			log.Warn("cannot mark the data folder, so a copy of it may not be noticed", "error", err)
		}
	}
	watch := &copyWatch{node: n, service: service, log: log, starts: map[uint32]*coldStart{}}
	switch {
	case n.Genesis().GetSettings().GetStore().GetEndpoint() == "":
		settle()
	case !service.CopiedFolder.Load():
		settle()
		watch.run(ctx)
	default:
		if err := home.Remember(dir); err != nil {
			log.Warn("cannot note that the data folder is a copy", "error", err)
		}
		if watch.run(ctx) {
			settle()
		}
	}
}

type copyWatch struct {
	node    *node.Node
	service *api.Service
	log     *slog.Logger
	starts  map[uint32]*coldStart
}

// A coldStart is what the watch knows of one shard's.
type coldStart struct {
	// When it was first seen, and the shard's store_accepted then.
	seen     time.Time
	accepted uint64
	// original is set once most replicas have said that they are no copies.
	original bool
}

// run ends once every shard has a leader, and none here is in doubt. It reports false if ctx ends first.
func (w *copyWatch) run(ctx context.Context) bool {
	// A shard has a leader a moment before it logs its cold start.
	const rest, calmLooks = 500 * time.Millisecond, 10
	for calm := 0; calm < calmLooks; {
		if !(chores.Machine{}).Sleep(ctx, rest) {
			return false
		}
		calm++
		statuses := sync.OnceValue(func() []*tampv1.NodeStatus { return w.service.Statuses(ctx) })
		for id := range w.node.Genesis().GetShards() {
			if w.visit(ctx, id, statuses) || !w.node.Ready() {
				calm = 0
			}
		}
	}
	return true
}

// visit reports whether a shard is in doubt: it may be a copy that is just after its cold start. If it is one, visit logs that.
func (w *copyWatch) visit(ctx context.Context, id uint32, statuses func() []*tampv1.NodeStatus) (inDoubt bool) {
	// One shard that is stuck must not use up the others' pause.
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var stamps *wire.Stamps
	var accepted uint64
	var waits bool
	cold, replaying := false, slices.ContainsFunc(w.node.Status().GetShards(), func(s *tampv1.ShardStatus) bool { return s.Shard == id && s.Replaying })
	err := w.node.Inspect(ctx, id, func(c *catalog.Catalog) {
		cold, stamps, accepted = c.AfterColdStart() && !stamp.AcceptedSinceColdStart(c), c.Stamps(), c.Settings().GetStoreAccepted()
		waits = c.AcceptanceWaits()
	})
	if err != nil || !cold {
		return replaying || err != nil && !errors.Is(err, node.ErrNotHosted)
	}
	start := cmp.Or(w.starts[id], &coldStart{seen: time.Now(), accepted: accepted})
	if w.starts[id] = start; start.original || accepted != start.accepted && waits {
		return false
	}
	step := stamp.CopiedStep(stamps)
	if step == nil {
		return true
	}
	seats := w.node.Placement().GetShards()[id].GetSeats()
	copies, originals := countFolders(seats, statuses())
	start.original = 2*originals > len(seats)
	if !start.original && copies > 0 && (2*copies >= len(seats) || time.Since(start.seen) > originalsPatience) {
		// Asking the members may have used up the time.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		// This replica may be behind, and an operator may have accepted the store since it was looked at.
		current := false
		err := w.node.Read(ctx, id, func(c *catalog.Catalog) {
			current = c.Settings().GetStoreAccepted() == accepted && !stamp.AcceptedSinceColdStart(c)
		})
		if err == nil && current && w.service.LogStamp(ctx, id, step) == nil {
			w.log.Error("deleting nothing from the store", "shard", id, "cause", step.Trouble)
		}
	}
	return !start.original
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

var _ stamp.Member = hosted{}

// FirstShardIsACopy implements stamp.Member. A member's folder counts as a copy until its shards have logged whether they are.
func (h hosted) FirstShardIsACopy(ctx context.Context) (copied, known bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	led, inDoubt := false, false
	for _, member := range h.service.Statuses(ctx) {
		for _, shard := range member.GetShards() {
			if shard.GetShard() != catalog.ClusterShard {
				continue
			}
			inDoubt = inDoubt || member.GetCopiedFolder()
			if shard.GetState() == tampv1.ReplicaState_REPLICA_STATE_LEADER && !shard.GetReplaying() {
				led, copied = true, copied || stamp.WasCopied(shard.GetStoreTrouble())
			}
		}
	}
	return copied, copied || led && !inDoubt
}
