package server

import (
	"context"
	"log/slog"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// Shard 0's leader offers the cluster record to every shard this often. A shard that has it logs nothing.
const copySettingsEvery = 3 * time.Second

// copySettings brings up to date the shards that missed a change of the settings, because they were down, or the
// node that made it died, or an override took it from them. It runs where shard 0 leads, until ctx ends.
func copySettings(ctx context.Context, shard hosted, log *slog.Logger) {
	step := func(ctx context.Context) (time.Duration, error) {
		var record *wire.ClusterRecord
		if err := shard.Inspect(ctx, func(c *catalog.Catalog) { record = c.Cluster() }); err != nil {
			return 0, err
		}
		_, err := shard.service.CopyClusterRecord(ctx, record)
		return copySettingsEvery, err
	}
	chores.Runner{Env: chores.Machine{}, Shard: shard, Log: log}.Repeat(ctx, chores.Chore{Name: "copying the settings", Step: step, Idle: time.Second})
}
