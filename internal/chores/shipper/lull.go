package shipper

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/wire"
)

// tellOfLull is the chore that tells shard 0 until when the store has all of this shard's changes. Shard 0's links then show
// a restore that this one was only idle after its last link.
func (s *Shipper) tellOfLull(ctx context.Context) (time.Duration, error) {
	v, err := s.view(ctx)
	if err != nil || v.level < wire.Level4 || v.changed || !s.InTurn() {
		return askEvery, err
	}
	rest := min(max(v.shipEvery(), askEvery), beat)
	brief, cancel := context.WithTimeout(ctx, beat)
	defer cancel()
	// Either fails only while a shard has no leader, which status reports.
	if lull := s.findLull(brief); lull != nil {
		_, _ = chores.LogChain(brief, s.shard, catalog.ClusterShard, &wire.ChainStep{Step: &wire.ChainStep_Lull{Lull: lull}})
	}
	return rest, nil
}

func (s *Shipper) findLull(ctx context.Context) (lull *wire.Lull) {
	nowMs := s.entryTimeMs()
	if nowMs <= 0 || s.shard.Read(ctx, func(*catalog.Reader) {}) != nil {
		return nil
	}
	t := s.turn.Load()
	err := s.shard.Outbox(ctx, func(c *catalog.Reader, o *outbox.Outbox) {
		// The outbox may know nothing of the changes before its own turn's first link.
		if t != nil && t.settled > 0 && t.term == o.Term && t.tenure == c.Chain().GetTenure() && !o.Unsettled() {
			lull = &wire.Lull{Shard: s.id, Link: c.Chain().GetSettledName(), UntilMs: nowMs}
		}
	})
	if err != nil {
		return nil
	}
	return lull
}
