// Package admin asks several particular nodes for their views, where a client would take any one.
package admin

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A paused node accepts connections and never answers.
	statusTimeout = 2 * time.Second
	pollInterval  = 20 * time.Millisecond
)

// Status asks one node, once.
func Status(ctx context.Context, c *client.Client, address string) (*tampv1.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return c.NodeStatus(ctx, address)
}

// StatusOfEach asks all the nodes at once. For each, either the status or the error is set.
func StatusOfEach(ctx context.Context, c *client.Client, addresses []string) ([]*tampv1.NodeStatus, []error) {
	statuses, errs := make([]*tampv1.NodeStatus, len(addresses)), make([]error, len(addresses))
	var wg sync.WaitGroup
	for i, address := range addresses {
		wg.Go(func() { statuses[i], errs[i] = Status(ctx, c, address) })
	}
	wg.Wait()
	return statuses, errs
}

// WaitReady returns once every one of the nodes reaches the leader of every shard.
func WaitReady(ctx context.Context, c *client.Client, addresses ...string) error {
	for _, address := range addresses {
		for {
			status, err := Status(ctx, c, address)
			if status.GetReady() {
				break
			}
			select {
			case <-ctx.Done():
				return errors.Join(fmt.Errorf("%s reaches no leader: %w", address, context.Cause(ctx)), err)
			case <-time.After(pollInterval):
			}
		}
	}
	return nil
}
