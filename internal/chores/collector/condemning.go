package collector

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// condemnDue is the chore that condemns the garbage which has fallen due. The next link carries that to the store.
// Condemning is final, so it waits while nothing could be deleted anyway.
func (c *collector) condemnDue(ctx context.Context) (time.Duration, error) {
	if !c.guard.InTurn() {
		return idleRest, nil
	}
	var (
		shard    uint32
		commands []*wire.Command
	)
	err := c.shard.Inspect(ctx, func(cat *catalog.Catalog) { shard, commands = cat.Shard(), cat.Condemnations(roundTables) })
	if err != nil || len(commands) == 0 {
		return idleRest, err
	}
	if _, err = c.shard.Log(ctx, shard, commands...); len(commands) == roundTables {
		return idleRest / 10, err
	}
	return idleRest, err
}
