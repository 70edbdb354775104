package client

import (
	"context"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// FinishUpgrade puts into force the level of the release that the members run, and returns it. No member can go back
// to an earlier release afterwards. It is refused unless every member is up and knows that level, and is safe to repeat.
func (c *Client) FinishUpgrade(ctx context.Context) (level uint32, err error) {
	response, err := change(ctx, c, tampv1.TampClient.FinishUpgrade, &tampv1.FinishUpgradeRequest{})
	return response.GetLevel(), err
}
