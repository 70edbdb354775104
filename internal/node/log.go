package node

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	tidyEvery = time.Second
	// A busy node fills a segment in a few tenths of a second.
	prepareEvery = 100 * time.Millisecond
)

// logHost runs the node's one log. Whatever the replicas hand it during one sync goes into the next.
type logHost struct {
	node   *Node
	member *member
	// log is set before any shard runs.
	log  *logstore.Log
	wake chan struct{}
	// forgets carries the shards whose replicas have been dropped. Each gets a value on forgotten once that is on the disk.
	forgets   chan uint32
	forgotten chan struct{}

	mu     sync.Mutex
	queued []logstore.Write
	// held runs while queued is waiting for other members' entries, which holding says.
	held    *time.Timer
	holding bool

	// writingSince is the node's time when the write under way began, or 0.
	writingSince atomic.Int64
	// nextSnapshot is the log's LargestShard as of the last write.
	nextSnapshot atomic.Uint64
}

// runReplicas reads the log, starts the shards, and then writes the log until the node stops.
func (h *logHost) runReplicas(identity *wire.Identity) {
	h.held = time.NewTimer(timing.SyncPatience)
	boots, err := h.open(identity)
	if err != nil {
		h.node.fail(fmt.Errorf("this node cannot start: %w", err))
		return
	}
	if shards, evidence := h.log.Loss(); len(shards) > 0 {
		h.node.cfg.Logger.Error("the data folder has lost changes: it is an old copy, or the end of its log is damaged. "+
			"These shards recover from their other replicas, or wait for an override", "shards", shards, "evidence", evidence)
	}
	if err := h.log.SyncFound(); err != nil {
		h.node.fail(h.node.diskFault("sync its log", errors.Join(err, h.log.Close())))
		return
	}
	if err := h.forgetOtherSeats(boots); err != nil {
		h.node.fail(h.node.diskFault("delete a replica that has moved", errors.Join(err, h.log.Close())))
		return
	}
	var shards sync.WaitGroup
	for _, s := range h.member.hosted() {
		boot := boots[s.id]
		shards.Go(func() { s.start(boot) })
	}
	shards.Go(h.prepareFiles)
	shards.Go(func() { h.node.tendSegments(h.member) })
	shards.Go(func() { h.node.followPlacement(h.member) })
	h.run()
	shards.Wait()
	if err := h.log.Close(); err != nil {
		h.node.cfg.Logger.Warn("the log did not close cleanly; nothing acknowledged is lost", "cause", err)
	}
}

// open sets a damaged log aside, if there are other replicas to recover from.
func (h *logHost) open(identity *wire.Identity) (boots []replica.Boot, err error) {
	n := h.node
	cfg := logstore.LogConfig{
		Shards: identity.Genesis.Shards, Marker: n.markers.Marker(identity, n.folder), Lone: identity.Genesis.Replicas == 1, SegmentBytes: n.cfg.segmentBytes,
		TailBytes: n.MemoryBytes() / logTailShare,
	}
	h.log, boots, err = n.folder.OpenLog(cfg)
	if !errors.Is(err, logstore.ErrCorrupt) {
		return boots, err
	}
	if identity.Genesis.Replicas == 1 {
		return nil, withoutOtherReplica(err)
	}
	aside, moveErr := n.folder.SetAllAside()
	if moveErr != nil {
		return nil, n.diskFault("set aside a damaged log", errors.Join(err, moveErr))
	}
	n.cfg.Logger.Error("the log is damaged; it is set aside, and every shard recovers from its other replicas", "cause", err, "aside", aside)
	h.log, boots, err = n.folder.OpenLog(cfg)
	return boots, err
}

func withoutOtherReplica(damage error) error {
	return fmt.Errorf("%w; there is no other replica to recover from, so the files are left as they are: put back what is missing, or restore the cluster on empty data folders with \"tamp recover\"", damage)
}

