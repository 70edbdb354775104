// Package joins has a shard join its tables' windows as they age.
package joins

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// A step looks at this many tables, and has a command for at most so many of them.
	tablesPerStep, commandsPerStep = 2048, 32
	rest                           = 500 * time.Millisecond
)

// A Shard is one node's replica of a shard.
type Shard interface {
	chores.Shard
	Log(ctx context.Context, shard uint32, commands ...*wire.Command) (*wire.Outcome, error)
}

// A Clock returns a time that has surely come. A join loses no row, but it cannot be undone.
type Clock func(context.Context) (time.Time, error)

type joiner struct {
	id    uint32
	shard Shard
	now   Clock
	// The last table that was looked at in this round, and whether the round has logged anything.
	after  catalog.TableID
	logged bool
}

// Chore returns that of one replica.
func Chore(id uint32, shard Shard, now Clock) chores.Chore {
	j := &joiner{id: id, shard: shard, now: now}
	return chores.Chore{Name: "joining windows", Step: j.step, Idle: rest}
}

func (j *joiner) step(ctx context.Context) (time.Duration, error) {
	joining := false
	err := j.shard.Inspect(ctx, func(c *catalog.Reader) {
		c.JoiningAfter(0)(func(*catalog.Table) bool { joining = c.RefuseWrite() == nil; return false })
	})
	if err != nil || !joining {
		return rest, err
	}
	now, err := j.now(ctx)
	if err != nil {
		return rest, err
	}
	j.logged = j.logged && j.after != 0
	var due []*table.Image
	after := j.after
	if err := j.shard.Inspect(ctx, func(c *catalog.Reader) { due, after = dueAfter(c, after, now) }); err != nil {
		return rest, err
	}
	j.after = after
	var commands []*wire.Command
	for _, table := range due {
		if cmd := table.NextJoin(now.Unix()); cmd != nil {
			commands = append(commands, cmd)
		}
	}
	if len(commands) > 0 {
		_, err = j.shard.Log(ctx, j.id, commands...)
		j.logged = true
	}
	if j.logged {
		return 0, err
	}
	return rest, nil
}

// dueAfter returns the next tables that may have windows to join, and the last that it looked at, or 0 at the end.
func dueAfter(c *catalog.Reader, after catalog.TableID, now time.Time) (due []*table.Image, last catalog.TableID) {
	seen := 0
	for t := range c.JoiningAfter(after) {
		if t.JoinIsDue(now.Unix()) {
			due = append(due, t.Image())
		}
		if seen++; seen == tablesPerStep || len(due) == commandsPerStep {
			return due, t.ID()
		}
	}
	return due, 0
}
