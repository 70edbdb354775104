package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// A snapshot's trail has the commits that the store lacks. If every replica's catalog is damaged, nothing else has them.
// So a replica keeps it however short its disk is, until it takes a donor's along with a state.

func (h *shardHost) saveAnnex(file uint64, annex *segment.Annex) error {
	if annex == nil {
		return nil
	}
	return h.annexes.Save(file, annex.After, stoppableState{h.ctx, annex})
}

// annexCopy gives a copied or rebuilt snapshot the replica's own trail, if its log leads there.
// Otherwise it takes the donor's, or failing that the snapshot's preface.
func (h *shardHost) annexCopy(file uint64, place *wire.Snapshot, preface *wire.Unshipped, donor io.Reader) error {
	var annex *segment.Annex
	if err := h.call(h.ctx, func(time.Duration) { annex = h.shard.Sequel(place) }); err != nil {
		return err
	}
	if annex != nil {
		return h.saveAnnex(file, annex)
	}
	// A donor that has no trail, or cannot read it, ends its stream early. A stream that breaks gives another error.
	if err := h.annexes.Receive(file, donatedTrail{h, donor}); !errors.Is(err, logstore.ErrCorrupt) {
		return err
	}
	if preface != nil {
		annex = &segment.Annex{WriterTo: outbox.Annex(func() *wire.Unshipped { return preface })}
	}
	return h.saveAnnex(file, annex)
}

// A donatedTrail's failures are no fault of this node's disk.
type donatedTrail struct {
	to   *shardHost
	from io.Reader
}

func (d donatedTrail) Read(p []byte) (int, error) {
	n, err := d.from.Read(p)
	// The replica's own trail ends before the donor's log begins, so the one that is arriving has all of it.
	if n > 0 && !d.to.node.hasRoomToCopy() && (d.to.annexes.GiveUpEarlier() != nil || !d.to.node.hasRoomToCopy()) {
		n, err = 0, errNoRoomToCopy
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", logstore.ErrBadSource, err)
	}
	return n, err
}

// sendTrail follows a frozen state. That is of use even if its trail cannot be read.
func (h *shardHost) sendTrail(ctx context.Context, to io.Writer, frozen io.WriterTo) {
	checkpoint, is := frozen.(*segment.Checkpoint)
	if !is || checkpoint.Annex == nil {
		return
	}
	err := h.annexes.Send(stoppableWriter{ctx, to}, checkpoint.Annex.After, checkpoint.Annex)
	if errors.Is(err, logstore.ErrCorrupt) {
		h.logger.Warn(unreadableAid, "cause", err)
	}
}

func (h *shardHost) trailOf(file uint64) shard.Trail {
	return func(visit func(*wire.Unshipped) error) error {
		return h.annexes.Read(file, func(r io.Reader) error { return outbox.ScanAnnex(stoppableReader{h.ctx, r}, visit) })
	}
}
