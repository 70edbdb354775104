package node

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/segstore"
)

const (
	// So many reads for the shards' loops wait for the disk at once.
	parallelLoads = 128

	tendEvery = time.Second
	// The scrubber reads this much in each round, so 60 GB in four hours.
	scrubBytes = 4 << 20
	// Descriptors that were not used for so many rounds are closed.
	idleRounds = 60
	// Only a collection shows which files may go. While the disk is tight, one is forced after so many rounds.
	tightRounds = 2
)

func (h *shardHost) openSegments() *segstore.Dir {
	n := h.node
	return n.segments.Dir(segstore.Config{
		FS: n.cfg.fs, Path: h.snapshots.Dir(), MakeDir: h.snapshots.MakeDir, Mendable: h.mendable(), Reading: h.timeRead,
		WriteFailed: func(err error) (again bool) { return h.outlast("write its catalog", err) },
	})
}

func (h *shardHost) mendable() bool { return h.member.genesis.Replicas > 1 || h.hasStore() }

func (h *shardHost) hasStore() bool {
	return h.member.genesis.GetSettings().GetStore().GetEndpoint() != ""
}

// Segments implements shard.Env.
func (h *shardHost) Segments() segment.Store { return h.segments }

// Load implements shard.Env.
func (h *shardHost) Load(work func() func()) {
	h.inBackground(func() {
		select {
		case h.node.loading <- struct{}{}:
		case <-h.ctx.Done():
			return
		}
		then := work()
		<-h.node.loading
		h.mailbox.post(func(time.Duration) { then() })
	})
}

// timeRead makes the node unfit while a read of a piece is overdue, and has it hand over what it leads.
func (h *shardHost) timeRead() (ended func()) {
	overdue := time.AfterFunc(unfitAfter, func() { h.node.slowReads.Add(1) })
	return func() {
		if !overdue.Stop() {
			h.node.slowReads.Add(-1)
		}
	}
}

// ReadsSlowly reports whether a read of the disk is overdue.
func (n *Node) ReadsSlowly() bool { return n.slowReads.Load() > 0 }

// outlast takes the failure of a write that can be repeated. If the disk is only full, it waits a while and returns true.
// Otherwise the node stops. Meanwhile it is unfit, and its replicas follow until too much is unwritten.
func (h *shardHost) outlast(step string, err error) (again bool) {
	if !logstore.IsFull(err) {
		h.node.fail(h.node.diskFault(step, err))
		return false
	}
	return h.node.awaitRoom(h.ctx, step, err)
}

// awaitRoom follows a step that found the disk full, and reports whether to try that again.
func (n *Node) awaitRoom(ctx context.Context, step string, cause error) (again bool) {
	if last, now := n.fullNoticeAt.Load(), int64(n.now()); now >= last && n.fullNoticeAt.CompareAndSwap(last, now+int64(noticeEvery)) {
		n.cfg.Logger.Error(`the disk is full, so this node waits to `+step+`. See "Memory or disk runs short" in the runbook`, "cause", cause)
		n.member.Load().offerLeads()
	}
	select {
	case <-time.After(tendEvery):
		return true
	case <-ctx.Done():
		return false
	}
}

// offerLeads has each shard that the member leads go to any other. The member may be nil.
func (m *member) offerLeads() {
	if m == nil {
		return
	}
	for _, h := range m.hosted() {
		if h.isLoaded() {
			h.mailbox.offer(func(time.Duration) { h.shard.HandOver(0) })
		}
	}
}

func (n *Node) diskIsFull() bool {
	noticeAt := n.fullNoticeAt.Load()
	return noticeAt != 0 && int64(n.now()) < noticeAt+int64(2*tendEvery)
}

func (h *shardHost) measureSegments(diskTight bool) {
	if diskTight && h.isLoaded() {
		h.tightFileBytes.Store(max(1, h.segments.Bytes()))
	} else {
		h.tightFileBytes.Store(0)
	}
}

// holdSegments makes those of a snapshot file durable, and keeps them until that is deleted.
func (h *shardHost) holdSegments(file uint64, set *segment.Set) error {
	h.segments.Hold(file, set)
	return h.segments.Sync(h.ctx, set)
}

// tendSegments deletes the files that are no longer needed and scrubs the others, until the node stops.
func (n *Node) tendSegments(m *member) {
	ticker := time.NewTicker(tendEvery)
	defer ticker.Stop()
	for round := 1; ; round++ {
		select {
		case <-ticker.C:
		case <-n.ctx.Done():
			return
		}
		if round%tightRounds == 0 && m.log.diskTight() {
			runtime.GC()
		}
		hosted, budget := m.hosted(), scrubBytes
		for i := range hosted {
			if h := hosted[(round+i)%len(hosted)]; h.isLoaded() {
				budget -= h.segments.Scrub(budget)
				h.reportDamage()
				h.sweepSegments(round%idleRounds == 0)
				if hurry := n.hurryReaders.Load(); hurry != nil && h.waitsForRoom.Load() {
					(*hurry)()
				}
			}
		}
	}
}

// OnWaitForRoom has a function called each second while pieces that a tight disk must free are still being read.
func (n *Node) OnWaitForRoom(hurry func()) { n.hurryReaders.Store(&hurry) }

func (h *shardHost) sweepSegments(closeIdle bool) {
	if err := h.segments.Sweep(); err != nil {
		h.logger.Warn("could not remove an old piece of the catalog; the next restart will", "cause", err)
	}
	h.received.dropIfOlder(keepReceivedFor)
	if closeIdle {
		h.segments.CloseIdle()
	}
}

func (h *shardHost) reportDamage() {
	damaged := h.segments.Damaged()
	for id, cause := range damaged {
		if h.damaged[id] == nil && h.ctx.Err() == nil {
			h.logger.Error(`a piece of the catalog is damaged; the shard recovers from its other replicas or the store, if it has any. See "A replica is damaged" in the runbook`, "cause", cause)
		}
	}
	if len(damaged)+len(h.damaged) > 0 {
		h.mailbox.post(func(time.Duration) { h.shard.SetDamaged(slices.Collect(maps.Keys(h.segments.Damaged()))) })
	}
	h.damaged = damaged
}

// DataDir returns the data folder.
func (n *Node) DataDir() string { return n.cfg.DataDir }
