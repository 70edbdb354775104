package shipper

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/wire"
)

// clearStore is the chore that lets a shard serve again once some shard has missed its links in the store.
//
// A shard's own chain cannot show that. Suppose that the store starts without its disk, and that shard 1 has only an empty
// table. Shard 1 misses no file, so it writes a checkpoint there, and its looks pass. But a write to its table would be gone
// with the wrong store. So it waits until every shard has settled a link, which each does only once it has found its files.
func (s *Shipper) clearStore(ctx context.Context) (time.Duration, error) {
	v, err := s.view(ctx)
	if err != nil || !v.SuspectsStore() {
		return askEvery, err
	}
	// Its own comes first, so that a shard which lacks files troubles no other.
	if chores.Settle(ctx, s.shard, s.id) != nil || s.eachOtherShard(func(other uint32) error { return s.settleIfLed(ctx, other, v.RollbackIn(s.id)) }) != nil {
		return askEvery, nil //nolint:nilerr // The shard that cannot save reports the cause.
	}
	_, err = s.logStep(ctx, v, &wire.ChainStep{Step: &wire.ChainStep_Cleared{Cleared: v.RollbacksMark()}})
	return poll, err
}

// settleIfLed passes over a shard that has no leader, since its disks may be lost. If it comes back and misses its links, it says so.
// One that had no leader when this shard missed its own hears of that now, since its open uploads may be in the wrong store too.
func (s *Shipper) settleIfLed(ctx context.Context, shard uint32, news *wire.Rollback) error {
	brief, cancel := context.WithTimeout(ctx, leastWatch)
	defer cancel()
	theirs, err := chores.AskChain(brief, s.shard, shard)
	if err != nil {
		return ctx.Err()
	}
	if !theirs.HasHeard(news) {
		if err := s.tellOfRollback(ctx, shard, news); err != nil {
			return err
		}
	}
	return chores.Settle(ctx, s.shard, shard)
}
