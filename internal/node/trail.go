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

// annexCopy gives a copied or rebuilt snapshot the replica's own trail, if that leads there from a link.
// Otherwise it takes the donor's, unless that is shorter, or failing both the snapshot's preface.
func (h *shardHost) annexCopy(file uint64, place *wire.Snapshot, preface *wire.Unshipped, donor io.Reader) error {
	var annex *segment.Annex
	if err := h.call(h.ctx, func(time.Duration) { annex = h.shard.Sequel(place) }); err != nil {
		return err
	}
	if annex != nil {
		return h.mendTrail(file, annex, donor)
	}
	// A donor that has no trail, or cannot read it, ends its stream early. A stream that breaks gives another error.
	if err := h.annexes.Receive(file, donatedTrail{h, donor, true}); !errors.Is(err, logstore.ErrCorrupt) {
		return err
	}
	if preface != nil {
		annex = &segment.Annex{WriterTo: outbox.Annex(func() *wire.Unshipped { return preface })}
	}
	return h.saveAnnex(file, annex)
}

// mendTrail is for a snapshot that the replica's log leads to. Whatever damaged its catalog may have hit its trail too.
func (h *shardHost) mendTrail(file uint64, sequel *segment.Annex, donor io.Reader) error {
	earlier, linked, err := h.measureTrail(sequel.After)
	switch {
	case h.ctx.Err() != nil:
		return h.ctx.Err()
	case err != nil:
		earlier, sequel.After = 0, 0
	case linked:
		return h.saveAnnex(file, sequel)
	}
	switch err := h.annexes.Receive(file, donatedTrail{h, donor, sequel.After == 0}); {
	case err == nil:
		// Both end at one place, so the longer has all of the other.
		later, _ := sequel.WriteTo(io.Discard) // That never fails.
		if donated, _, err := h.measureTrail(file); err != nil || donated > earlier+later {
			return err
		}
	case !errors.Is(err, logstore.ErrCorrupt) && !errors.Is(err, errNoRoomToCopy):
		return err
	}
	if err := h.annexes.Release(file); err != nil {
		return err
	}
	return h.saveAnnex(file, sequel)
}

// measureTrail reads all of a snapshot's, and reports whether it starts at a link.
func (h *shardHost) measureTrail(file uint64) (bytes int64, linked bool, err error) {
	err = h.trailOf(file)(func(part *wire.Unshipped) error {
		bytes, linked = bytes+int64(part.SizeVT()), linked || part.GetLink() != ""
		return nil
	})
	return bytes, linked, err
}

// A donatedTrail's failures are no fault of this node's disk.
type donatedTrail struct {
	to   *shardHost
	from io.Reader
	// replaces says that the replica's own trail is of no use, so its room may be taken.
	replaces bool
}

func (d donatedTrail) Read(p []byte) (int, error) {
	n, err := d.from.Read(p)
	if n > 0 && !d.to.node.hasRoomToCopy() && (!d.replaces || d.to.annexes.GiveUpEarlier() != nil || !d.to.node.hasRoomToCopy()) {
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
