package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/legacy"
	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// load adds the snapshot to what the log holds of the shard. If that is damaged, the shard
// starts without a state, and takes one from its other replicas or the store, if it has any.
func (h *shardHost) load(boot replica.Boot) (replica.Boot, error) {
	err := h.loadSnapshot(&boot)
	if errors.Is(err, logstore.ErrCorrupt) && boot.State != nil && h.hasStore() {
		err = fmt.Errorf("%w: %w", shard.ErrSnapshotDamaged, err)
	}
	if !errors.Is(err, logstore.ErrCorrupt) && !errors.Is(err, segment.ErrDamaged) && !isUnreadable(err) {
		return boot, err
	}
	if h.mendable() && shard.BootStateless(&boot, err) {
		h.logger.Error("the shard's catalog cannot be opened; it keeps its log and its vote, and takes the catalog from another replica or the store", "cause", err)
		h.segments.HoldAll(boot.State.GetSnapshot().GetFile())
		return boot, nil
	}
	if h.member.genesis.Replicas == 1 {
		return boot, withoutOtherReplica(err)
	}
	h.segments.Close()
	h.segments = h.openSegments()
	aside, moveErr := h.node.folder.SetAside(h.id)
	if moveErr == nil {
		moveErr = h.member.log.log.Forget(h.id)
	}
	if moveErr != nil {
		return boot, h.node.diskFault("set aside a damaged shard", errors.Join(err, moveErr))
	}
	h.logger.Error("the shard's snapshot is damaged; it is set aside, and the shard recovers from its other replicas", "cause", err, "aside", aside)
	return replica.Boot{Marker: boot.Marker}, nil
}

func isUnreadable(err error) bool {
	_, is := errors.AsType[pager.ReadError](err)
	return is
}

func (h *shardHost) loadSnapshot(boot *replica.Boot) (err error) {
	moving := h.placement.Load().SeatOf(h.id, h.member.id).IsMoving()
	if h.member.genesis.Replicas == 1 && boot.State == nil && !moving {
		return fmt.Errorf("%w: the log is missing", logstore.ErrCorrupt)
	}
	file := boot.State.GetSnapshot().GetFile()
	if file != 0 {
		if boot.Snapshot, err = h.snapshots.Load(file, h.decode); err != nil {
			return err
		}
		h.segments.Hold(file, boot.Snapshot.(*shard.State).Named())
	}
	return h.snapshots.KeepOnly(file)
}

func (h *shardHost) decode(r io.Reader) (any, error) {
	return shard.Decode(stoppableReader{h.node.ctx, r}, h.segments, legacy.Opener{})
}

func (h *shardHost) noteState(state *wire.DiskState) {
	if state != nil {
		h.snapshotBytes.Store(state.GetSnapshot().GetBytes())
		h.old.Store(state.Origin == wire.Origin_ORIGIN_OLD && state.Tenure == wire.Tenure_TENURE_HOLDING)
		h.unseated.Store(state.Tenure != wire.Tenure_TENURE_HOLDING)
	}
	if state.GetOrigin() == wire.Origin_ORIGIN_RECOVERED {
		h.founded.Store(true)
	}
}

func (n *Node) diskFault(step string, err error) error {
	return fmt.Errorf("stopping, because this node cannot %s: %w; check that the disk under %s is healthy and has room, then restart",
		step, err, n.cfg.DataDir)
}

// Write implements replica.Env.
func (h *shardHost) Write(w *replica.Write) {
	h.produced = true
	h.member.log.add(logstore.Write{Shard: h.id, Write: w})
}

// inBackground runs work on snapshot files. Both closing the node and dropping the replica wait for it.
func (h *shardHost) inBackground(work func()) {
	h.background.Add(1)
	h.member.snapshotWork.Go(func() {
		defer h.background.Done()
		work()
	})
}

// SaveSnapshot implements replica.Env.
func (h *shardHost) SaveSnapshot(file uint64, state io.WriterTo) {
	h.inBackground(func() {
		start := time.Now()
		size, err := h.save(file, state)
		for err != nil && h.ctx.Err() == nil && !isUnreadable(err) && h.outlast("save a snapshot", err) {
			if checkpoint, is := state.(*segment.Checkpoint); is && checkpoint.Annex != nil {
				// A later state's annex may fit, since the store may have caught up.
				h.mailbox.post(func(now time.Duration) {
					h.shard.Replica().SnapshotFailed(now, file)
					h.shard.Replica().SaveSnapshotSoon()
				})
				return
			}
			size, err = h.save(file, state)
		}
		if isUnreadable(err) { // The replica hears of the damage meanwhile, and is mended.
			time.Sleep(tendEvery)
			h.mailbox.post(func(now time.Duration) { h.shard.Replica().SnapshotFailed(now, file) })
		}
		if err != nil || h.ctx.Err() != nil {
			return
		}
		h.logger.Debug("saved a snapshot", "bytes", size, "took", time.Since(start))
		h.mailbox.post(func(now time.Duration) { h.shard.Replica().SnapshotSaved(now, file, size) })
	})
}

func (h *shardHost) save(file uint64, state io.WriterTo) (bytes uint64, err error) {
	if err := h.holdSegments(file, segment.SetOf(state)); err != nil {
		return 0, err
	}
	h.node.savingSnapshot.Lock()
	defer h.node.savingSnapshot.Unlock()
	if checkpoint, is := state.(*segment.Checkpoint); is {
		if err := h.saveAnnex(file, checkpoint.Annex); err != nil {
			return 0, err
		}
	}
	return h.snapshots.Save(file, stoppableState{h.ctx, state})
}

// DeleteSnapshot implements replica.Env.
func (h *shardHost) DeleteSnapshot(file uint64) {
	h.segments.Release(file)
	h.inBackground(func() { h.removeSnapshot(file) })
}

func (h *shardHost) removeSnapshot(file uint64) {
	if err := errors.Join(h.snapshots.Delete(file), h.annexes.Release(file)); err != nil {
		h.logger.Warn("could not remove an old snapshot; the next restart will", "cause", err)
	}
}

// These three keep a snapshot of gigabytes from holding up Close.

type stoppableReader struct {
	ctx context.Context
	r   io.Reader
}

func (s stoppableReader) Read(p []byte) (int, error) {
	if err := s.ctx.Err(); err != nil {
		return 0, err
	}
	return s.r.Read(p)
}

type stoppableWriter struct {
	ctx context.Context
	w   io.Writer
}

func (s stoppableWriter) Write(p []byte) (int, error) {
	if err := s.ctx.Err(); err != nil {
		return 0, err
	}
	return s.w.Write(p)
}

type stoppableState struct {
	ctx   context.Context
	state io.WriterTo
}

func (s stoppableState) WriteTo(w io.Writer) (int64, error) {
	return s.state.WriteTo(stoppableWriter{s.ctx, w})
}
