package node

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/legacy"
	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/segstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// shardHost runs one replica of one shard, and is its Env.
type shardHost struct {
	node      *Node
	member    *member
	id        uint32
	seat      uint64
	heldLimit uint64
	logger    *slog.Logger
	mailbox   *mailbox
	repeater  *heartbeatRepeater
	snapshots logstore.Snapshots
	annexes   *logstore.Annexes
	// segments may be replaced until loaded is closed.
	segments *segstore.Dir
	received received
	site     notedSite
	// damaged is what tendSegments last found.
	damaged map[segment.ID]error

	// ctx ends when the node stops, or the replica is dropped. background holds its goroutines.
	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
	// placement is the newest in which the member has this seat. The shard is given it at its next tick.
	placement atomic.Pointer[tampv1.Placement]
	// loaded is closed once shard is set. Events are posted only after that.
	loaded chan struct{}
	// founded is true once this replica has taken part in its group.
	founded atomic.Bool
	// old is true while it holds a seat on a disk that is known to have missed changes, and unseated while it arrives or has departed.
	old, unseated atomic.Bool
	// unvouched is true if it booted from a disk for which no sync marker vouched.
	unvouched         atomic.Bool
	view              atomic.Pointer[view]
	detail            atomic.Pointer[tampv1.NodeDetail] // The last that the shard gave.
	stalledRetentions atomic.Uint64
	waitsForRoom      atomic.Bool
	snapshotBytes     atomic.Uint64 // Of the one that the log names.

	// The shard is given these at each tick.
	workingBudget, logBudget, outboxBudget, tightFileBytes atomic.Uint64
	demand                                                 demand

	// The leader's commands as of its last turn, for the flusher.
	waiting, inFlight atomic.Int64
	// allowCut is an event, made once.
	allowCut event

	// Only the shard's own turns use these.
	shard     *shard.Shard
	narrator  narrator
	rates     rates
	walks     []walk
	measured  *catalog.Catalog
	stopFetch func()
	given     *tampv1.Placement
	// caughtUpAt is the index up to which the replica must apply before its view has settings, or 0 if that is not known yet.
	caughtUpAt uint64
	// handOverAt is when a slow read may next make it hand over.
	handOverAt time.Duration
	// dropped says that the shard takes no more turns.
	dropped bool
	// exchanged says that the last turn left the applying to the next. produced says that this one has something to flush.
	exchanged, produced bool
}

func newShardHost(n *Node, m *member, id uint32, p *tampv1.Placement) *shardHost {
	seat := p.SeatOf(id, m.id)
	h := &shardHost{
		node: n, member: m, id: id, seat: seat.Id, logger: n.cfg.Logger.With("shard", id),
		snapshots: n.folder.Snapshots(id), annexes: n.folder.Snapshots(id).Annexes(), loaded: make(chan struct{}),
		stopFetch: func() {}, heldLimit: max(leastHeldLimit, n.MemoryBytes()/heldShare),
	}
	h.mailbox, h.allowCut = m.scheduler.mailbox(h), func(time.Duration) { h.shard.AllowCut() }
	h.repeater = newHeartbeatRepeater(func(to uint64, message *wire.ReplicaMessage) { m.transport.Send(to, id, message) })
	h.ctx, h.cancel = context.WithCancel(n.ctx)
	h.segments = h.openSegments()
	h.placement.Store(p)
	h.narrator = narrator{logger: h.logger, member: m}
	status := &tampv1.ShardStatus{Shard: id, State: tampv1.ReplicaState_REPLICA_STATE_RECOVERING}
	if seat.IsMoving() && seat.Holder == m.id || seat.Growth == tampv1.Growth_GROWTH_LEARNING {
		status.State = tampv1.ReplicaState_REPLICA_STATE_ARRIVING
	}
	h.view.Store(&view{status: status})
	return h
}

