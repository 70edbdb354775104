package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/joins"
	"github.com/quarrystone/tamp/internal/chores/rewrites"
	"github.com/quarrystone/tamp/internal/chores/roster"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/wire"
)

// A choreHost is what the shipped chores get from a simulated replica.
type choreHost struct {
	agent
	h *host
}

func hostAgent(h *host) choreHost { return choreHost{agent{h.server}, h} }

func startChores(h *host) {
	c, log := hostAgent(h), h.logger()
	config := h.plan.shipping
	config.Writer, config.MayClaim, config.Replaying = h.String(), c.refuseCopy, &h.refereeing
	config.Lookout = h.lookout
	all := roster.Chores(c, config, h.plan.genesis, h.group.id, c, h.desk, h.openHostBucket, log)
	confirmed := func(context.Context) (time.Time, error) { return h.storeClock(), nil }
	if h.plan.ageing {
		all = append(all, joins.Chore(h.group.id, c, confirmed))
	}
	if h.plan.downsampling {
		all = append(all, rewrites.Downsampling(c, h.group.id, c, confirmed))
	}
	for _, chore := range all {
		h.spawn(func(ctx context.Context) { chores.Runner{Env: c, Shard: c, Log: log}.Repeat(ctx, chore) })
	}
}

// refuseCopy stands in for the server's look at its data folder.
func (c choreHost) refuseCopy(ctx context.Context) error {
	if !c.h.copied || c.h.takenOver {
		return nil
	}
	step := &wire.ChainStep{Tenure: c.h.shard.Catalog().Reader().Chain().GetTenure(), Step: &wire.ChainStep_Enter{Enter: chainstate.Copy}}
	_, err := chores.LogChain(ctx, c, c.h.group.id, step)
	return cmp.Or(err, errors.New("the data folders are copies"))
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

// Leads implements chores.Shard.
func (c choreHost) Leads() bool { return c.h.leads() && !c.h.running.stopped }

// Inspect implements chores.Shard.
func (c choreHost) Inspect(ctx context.Context, f func(*catalog.Reader)) error {
	if c.h.running.stopped {
		return ctx.Err()
	}
	f(c.h.shard.Catalog().Reader())
	return nil
}

// Read implements chores.Shard. As on a real node, f never runs after it has returned.
func (c choreHost) Read(_ context.Context, f func(*catalog.Reader)) error {
	waiting, cause := true, errNoAnswer
	err := c.h.block(func(done func()) {
		readCatalog(c.h.running.process, c.h, func(cat *catalog.Reader) func() *bool {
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

// Outbox implements shipper.Shard.
func (c choreHost) Outbox(ctx context.Context, f func(*catalog.Reader, *outbox.Outbox)) error {
	return c.Inspect(ctx, func(cat *catalog.Reader) { f(cat, c.h.shard.Outbox()) })
}

// Now gives the store's clock, which no node's skew moves.
func (b bucket) Now(context.Context, string) (now time.Time, err error) {
	err = b.request(func() { now = b.w.storeClock() })
	return now, err
}
