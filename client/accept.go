package client

import (
	"context"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// AcceptStore is Configure for an operator who knows that the store is the right one, whatever it lacks. It skips the
// check of a move, and lets a cluster that was overridden, or has found its store rolled back or shared, delete again. A backup
// that the store lacks stops holding its files, for good. The changes may be nil.
func (c *Client) AcceptStore(ctx context.Context, changes *tampv1.Settings) (*tampv1.Settings, error) {
	seen, err := c.Configure(ctx, nil)
	if err != nil {
		return nil, err
	}
	settings := &tampv1.Settings{Revision: seen.GetRevision()}
	proto.Merge(settings, changes)
	return unary(ctx, c, tampv1.TampClient.Configure, &tampv1.ConfigureRequest{Settings: settings, AcceptStore: true})
}
