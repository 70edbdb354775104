// Package chores runs the work that a shard's leader does beside its loop, such as deleting and backing up.
package chores

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/pager"
)

const (
	// MaxBackoff is the longest rest after failures, each of which doubles it.
	MaxBackoff = 15 * time.Second
	// WarningInterval is how often a lasting failure is logged.
	WarningInterval = time.Minute
)

// A Shard is one node's replica of a shard. The functions given to it run on the shard's loop.
type Shard interface {
	Leads() bool
	// Inspect shows the catalog as this replica has it, which may be behind. It sends no message.
	Inspect(context.Context, func(*catalog.Reader)) error
	// Read shows a catalog that includes everything acknowledged before the call.
	Read(context.Context, func(*catalog.Reader)) error
}

// A Step does some of a chore, and says how long to rest before the next.
type Step func(context.Context) (rest time.Duration, err error)

// take makes an error of a read of the catalog's disk that fails.
func (s Step) take(ctx context.Context) (rest time.Duration, err error) {
	defer pager.Catch(&err)
	return s(ctx)
}

// A Chore is a step that is repeated for as long as this node leads the shard.
type Chore struct {
	Name string
	Step Step
	// Idle is the rest while this node does not lead, and after a first failure.
	Idle time.Duration
	// Pause, if it is set, takes the place of Step while this node does not lead.
	Pause func()
	// Everywhere has every replica take the steps, whether or not it leads.
	Everywhere bool
}

// A Runner runs the chores of one replica.
type Runner struct {
	Env   Env
	Shard Shard
	Log   *slog.Logger
	// Beat, unless it is 0, has every rest of two beats or more end at a multiple of it. A node's hundreds of chores
	// then wake it together, with its tick, and not each by itself.
	Beat time.Duration
}

// onBeat moves the end of a rest to the nearest beat.
func (r Runner) onBeat(rest time.Duration) time.Duration {
	if r.Beat == 0 || rest < 2*r.Beat {
		return rest
	}
	now := r.Env.Now()
	return now.Add(rest).Round(r.Beat).Sub(now.Round(0))
}

// RepeatAll repeats each chore on a goroutine of its own, until ctx ends.
func (r Runner) RepeatAll(ctx context.Context, chores []Chore) {
	var running sync.WaitGroup
	for _, chore := range chores {
		running.Go(func() { r.Repeat(ctx, chore) })
	}
	running.Wait()
}

// Repeat runs a chore's steps whenever this node leads the shard, until ctx ends.
func (r Runner) Repeat(ctx context.Context, chore Chore) {
	var warned time.Time
	for backoff := chore.Idle; ; {
		rest, err := chore.Idle, error(nil)
		if chore.Everywhere || r.Shard.Leads() {
			rest, err = chore.Step.take(ctx)
		} else if chore.Pause != nil {
			chore.Pause()
		}
		if err == nil {
			backoff = chore.Idle
		} else {
			rest, backoff = backoff, min(2*backoff, MaxBackoff)
			if ctx.Err() == nil && r.Shard.Leads() && r.Env.Now().Sub(warned) >= WarningInterval {
				warned = r.Env.Now()
				r.Log.Warn("a chore is waiting, and will be tried again", "chore", chore.Name, "error", err)
			}
		}
		if !r.Env.Sleep(ctx, r.onBeat(rest)) {
			return
		}
	}
}
