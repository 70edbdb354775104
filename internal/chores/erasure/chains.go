package erasure

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// chains looks for links and checkpoints from before the deletions' purges.
func (s *search) chains(ctx context.Context) (string, error) {
	latest := map[uint32]uint64{}
	for _, d := range s.deletions {
		for _, purge := range d.Erasure.Purges {
			latest[purge.Shard] = max(latest[purge.Shard], purge.Number)
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(latest)) {
		cleanFrom, state, err := s.chainOf(ctx, shard, latest[shard])
		if err != nil {
			return "", err
		}
		older := true
		if cleanFrom != "" && state.GetFloor() >= cleanFrom {
			folder := chain.Folder{Env: s.env, Store: s.store, Root: s.root, ID: cmp.Or(state.GetId(), s.genesis.GetClusterId()), Shard: shard}
			if older, err = folder.HasObjectsBefore(ctx, chain.Name(cleanFrom), chain.Name(state.GetFloor())); err != nil {
				return "", err
			}
		}
		if older {
			return fmt.Sprintf("the catalog's history of shard %d, until it is trimmed and the backups that need it have expired", shard), nil
		}
	}
	return "", nil
}

// chainOf returns where a shard's chain is clean of a purge, and the chain's state.
func (s *search) chainOf(ctx context.Context, shard uint32, purge uint64) (cleanFrom string, state *wire.Chain, err error) {
	if shard == s.id {
		err = s.shard.Inspect(ctx, func(c *catalog.Reader) { cleanFrom, state = catalog.CleanFrom(c.Purges(), purge), c.Chain().Chain })
		return cleanFrom, state, err
	}
	answer, err := s.log(ctx, shard, &wire.ErasureStep{Step: &wire.ErasureStep_Ask{}})
	if err == nil && answer.GetPurges().GetBegun() < purge {
		// A recovery has lost that shard's purge.
		_, err = s.log(ctx, shard, &wire.ErasureStep{Step: &wire.ErasureStep_Purge{Purge: &wire.Purge{}}})
	}
	if err != nil {
		return "", nil, err
	}
	theirs, err := chores.AskChain(ctx, s.shard, shard)
	return catalog.CleanFrom(answer.GetPurges(), purge), theirs.Chain, err
}
