package server

import (
	"context"
	"log/slog"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/cluster"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// Shard 0's leader offers the cluster record to every shard this often. A shard that has it logs nothing.
	copySettingsEvery = 3 * time.Second
	// It lowers a fence that it has seen for so many rounds, since the node that was moving the store may have died.
	fenceRounds = 6
	// It tries a store that the cluster has left this often, until that has the note.
	noteLeftEvery = 10 * time.Second
)

// copySettings brings up to date the shards that missed a change of the settings, because they were down, or the
// node that made it died, or an override took it from them. It runs where shard 0 leads, until ctx ends.
func copySettings(ctx context.Context, shard hosted, log *slog.Logger) {
	var fence, rounds uint64
	logged := false
	step := func(ctx context.Context) (time.Duration, error) {
		var record *wire.ClusterRecord
		if err := shard.Inspect(ctx, func(c *catalog.Catalog) { record = c.Cluster() }); err != nil {
			return 0, err
		}
		// A new leader logs its cold start only with its first command. Until then an acceptance may seem to hold.
		if !logged && record.GetSettings().GetStoreAccepted() != 0 {
			err := shard.service.LogStamp(ctx, catalog.ClusterShard, stamp.EmptyStep())
			logged = err == nil
			return 0, err
		}
		if now := record.GetSettings().GetStoreFence(); now != fence {
			fence, rounds = now, 0
		}
		if rounds++; rounds > fenceRounds && cluster.Fenced(record.GetSettings()) {
			return copySettingsEvery, shard.service.LowerFence(ctx, fence)
		}
		_, err := shard.service.CopyClusterRecord(ctx, record)
		return copySettingsEvery, err
	}
	chores.Runner{Env: chores.Machine{}, Shard: shard, Log: log}.Repeat(ctx, chores.Chore{Name: "copying the settings", Step: step, Idle: time.Second})
}

// CatchUp implements stamp.Member.
func (h hosted) CatchUp(ctx context.Context) error { return h.service.CatchUpClusterRecord(ctx, h.id) }

// noteLeftStore repeats the note of the last move, since the old store may have been down at the time. It runs where shard 0 leads, until ctx ends.
func noteLeftStore(ctx context.Context, shard hosted, log *slog.Logger) {
	var noted uint64
	step := func(ctx context.Context) (time.Duration, error) {
		var settings *tampv1.Settings
		if err := shard.Inspect(ctx, func(c *catalog.Catalog) { settings = c.Settings() }); err != nil {
			return 0, err
		}
		if move := settings.GetStoreMove().GetRevision(); move != noted && shard.service.RepeatLeftNote(ctx, settings) {
			noted = move
		}
		return noteLeftEvery, nil
	}
	chores.Runner{Env: chores.Machine{}, Shard: shard, Log: log}.Repeat(ctx, chores.Chore{Name: "noting a move in the old store", Step: step, Idle: time.Second})
}
