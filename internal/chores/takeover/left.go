package takeover

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A store that was down at a move has no seal. If it comes back it gets a note instead, which holds the new address:
//
//	ROOT/chain/ID/left/SHARD/LINK
//
// A link would need a turn, and could outrank those of the new store if the buckets are replicated, or are one. A note
// speaks only of the links up to the one that it names, so it says nothing wherever the chain has gone on.

const (
	noteEvery    = 10 * time.Second
	maxNoteBytes = 4096
)

func (p place) notes(shard uint32) string {
	return fmt.Sprintf("%s%016x/left/%d/", chain.Prefix(p.Root), p.ID, shard)
}

// leftFor returns the endpoint of the store in which a shard's chain went on after this head, or "".
func (p place) leftFor(ctx context.Context, shard uint32, head *chain.Head) (string, error) {
	if head.Link.Seal() {
		return head.Link.Header.GetSealedFor().GetEndpoint(), nil
	}
	return p.noteAfter(ctx, shard, head.Link.Name)
}

// noteAfter returns the endpoint in the last note that names this link or a later one, or "".
func (p place) noteAfter(ctx context.Context, shard uint32, link chain.Name) (string, error) {
	var last s3store.Entry
	err := p.store.WalkAfter(ctx, p.notes(shard), "", func(note s3store.Entry) {
		if name := chain.Name(strings.TrimPrefix(note.Path, p.notes(shard))); name.Valid() && name >= link && note.Bytes > 0 && note.Bytes <= maxNoteBytes {
			last = note
		}
	})
	if err != nil || last.Path == "" || link == "" {
		return "", err
	}
	body, err := p.store.Get(ctx, last.Path, 0, last.Bytes)
	if err != nil {
		return "", err
	}
	defer body.Close()
	endpoint, err := io.ReadAll(body)
	return strings.ToValidUTF8(string(endpoint), "?"), err
}

// here is a shard as its own leader sees it.
type here struct {
	view
	store *tampv1.Store
	tags  *wire.Backups
}

func (h *here) take(c *catalog.Catalog) {
	*h = here{view{c.Shard(), c.Chain(), c.Cluster(), c.Recovery()}, c.ChainStore(), c.Backups()}
}

// NoteLeftStore returns the chore that gives such a store its note.
func (o Operator) NoteLeftStore(shard chores.Shard) chores.Chore {
	step := func(ctx context.Context) (time.Duration, error) {
		var h here
		if err := shard.Inspect(ctx, h.take); err != nil || h.recovery.GetLeft() == nil || h.chain.Phase() != chainstate.Open {
			return time.Second, err
		}
		left, endpoint := h.recovery.GetLeft(), []byte(h.store.GetEndpoint())
		old, err := o.open(left.GetStore(), h.record.GetSettings().GetRoot(), o.chainID(&h.view))
		if err != nil {
			return noteEvery, err
		}
		brief, cancel := context.WithTimeout(ctx, oldStorePatience)
		defer cancel()
		if old.store.Put(brief, old.notes(h.shard)+left.GetLink(), bytes.NewReader(endpoint), int64(len(endpoint))) != nil {
			return noteEvery, nil // It may be gone for good.
		}
		_, err = o.step(ctx, h.shard, &wire.RecoveryStep{Step: &wire.RecoveryStep_Noted{Noted: left.GetLink()}})
		return time.Second, err
	}
	return chores.Chore{Name: "noting a move in the old store", Step: step, Idle: time.Second}
}

// StoreIsNotLeft is a check of the shipper's before each claim. It stops a copy of the cluster from before such a move.
func (o Operator) StoreIsNotLeft(ctx context.Context, shard chores.Shard) error {
	var h here
	if err := shard.Inspect(ctx, h.take); err != nil || h.chain.GetStage() != chainstate.Open || h.chain.LastNamed() == "" {
		return err
	}
	at, err := o.open(h.store, h.record.GetSettings().GetRoot(), o.chainID(&h.view))
	if err != nil {
		return err
	}
	to, err := at.noteAfter(ctx, h.shard, chain.Name(h.chain.LastNamed()))
	if err != nil || to == "" {
		return err
	}
	step := &wire.ChainStep{Tenure: h.chain.GetTenure(), Step: &wire.ChainStep_Enter{Enter: chainstate.AwaitingTakeover}}
	if _, err := chores.LogChain(ctx, o.Cluster, h.shard, step); err != nil {
		return err
	}
	return fmt.Errorf("another copy of this cluster has moved to the store %s", to)
}
