package client

import (
	"context"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// BeginEdition keeps the files of a published table's later listings for a fixed time, whatever becomes of this process.
func (c *Client) BeginEdition(ctx context.Context, table string) (*tampv1.Edition, error) {
	return unary(ctx, c, tampv1.TampClient.BeginEdition, &tampv1.BeginEditionRequest{Table: table})
}
