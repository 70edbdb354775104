package collector

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// Garbage waits for two chores in turn, so the first looks a little more often than the others.
const condemnRest = 400 * time.Millisecond

// condemnDue is the chore that condemns the garbage which has fallen due. The next link carries that to the store.
// Condemning is final, so it waits while nothing could be deleted anyway.
func (c *collector) condemnDue(ctx context.Context) (time.Duration, error) {
	if !c.guard.InTurn() {
		return condemnRest, nil
	}
	var (
		shard uint32
		read  func() []*wire.Command
	)
	err := c.shard.Inspect(ctx, func(cat *catalog.Catalog) { shard, read = cat.Shard(), cat.Condemnations(roundTables) })
	if err != nil {
		return condemnRest, err
	}
	commands := read()
	if len(commands) == 0 {
		return condemnRest, nil
	}
	if _, err = c.shard.Log(ctx, shard, commands...); len(commands) == roundTables {
		return condemnRest / 10, err
	}
	return condemnRest, err
}
