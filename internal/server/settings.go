package server

import (
	"context"
	"log/slog"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/cluster"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// Shard 0's leader offers the cluster record to every shard this often. A shard that has it logs nothing.
	copySettingsEvery = 3 * time.Second
	// It lowers a fence that it has seen for so many rounds, since the node that was moving the store may have died.
	fenceRounds = 6
)

// copySettings brings up to date the shards that missed a change of the settings, because they were down, or the
// node that made it died, or an override took it from them. It runs where shard 0 leads, until ctx ends.
func copySettings(ctx context.Context, shard hosted, log *slog.Logger) {
	var fence, rounds uint64
	step := func(ctx context.Context) (time.Duration, error) {
		var record *wire.ClusterRecord
		var unborn bool
		if err := shard.Inspect(ctx, func(c *catalog.Reader) { record, unborn = c.Cluster(), catalog.IsUnborn(c.Recovery()) }); err != nil || unborn {
			return copySettingsEvery, err
		}
		if now := record.GetSettings().GetStoreFence(); now != fence {
			fence, rounds = now, 0
		}
		if rounds++; rounds > fenceRounds && cluster.Fenced(record.GetSettings()) {
			return copySettingsEvery, shard.service.Operator().LowerFence(ctx, fence)
		}
		_, err := shard.service.CopyClusterRecord(ctx, record)
		return copySettingsEvery, err
	}
	chores.Runner{Env: chores.Machine{}, Shard: shard, Log: log}.Repeat(ctx, chores.Chore{Name: "copying the settings", Step: step, Idle: time.Second})
}
