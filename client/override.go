package client

import (
	"context"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Override makes one recovering node go on without the members it waits for. Acknowledged changes may be lost.
// It is tried once. The node first lists the store, which may take minutes, and refuses if the surviving
// disks name files that are gone, or are older than a backup.
func (c *Client) Override(ctx context.Context, address string) (*tampv1.NodeStatus, error) {
	return direct(ctx, c, address, tampv1.TampClient.Override, &tampv1.OverrideRequest{})
}

// OverrideUnchecked is [Client.Override] without the look at the store.
func (c *Client) OverrideUnchecked(ctx context.Context, address string) (*tampv1.NodeStatus, error) {
	return direct(ctx, c, address, tampv1.TampClient.Override, &tampv1.OverrideRequest{SkipStoreCheck: true})
}