// start loads the shard. It takes turns from then on.
func (h *shardHost) start(boot replica.Boot) {
	n := h.node
	n.starting <- struct{}{}
	boot, err := h.load(boot)
	<-n.starting
	if err != nil {
		n.fail(fmt.Errorf("shard %d cannot start: %w", h.id, err))
		return
	}
	h.loadRebuildAids(&boot)
	h.noteState(boot.State)
	h.unvouched.Store(boot.State != nil && boot.State.Origin != wire.Origin_ORIGIN_INIT && !recovery.Intact(boot.State, boot.Marker))
	h.given = h.placement.Load()
	h.shard = shard.New(n.now(), shard.Config{
		OldLevels: legacy.Opener{}, Genesis: h.member.genesis,
		Placement: h.given,
		Shard:     h.id,
		Replica:   replica.Config{ID: h.member.id, Name: h.member.name, Seed: rand.Uint64(), SnapshotFloor: n.cfg.SnapshotFloor, TrustDisk: n.cfg.TrustDisk},
	}, boot, h)
	close(h.loaded)
	h.mailbox.wake()
}

func (h *shardHost) tick(now time.Duration) {
	if h.dropped {
		return
	}
	if p := h.placement.Load(); p != h.given {
		h.given = p
		h.shard.SetPlacement(p)
	}
	h.repeater.tickTaken()
	h.shard.SetBudget(h.workingBudget.Load())
	h.shard.Catalog().Reader().Pager().SetLimit(h.heldLimit)
	h.shard.SetTightDisk(h.tightFileBytes.Load())
	h.shard.Replica().SetLogBudget(h.logBudget.Load())
	h.shard.Outbox().SetBudget(h.outboxBudget.Load())
	if h.node.ReadsSlowly() && now >= h.handOverAt { // Not at every tick, since the others' disks may be no better.
		h.handOverAt = now + noticeEvery
		h.shard.HandOver(0)
	}
	h.shard.Tick(now)
	h.waitsForRoom.Store(h.shard.WaitedForRoom() > 0)
	status, last := h.shard.Replica().Status(), h.view.Load()
	if now-last.at >= publishEvery || status.State != last.status.State || status.Leader != last.status.Leader {
		h.publish(now)
		h.narrator.observe(now, status)
		h.narrator.observeThrottling(now, h.view.Load().status.Throttled)
	}
}

// exchange implements exchanger.
func (h *shardHost) exchange(now time.Duration) (more bool) {
	h.shard.Replica().Flush(now)
	h.produced = false
	h.countCommands()
	return h.shard.NeedsAdvance()
}

// advance applies in a turn of its own if there is something to send or write first. The flusher runs in between.
func (h *shardHost) advance(now time.Duration) (more bool) {
	if h.dropped {
		return false
	}
	if !h.exchanged {
		h.shard.Exchange(now)
	}
	h.exchanged = !h.exchanged && h.produced && h.shard.Replica().HasUnapplied()
	more = h.exchanged || h.shard.Advance(now)
	h.noteSite()
	h.countCommands()
	if h.produced {
		h.produced = false
		h.member.flusher.mailbox.wake()
	}
	return more
}

// countCommands tells the flusher of the leader's commands, and wakes it if more of them wait.
func (h *shardHost) countCommands() {
	waiting, inFlight := h.shard.Commands()
	h.inFlight.Store(int64(inFlight))
	before := h.waiting.Swap(int64(waiting))
	if int64(waiting) > before {
		h.member.flusher.mailbox.wake()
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
	// The only replica must not move to an old copy of the folder, since the right one would then lack it.
	if m.GetSeatRequest().GetReady() && h.member.genesis.Replicas == 1 && h.member.mayBeOnOldCopy() {
		m = proto.CloneOf(m)
		m.GetSeatRequest().Ready = false
	}
	h.produced = true
	h.repeater.note(to, m)
	h.member.transport.Send(to, h.id, m)
}

// Report implements shard.Env.
func (h *shardHost) Report(to uint64, r *wire.Report) {
	if to == h.member.id {
		h.member.scheduler.together(func(b batch) { h.member.deliverReport(b, to, r) })
	} else {
		h.produced = true
		h.member.transport.Report(to, r)
	}
}
