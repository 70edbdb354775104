package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/wire"
)

// A Rebuilder returns a checkpoint for a damaged replica of a cluster, and its place in that replica's log.
type Rebuilder func(ctx context.Context, cluster uint64, request *shard.Rebuild) (*wire.Snapshot, io.WriterTo, error)

// Rebuild implements shard.Env.
func (h *shardHost) Rebuild(request *shard.Rebuild) {
	h.inBackground(func() {
		start := time.Now()
		var snapshot *wire.Snapshot
		var state any
		// The store is no donor whose failure should end other shards' turns.
		source := ^uint64(h.id)
		err := h.node.copyTurns.take(h.ctx, source, 2*h.segments.Bytes(), h.node.freeDisk, func() (err error) {
			snapshot, state, err = h.rebuild(request)
			return err
		})
		if h.ctx.Err() != nil {
			return
		}
		if err == nil {
			h.logger.Info("rebuilt the shard's catalog from the store", "index", snapshot.GetIndex(), "took", time.Since(start))
		}
		h.mailbox.post(func(now time.Duration) {
			h.narrator.observeRebuild(now, err)
			h.shard.Replica().Rebuilt(now, snapshot, state, err)
		})
	})
}

func (h *shardHost) rebuild(request *shard.Rebuild) (snapshot *wire.Snapshot, state any, err error) {
	switch {
	case h.node.cfg.Rebuild == nil:
		return nil, nil, errors.New("this node has no way to it")
	case h.node.freeDisk() < 2*h.segments.Bytes():
		return nil, nil, errors.New("that needs free disk of twice the shard's size")
	}
	snapshot, frozen, err := h.replayChain(*request)
	if err != nil {
		return nil, nil, err
	}
	r, w := io.Pipe()
	defer r.Close()
	files := h.segments.Sound()
	defer runtime.KeepAlive(files)
	has := segmentIDs(files)
	go func() { w.CloseWithError(sendState(w, segment.SetOf(frozen), has, frozen)) }()
	if _, err = h.receiveSegments(r, 0, files); err == nil {
		state, snapshot.Bytes, err = h.storeCopy(request.File, snapshot, r)
	}
	if err != nil {
		return nil, nil, err
	}
	snapshot.SegmentBytes = state.(*shard.State).Named().Bytes()
	return snapshot, state, nil
}

// replayChain tries each place where the chain may be. None need be trusted, since only a link of the replica's own log is taken.
func (h *shardHost) replayChain(request shard.Rebuild) (_ *wire.Snapshot, _ io.WriterTo, first error) {
	request.Trail = h.trailOf(request.Snapshot.GetFile())
	for _, request.Site = range h.chainSites(request.Site) {
		snapshot, frozen, err := h.node.cfg.Rebuild(h.ctx, h.member.genesis.ClusterId, &request)
		if err == nil {
			return snapshot, frozen, nil
		}
		first = cmp.Or(first, err)
	}
	return nil, nil, first
}

// Stranded returns why calls should not wait for this node's replica of a shard, or nil.
func (n *Node) Stranded(shard uint32) error {
	h, err := n.hosting(shard)
	if err != nil {
		return nil
	}
	v := h.view.Load()
	if !v.stranded {
		return nil
	}
	return fmt.Errorf(`shard %d has no sound replica that is up to date. This node's is damaged, and %s. See "A replica is damaged" in the runbook`, shard, v.status.Unmended)
}

func (n *narrator) observeRebuild(now time.Duration, failure error) {
	if failure != nil && now >= n.rebuildNoticeAt {
		n.rebuildNoticeAt = now + noticeEvery
		n.logger.Warn("could not rebuild the shard's catalog from the store; will try again", "cause", failure)
	}
}
