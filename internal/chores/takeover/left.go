package takeover

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/wire"
)

// A store that was down at a move has no seal. If it comes back it gets a note instead: see chain.Folder.PutNote.

const noteEvery, lookForNotesEvery = 10 * time.Second, time.Minute

// here is a shard as its own leader sees it.
type here struct {
	view
	tags    *wire.Backups
	lost    iter.Seq2[string, uint64]
	givenUp *wire.GivenUpFiles
}

func (h *here) take(c *catalog.Reader) {
	*h = here{viewOf(c), c.Backups(), c.LostUploads(), c.GivenUpFiles()}
}

// NoteLeftStore returns the chore that gives such a store its note. If that comes too late, status says so for as long as the
// other copy's history is there.
func (o Operator) NoteLeftStore(shard shipper.Shard, log *slog.Logger) chores.Chore {
	return chores.Chore{Name: "noting a move in the old store", Step: (&noter{Operator: o, shard: shard, log: log}).next, Idle: time.Second}
}

type noter struct {
	Operator
	shard shipper.Shard
	log   *slog.Logger
	// The old store's last name at the last look.
	last chain.Name
}

func (n *noter) next(ctx context.Context) (time.Duration, error) {
	var h here
	err := n.shard.Outbox(ctx, func(c *catalog.Reader, o *outbox.Outbox) {
		if h.take(c); o.ForkedIn != h.recovery.GetLeft().GetStore().GetEndpoint() {
			o.ForkedIn = ""
		}
	})
	if err != nil || h.recovery.GetLeft() == nil || h.chain.Phase() != chainstate.Open {
		return time.Second, err
	}
	left := h.recovery.GetLeft()
	old, err := n.open(left.GetStore(), h.record.GetSettings().GetRoot(), n.chainID(&h.view))
	if err != nil {
		return noteEvery, err
	}
	head := noteAndLook(ctx, old.OfShard(h.shard), chain.Name(left.GetLink()), h.store().GetEndpoint())
	// The two addresses may lead to one store, so the head is judged by a later view.
	if head == nil || n.shard.Read(ctx, h.take) != nil {
		return noteEvery, nil //nolint:nilerr // The store may be gone for good.
	}
	if !h.owns(head) {
		return noteEvery, n.warn(ctx, left.GetStore().GetEndpoint(), head.Link)
	}
	// Whoever made a claim may have looked for the note just before.
	if head.Last != head.Link.Name && head.Last != n.last {
		n.last = head.Last
		return noteEvery, nil
	}
	_, err = n.step(ctx, h.shard, &wire.RecoveryStep{Step: &wire.RecoveryStep_Noted{Noted: left.GetLink()}})
	return time.Second, err
}

// noteAndLook returns nil if the store fails.
func noteAndLook(ctx context.Context, old chain.Folder, link chain.Name, endpoint string) *chain.Head {
	brief, cancel := context.WithTimeout(ctx, oldStorePatience)
	defer cancel()
	if old.PutNote(brief, link, endpoint) != nil {
		return nil
	}
	if head, err := old.Head(brief); err == nil {
		return head
	}
	return nil
}

func (n *noter) warn(ctx context.Context, endpoint string, head chain.Link) error {
	var known bool
	err := n.shard.Outbox(ctx, func(_ *catalog.Reader, o *outbox.Outbox) {
		known, o.ForkedIn = o.ForkedIn == endpoint, endpoint
	})
	if err == nil && !known {
		n.log.Error(catalog.DescribeFork(endpoint), "link", head.Name, "writer", head.Header.GetWriter())
	}
	return err
}

// OutdateNotes returns shard 0's chore that has an idle shard write a link after a note. A rehearsal may have left that note, and it
// would otherwise stop the shard at its next claim, and refuse its restore, however long the cluster had gone on.
// So may the real cluster, and status says so for as long as the note is there.
func (o Operator) OutdateNotes(shard shipper.Shard) chores.Chore {
	answered := map[chain.Name]bool{"": true}
	step := func(ctx context.Context) (time.Duration, error) {
		var h here
		if err := shard.Inspect(ctx, h.take); err != nil || h.shard != catalog.ClusterShard || h.chain.Phase() != chainstate.Open || h.chain.GetSettled() == 0 {
			return lookForNotesEvery, err
		}
		at, err := o.open(h.store(), h.record.GetSettings().GetRoot(), o.chainID(&h.view))
		if err != nil {
			return lookForNotesEvery, err
		}
		notes, err := at.Notes(ctx, o.Genesis.GetShards())
		if err != nil {
			return lookForNotesEvery, nil //nolint:nilerr // The shipper reports a store that is down.
		}
		for id, link := range notes {
			answered[link] = answered[link] || chores.Settle(ctx, o.Cluster, uint32(id)) == nil
		}
		return lookForNotesEvery, at.warnOfNote(ctx, shard, notes[catalog.ClusterShard])
	}
	return chores.Chore{Name: "looking for another copy's notes", Step: step, Idle: time.Second}
}

func (p place) warnOfNote(ctx context.Context, shard shipper.Shard, link chain.Name) (err error) {
	var to string
	if link != "" {
		if to, err = p.NoteAfter(ctx, link); err != nil {
			return err
		}
	}
	return shard.Outbox(ctx, func(c *catalog.Reader, o *outbox.Outbox) {
		if o.LeftFor = to; to == p.location.GetEndpoint() || c.MayHaveLeftNote(string(link)) {
			o.LeftFor = ""
		}
	})
}

// StoreIsNotLeft is a check of the shipper's before each claim. It stops a copy of the cluster from before such a move.
func (o Operator) StoreIsNotLeft(ctx context.Context, shard chores.Shard) error {
	var h here
	if err := shard.Inspect(ctx, h.take); err != nil || h.chain.GetStage() != chainstate.Open || h.chain.LastNamed() == "" {
		return err
	}
	at, err := o.open(h.store(), h.record.GetSettings().GetRoot(), o.chainID(&h.view))
	if err != nil {
		return err
	}
	to, err := at.OfShard(h.shard).NoteAfter(ctx, chain.Name(h.chain.LastNamed()))
	if err != nil || to == "" {
		return err
	}
	step := &wire.ChainStep{Tenure: h.chain.GetTenure(), Step: &wire.ChainStep_Enter{Enter: chainstate.AwaitingTakeover}}
	if _, err := chores.LogChain(ctx, o.Cluster, h.shard, step); err != nil {
		return err
	}
	return fmt.Errorf("another copy of this cluster has moved to the store %s", to)
}
