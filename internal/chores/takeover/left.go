package takeover

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
)

// A store that was down at a move has no seal. If it comes back it gets a note instead: see chain.Folder.PutNote.

const noteEvery, lookForNotesEvery = 10 * time.Second, time.Minute

// here is a shard as its own leader sees it.
type here struct {
	view
	tags *wire.Backups
	lost iter.Seq2[string, uint64]
}

func (h *here) take(c *catalog.Catalog) {
	*h = here{viewOf(c), c.Backups(), c.LostUploads()}
}

// NoteLeftStore returns the chore that gives such a store its note.
func (o Operator) NoteLeftStore(shard chores.Shard) chores.Chore {
	step := func(ctx context.Context) (time.Duration, error) {
		var h here
		if err := shard.Inspect(ctx, h.take); err != nil || h.recovery.GetLeft() == nil || h.chain.Phase() != chainstate.Open {
			return time.Second, err
		}
		left, endpoint := h.recovery.GetLeft(), h.store().GetEndpoint()
		old, err := o.open(left.GetStore(), h.record.GetSettings().GetRoot(), o.chainID(&h.view))
		if err != nil {
			return noteEvery, err
		}
		brief, cancel := context.WithTimeout(ctx, oldStorePatience)
		defer cancel()
		if old.OfShard(h.shard).PutNote(brief, chain.Name(left.GetLink()), endpoint) != nil {
			return noteEvery, nil // It may be gone for good.
		}
		_, err = o.step(ctx, h.shard, &wire.RecoveryStep{Step: &wire.RecoveryStep_Noted{Noted: left.GetLink()}})
		return time.Second, err
	}
	return chores.Chore{Name: "noting a move in the old store", Step: step, Idle: time.Second}
}

// OutdateNotes returns shard 0's chore that has an idle shard write a link after a note. A rehearsal may have left that note, and it
// would otherwise stop the shard at its next claim, and refuse its restore, however long the cluster had gone on.
func (o Operator) OutdateNotes(shard chores.Shard) chores.Chore {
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
		notes, _ := at.Notes(ctx, o.Genesis.GetShards()) // The shipper reports a store that is down.
		for id, link := range notes {
			answered[link] = answered[link] || chores.Settle(ctx, o.Cluster, uint32(id)) == nil
		}
		return lookForNotesEvery, nil
	}
	return chores.Chore{Name: "looking for a rehearsal's notes", Step: step, Idle: time.Second}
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
