package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/roster"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/wire"
)

var (
	choreEpoch  = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	errNoAnswer = errors.New("no answer came in time")
)

// A choreHost is what the shipped collector and keeper of backups get from a simulated node. It is their
// chores.Env, and their shard.
type choreHost struct{ h *host }

func startChores(h *host) {
	c, log := choreHost{h}, h.logger()
	config := h.plan.shipping
	config.Writer = h.String()
	for _, chore := range roster.Chores(c, config, h.plan.genesis, h.group.id, c, h.openBucket, log) {
		h.spawn(func(ctx context.Context) { chores.Runner{Env: c, Shard: c, Log: log}.Repeat(ctx, chore) })
	}
}

// logger writes to the trace, if there is one.
func (h *host) logger() *slog.Logger {
	if h.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(h.trace, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.String("at", fmt.Sprint(h.now, ", ", h))
		}
		return a
	}}))
}

// Now implements chores.Env.
func (c choreHost) Now() time.Time { return c.h.wallClock(c.h.node) }

func (w *world) wallClock(n *node) time.Time {
	return choreEpoch.Add(w.now*w.plan.choreSpeed + n.wallSkew)
}

// Sleep implements chores.Env. It leaves short rests as they are, or a run would do little else.
func (c choreHost) Sleep(_ context.Context, d time.Duration) bool {
	h := c.h
	d = max(d/h.plan.choreSpeed, min(d, h.plan.collectGap), 100*us)
	if h.sleep(h.between(d, 3*d/2)) != nil {
		return false
	}
	h.running.wokeAt = h.now
	return true
}

// Uint64 implements chores.Env.
func (c choreHost) Uint64() uint64 { return c.h.Uint64() }

// Parallel implements chores.Env.
func (choreHost) Parallel(int) int { return 1 }

// Leads implements chores.Shard.
func (c choreHost) Leads() bool { return c.h.leads() && !c.h.running.stopped }

// Inspect implements chores.Shard.
func (c choreHost) Inspect(ctx context.Context, f func(*catalog.Catalog)) error {
	if c.h.running.stopped {
		return ctx.Err()
	}
	f(c.h.shard.Catalog())
	return nil
}

// Read implements chores.Shard. As on a real node, f never runs after it has returned.
func (c choreHost) Read(_ context.Context, f func(*catalog.Catalog)) error {
	waiting, cause := true, errNoAnswer
	err := c.h.block(func(done func()) {
		readCatalog(c.h.process, c.h, func(cat *catalog.Catalog) func() *bool {
			if waiting {
				f(cat)
			}
			return func() *bool { return new(true) }
		}, func(answered *bool) {
			waiting = false
			if answered != nil {
				cause = nil
			}
			done()
		})
	})
	return errors.Join(err, cause)
}

// perform logs a command on a shard, through this node's door.
func (c choreHost) perform(shard uint32, cmd *wire.Command) (outcome *wire.Outcome, err error) {
	err = c.h.block(func(done func()) {
		commandTo(c.h.process, c.h.server, &shard, cmd, func(o *wire.Outcome) {
			outcome = o
			done()
		})
	})
	switch {
	case err != nil:
		return nil, err
	case outcome == nil:
		return nil, errNoAnswer
	case outcome.GetRefusal() != nil:
		return nil, errors.New(outcome.GetRefusal().GetReason())
	}
	return outcome, nil
}

// Outbox implements shipper.Shard.
func (c choreHost) Outbox(ctx context.Context, f func(*catalog.Catalog, *outbox.Outbox)) error {
	return c.Inspect(ctx, func(cat *catalog.Catalog) { f(cat, c.h.shard.Outbox()) })
}

// Log implements chores.Logger.
func (c choreHost) Log(_ context.Context, shard uint32, commands ...*wire.Command) (first *wire.Outcome, err error) {
	for _, cmd := range commands {
		if len(cmd.GetCollected().GetHold()) > 0 {
			c.h.reach("garbage held for a missing output")
		}
		outcome, err := c.perform(shard, cmd)
		if err != nil {
			return nil, err
		}
		first = cmp.Or(first, outcome)
	}
	return first, nil
}

// Now gives the store's clock, which no node's skew moves.
func (b bucket) Now(context.Context, string) (now time.Time, err error) {
	err = b.request(func() { now = choreEpoch.Add(b.w.now * b.w.plan.choreSpeed) })
	return now, err
}
