package shipper

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/wire"
)

// A lagTeller is the chore that tells shard 0 of changes which the store lacks. Shard 0's links then tell a restore that this
// shard was not merely idle after its last link.
type lagTeller struct {
	*Shipper
	// When the store last had everything, whether it lacked something at the last step, and the link that was last told.
	savedMs int64
	lagged  bool
	told    chain.Name
}

func (t *lagTeller) step(ctx context.Context) (time.Duration, error) {
	var awaited chain.Name
	var lags, tells bool
	nowMs := t.entryTimeMs()
	err := t.shard.Outbox(ctx, func(c *catalog.Catalog, o *outbox.Outbox) {
		lags, tells = o.Unsettled(), c.Level() >= wire.Level4 && c.Chain().MayShip()
		if awaited = chain.Name(c.Chain().LastNamed()); o.Changed() {
			awaited = awaited.Next()
		}
	})
	if err != nil {
		return 0, err
	}
	if !lags {
		t.savedMs = max(t.savedMs, nowMs)
	}
	// Most changes of a quiet shard are saved before the next step.
	due := tells && lags && t.lagged && awaited != t.told
	if t.lagged = lags; due {
		news := &wire.Lag{Shard: t.id, Awaited: string(awaited), SavedMs: t.savedMs}
		if _, err := chores.LogChain(ctx, t.shard, catalog.ClusterShard, &wire.ChainStep{Step: &wire.ChainStep_Lag{Lag: news}}); err == nil {
			t.told = awaited // While shard 0 is down, it writes no link either.
		}
	}
	return askEvery, nil
}
