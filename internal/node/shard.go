package node

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// shardHost runs one replica of one shard, and is its Env.
type shardHost struct {
	node      *Node
	member    *member
	id        uint32
	members   []uint64
	logger    *slog.Logger
	mailbox   *mailbox
	standIn   *standIn
	snapshots logstore.Snapshots
	// disk holds the goroutines that must end before the folder closes.
	disk sync.WaitGroup

	// loaded is closed once shard is set. Events are posted only after that.
	loaded chan struct{}
	// founded is true once this replica has taken part in its group.
	founded           atomic.Bool
	view              atomic.Pointer[view]
	detail            atomic.Pointer[tampv1.NodeDetail] // The last that the shard gave.
	stalledRetentions atomic.Uint64

	// Only the shard's goroutine uses these.
	shard     *shard.Shard
	narrator  narrator
	rates     rates
	measured  *catalog.Catalog
	stopFetch func()
}

func newShardHost(n *Node, m *member, id uint32) *shardHost {
	h := &shardHost{
		node: n, member: m, id: id, members: shard.Members(m.genesis, id), logger: n.cfg.Logger.With("shard", id),
		mailbox: newMailbox(), snapshots: n.folder.Snapshots(id), loaded: make(chan struct{}),
		stopFetch: func() {},
	}
	h.standIn = newStandIn(func(to uint64, message *wire.ReplicaMessage) { m.transport.Send(to, id, message) })
	h.narrator = narrator{logger: h.logger, member: m}
	h.view.Store(&view{status: &tampv1.ShardStatus{Shard: id, State: tampv1.ReplicaState_REPLICA_STATE_RECOVERING}})
	return h
}

func (h *shardHost) run(boot replica.Boot) {
	n := h.node
	boot, err := h.load(boot)
	if err != nil {
		n.fail(fmt.Errorf("shard %d cannot start: %w", h.id, err))
		return
	}
	h.noteState(boot.State)
	h.shard = shard.New(n.now(), shard.Config{
		Genesis: h.member.genesis,
		Shard:   h.id,
		Replica: replica.Config{ID: h.member.id, Members: h.members, Name: h.member.name, Seed: rand.Uint64(), SnapshotFloor: n.cfg.SnapshotFloor},
	}, boot, h)
	close(h.loaded)
	h.mailbox.run(n.ctx.Done(), n.now, h)
	h.standIn.stop()
	h.disk.Wait()
}

func (h *shardHost) tick(now time.Duration) {
	h.standIn.tick()
	h.shard.Tick(now)
	h.publish(now)
	h.narrator.observe(now, h.shard.Replica().Status())
	h.narrator.observeThrottling(now, h.view.Load().status.Throttled)
}

func (h *shardHost) advance(now time.Duration) bool { return h.shard.Advance(now) }

// offer drops messages that come while the shard loads. They would be stale by the time it ran.
func (h *shardHost) offer(e event) {
	if h.isLoaded() {
		h.mailbox.offer(e)
	}
}

func (h *shardHost) isLoaded() bool {
	select {
	case <-h.loaded:
		return true
	default:
		return false
	}
}

// Send implements replica.Env.
func (h *shardHost) Send(to uint64, m *wire.ReplicaMessage) {
	h.standIn.note(to, m)
	h.member.transport.Send(to, h.id, m)
}

// Report implements shard.Env.
func (h *shardHost) Report(to uint64, r *wire.Report) {
	if to == h.member.id {
		h.member.deliverReport(to, r)
	} else {
		h.member.transport.Report(to, r)
	}
}
