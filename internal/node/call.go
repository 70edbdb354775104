package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/core/replica"
)

// A caller waits this long for a shard to load before it is told to try another node.
const loadPatience = time.Second

// Read runs f on a catalog that includes everything acknowledged before the call. It runs in the
// shard's turn, so it should take an image and leave. It never runs after Read has returned.
func (n *Node) Read(ctx context.Context, shard uint32, f func(*catalog.Reader)) error {
	h, err := n.hosting(shard)
	if err != nil {
		return err
	}
	return h.await(ctx, func(now time.Duration, c *call) {
		h.shard.Read(now, func(state *catalog.Reader, err error) {
			if c.claim() {
				if err == nil {
					f(state)
				}
				c.done <- err
			}
		})
	})
}

// Inspect is Read without asking the leader, so the catalog may be behind.
func (n *Node) Inspect(ctx context.Context, shard uint32, f func(*catalog.Reader)) error {
	return n.Outbox(ctx, shard, func(c *catalog.Reader, _ *outbox.Outbox) { f(c) })
}

// Outbox is Inspect, and also shows what waits to be shipped to the store.
func (n *Node) Outbox(ctx context.Context, shard uint32, f func(*catalog.Reader, *outbox.Outbox)) error {
	h, err := n.hosting(shard)
	if err != nil {
		return err
	}
	var lost error
	err = h.call(ctx, func(time.Duration) {
		if lost = h.shard.LostTo(); lost == nil {
			f(h.shard.Catalog().Reader(), h.shard.Outbox())
		}
	})
	if lost != nil {
		return fmt.Errorf("%w: %w", lost, replica.ErrNoLeader)
	}
	return err
}

func (n *Node) hosting(shard uint32) (*shardHost, error) {
	m, err := n.running()
	if err != nil {
		return nil, err
	}
	if h := m.shard(shard); h != nil {
		return h, nil
	}
	return nil, ErrNotHosted
}

// A call is settled by whoever claims it first: the shard, or a caller that gives up.
type call struct {
	claimed atomic.Bool
	done    chan error
}

func (c *call) claim() bool { return c.claimed.CompareAndSwap(false, true) }

// call runs f in the shard's turn. If it returns an error, f has not run and never will.
func (h *shardHost) call(ctx context.Context, f event) error {
	return h.await(ctx, func(now time.Duration, c *call) {
		if c.claim() {
			f(now)
			c.done <- nil
		}
	})
}

func (h *shardHost) await(ctx context.Context, begin func(time.Duration, *call)) error {
	if err := h.awaitLoad(ctx); err != nil {
		return err
	}
	c := &call{done: make(chan error, 1)}
	h.mailbox.post(func(now time.Duration) { begin(now, c) })
	var err error
	select {
	case err = <-c.done:
		return err
	case <-ctx.Done():
		err = ctx.Err()
	case <-h.ctx.Done():
		err = ErrNotHosted
		if h.node.ctx.Err() != nil {
			err = ErrClosed
		}
	}
	if c.claim() {
		return err
	}
	return <-c.done
}

func (h *shardHost) awaitLoad(ctx context.Context) error {
	if h.isLoaded() {
		return nil
	}
	select {
	case <-h.loaded:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-h.node.ctx.Done():
		return ErrClosed
	case <-time.After(loadPatience):
		return fmt.Errorf("shard %d is still loading from disk: %w", h.id, replica.ErrNoLeader)
	}
}
