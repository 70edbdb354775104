package api

import (
	"context"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/pager"
)

const (
	pastLoadTimeout = 10 * time.Minute
	// A loaded table is kept this long, for a client that gave up waiting and asks again.
	pastTableKept = 30 * time.Second
)

// A pastCache loads one table of one past state at a time, which bounds the memory that readers can make a node use.
type pastCache struct {
	mu      sync.Mutex
	current *pastLoad
}

type pastKey struct{ state, table string }

type pastLoad struct {
	key pastKey
	// done is closed once the other two are set.
	done chan struct{}
	past backup.Past
	err  error
}

func (l *pastLoad) finished() bool {
	select {
	case <-l.done:
		return true
	default:
		return false
	}
}

func (c *pastCache) load(ctx context.Context, key pastKey, read func(context.Context) (backup.Past, error)) (backup.Past, error) {
	for {
		c.mu.Lock()
		load := c.current
		if load == nil || load.finished() && (load.key != key || load.err != nil) {
			load = &pastLoad{key: key, done: make(chan struct{})}
			c.current = load
			go c.run(context.WithoutCancel(ctx), load, read)
		}
		c.mu.Unlock()
		select {
		case <-load.done:
		case <-ctx.Done():
			return backup.Past{}, ctx.Err()
		}
		if load.key == key {
			return load.past, load.err
		}
	}
}

func (c *pastCache) run(ctx context.Context, load *pastLoad, read func(context.Context) (backup.Past, error)) {
	ctx, cancel := context.WithTimeout(ctx, pastLoadTimeout)
	defer cancel()
	load.err = pager.Guard(func() (err error) {
		load.past, err = read(ctx)
		return err
	})
	close(load.done)
	time.AfterFunc(pastTableKept, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.current == load {
			c.current = nil
		}
	})
}
