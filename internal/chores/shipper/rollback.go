package shipper

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
)

// This file handles a store that has lost links, as when it was put back from an older copy.
//
// The rollback may also have erased the links of another copy of the cluster, in any shard. Say that this cluster
// issued token 7, and that the other copy acknowledged the upload under that token. No record of that commit is left,
// so the upload looks like an orphan here, and is the last copy of its rows. So the shard that notices a rollback tells
// all the others, and each leaves every upload from before then for the operator to delete.

const parallelShards = 32

// reviewBreak notes a rollback if a listing lacks the turn's last name or the last settled link. Other faults are only damage.
func (s *Shipper) reviewBreak(ctx context.Context, t *turn, listing *chain.Listing) error {
	// The link of an earlier view may have been trimmed since.
	v, err := s.view(ctx)
	settled := chain.Name(v.GetSettledName())
	if err == nil && (listing.Last < t.mine || slices.Contains(t.path.Links(), settled) && !listing.HasTraceOf(settled)) {
		return s.noteRollback(ctx, v)
	}
	return err
}

// wasRolledBack reports whether the store has no trace of a link that was settled before its head was read.
func wasRolledBack(head *chain.Head, before view) bool {
	settled := chain.Name(before.GetSettledName())
	return before.Phase() != chainstate.Arriving && head.Link.Name < settled && !head.HasTraceOf(settled)
}

// noteRollback follows a reading of the store that lacks links which it had. A repeat changes nothing.
func (s *Shipper) noteRollback(ctx context.Context, v view) error {
	news := &wire.Rollback{Shard: s.id, Mark: v.GetTenure() + v.GetSettled()}
	if v.HasHeard(news) {
		return nil
	}
	// The store may be sound, and only this member's address wrong.
	if s.compareStores(ctx, v); s.cfg.Lookout.HasOtherStore() {
		return errOtherStore
	}
	if err := s.tellOfRollback(ctx, s.id, news); err != nil {
		return err
	}
	s.log.Warn(`the store has lost links, so no upload from before now is swept: see "tamp salvage --help"`)
	return s.eachOtherShard(func(other uint32) error {
		_ = s.tellOfRollback(ctx, other, news) // One that is down asks before it sweeps.
		return nil
	})
}

var errRolledBack = errors.New("the store has lost links, so what was to be deleted must be judged again")

// ConfirmSweep is Confirm for deleting orphans. It fails if another shard can tell of a rollback that the state lacks.
// Afterwards the shard has heard of any silence.
func (s *Shipper) ConfirmSweep(ctx context.Context) (chainstate.State, error) {
	decided, err := s.Confirm(ctx)
	if err != nil {
		return decided, err
	}
	if s.id != catalog.ClusterShard {
		// It is never idle, so it misses links after a rollback that takes none of this shard's.
		if err := chores.Settle(ctx, s.shard, catalog.ClusterShard); err != nil {
			return decided, err
		}
	}
	return decided, s.hearOthers(ctx, decided)
}

// hearOthers takes in every shard's news before it fails. Each piece of news would otherwise cost a sweep, and a longer rest after it.
func (s *Shipper) hearOthers(ctx context.Context, decided chainstate.State) error {
	var outdated atomic.Bool
	err := s.eachOtherShard(func(other uint32) error {
		theirs, err := chores.AskChain(ctx, s.shard, other)
		if news := theirs.RollbackIn(other); err == nil && !decided.HasHeard(news) {
			outdated.Store(true)
			return s.tellOfRollback(ctx, s.id, news)
		}
		if after := theirs.GetSilentAfter(); other == catalog.ClusterShard && !decided.HasHeardOfSilence(after) {
			return s.tellOfSilence(ctx, s.id, after)
		}
		return err
	})
	if err == nil && outdated.Load() {
		return errRolledBack
	}
	return err
}

func (s *Shipper) tellOfRollback(ctx context.Context, shard uint32, news *wire.Rollback) error {
	_, err := chores.LogChain(ctx, s.shard, shard, &wire.ChainStep{Step: &wire.ChainStep_Rollback{Rollback: news}})
	return err
}

func (s *Shipper) eachOtherShard(do func(uint32) error) error {
	return chores.Each(s.env, int(s.genesis.GetShards()), parallelShards, func(i int) error {
		if uint32(i) == s.id {
			return nil
		}
		return do(uint32(i))
	})
}