// add queues a write. Each replica has one out at a time, which bounds the queue.
func (h *logHost) add(w logstore.Write) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.queued = append(h.queued, w)
}

// flush has what is queued written, after any write that is under way. Under a steady load, the entries that the other
// leaders have cut at the same moment are about to arrive. The write then waits for those, so that all share one sync.
func (h *logHost) flush() {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case len(h.queued) == 0:
	case !h.member.door.patient.Load() || h.member.appends.isComplete(h.node.now()):
		signal(h.wake)
	case !h.holding:
		h.holding = true
		h.held.Reset(timing.SyncPatience)
	}
}

func (h *logHost) run() {
	tidy := time.NewTicker(tidyEvery)
	defer tidy.Stop()
	var writes []logstore.Write
	writeQueued := func() error {
		h.mu.Lock()
		writes, h.queued, h.holding = h.queued, writes[:0], false
		h.held.Stop()
		h.mu.Unlock()
		defer clear(writes)
		return h.write(writes)
	}
	for {
		var err error
		select {
		case <-h.node.ctx.Done():
			return
		case <-tidy.C:
			err = h.timed(h.tidy)
		case <-h.wake:
			err = h.timed(writeQueued)
		case <-h.held.C:
			err = h.timed(writeQueued)
		case shard := <-h.forgets:
			// The replica's last write may still be queued.
			if err = h.timed(writeQueued); err == nil {
				err = h.timed(func() error { return h.log.Forget(shard) })
			}
			if err == nil {
				signal(h.forgotten)
			}
		}
		switch {
		case errors.Is(err, logstore.ErrMarker):
			h.node.fail(fmt.Errorf("stopping, because %w", err))
			return
		case err != nil:
			h.node.fail(h.node.diskFault("write its log", err))
			return
		}
	}
}

// timed lets status show how long the disk has been busy.
func (h *logHost) timed(step func() error) error {
	h.writingSince.Store(int64(h.node.now()))
	defer h.writingSince.Store(0)
	return step()
}

func (h *logHost) write(writes []logstore.Write) error {
	if len(writes) == 0 {
		return nil
	}
	if err := h.log.Write(writes...); err != nil {
		return err
	}
	h.nextSnapshot.Store(h.log.LargestShard())
	// The replicas that are idle acknowledge now, and their next writes make the next sync.
	defer h.member.flush()
	h.member.scheduler.exchange(func(b batch) {
		for _, w := range writes {
			s := h.member.shard(w.Shard)
			if s == nil {
				continue // It has been dropped.
			}
			s.noteState(w.State)
			b.post(s.mailbox, func(now time.Duration) { s.shard.Replica().Written(now) })
		}
	})
	return nil
}

func (h *logHost) tidy() error {
	reserves := h.node.reserves.Load()
	due, err := h.log.Tidy(h.diskTight() || reserves != nil && reserves.memoryTight) // Replicas keep their entries in memory too.
	for _, id := range due {
		if s := h.member.loadedShard(id); s != nil {
			s.mailbox.offer(func(time.Duration) { s.shard.Replica().SaveSnapshotSoon() })
		}
	}
	return err
}

// prepareFiles keeps a spare file ready until the node stops. The log works without one, and meets any real fault of the disk itself.
func (h *logHost) prepareFiles() {
	ticker := time.NewTicker(prepareEvery)
	defer ticker.Stop()
	for {
		select {
		case <-h.node.ctx.Done():
			return
		case <-ticker.C:
		}
		if h.diskTight() {
			continue
		}
		if err := h.log.Prepare(); err != nil {
			h.node.cfg.Logger.Debug("could not prepare a file for the log", "cause", err)
		}
	}
}

func (h *logHost) diskTight() bool {
	reserves := h.node.reserves.Load()
	return reserves != nil && reserves.diskTight
}

// wait returns the age of the write under way.
func (h *logHost) wait() time.Duration {
	if since := h.writingSince.Load(); since != 0 {
		return max(0, h.node.now()-time.Duration(since))
	}
	return 0
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
