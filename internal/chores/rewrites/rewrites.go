// Package rewrites finds the files whose rows must change, and starts the merges that do it. It reads tables beside the
// shard's loop, and keeps nothing that a new leader could not find again.
package rewrites

import (
	"context"
	"slices"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A table's turn reads about this many runs, so that a huge one keeps no other waiting.
	runsPerTurn = 1 << 15
	// Each command's runs must be in memory at once.
	startsPerCommand = 64
	parallelTables   = 8
)

// A Shard is one node's replica of a shard.
type Shard interface {
	chores.Shard
	chores.Logger
}

// start logs those of some rewrites that no job is in the way of.
func start(ctx context.Context, shard Shard, id uint32, table catalog.TableID, starts []*wire.RewriteStart) error {
	return startUpTo(ctx, shard, id, table, starts, len(starts), nil)
}

// startUpTo is given the rule by which folds were planned, or nil.
func startUpTo(ctx context.Context, shard Shard, id uint32, table catalog.TableID, starts []*wire.RewriteStart, most int, rule *tampv1.Downsampling) error {
	if len(starts) == 0 {
		return nil
	}
	err := shard.Inspect(ctx, func(c *catalog.Reader) {
		t := c.TableByID(table)
		isPast := t == nil || rule != nil && !isSameRule(rule, t.Spec().GetDownsampling())
		starts = slices.DeleteFunc(starts, func(s *wire.RewriteStart) bool { return isPast || !t.MayStart(s) })
	})
	if err != nil || len(starts) == 0 {
		return err
	}
	_, err = shard.Log(ctx, id, commandsOf(table, starts[:min(most, len(starts))])...)
	return err
}

func commandsOf(table catalog.TableID, starts []*wire.RewriteStart) (commands []*wire.Command) {
	for some := range slices.Chunk(starts, startsPerCommand) {
		commands = append(commands, &wire.Command{Op: &wire.Command_StartRewrites{StartRewrites: &wire.StartRewrites{Table: uint64(table), Starts: some}}})
	}
	return commands
}
