package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// DeleteRows has workers delete the matching rows that were committed before the call. It returns once no restore to the
// latest state can undo that, and [Client.WaitForDeletion] once no listing has them. A request with no id is for the table as it is now.
func (c *Client) DeleteRows(ctx context.Context, request *tampv1.DeleteRowsRequest) (*tampv1.Deletion, error) {
	if request = proto.CloneOf(request); request.Request == 0 {
		request.Request = rand.Uint64() | 1
	}
	if request.Id == 0 {
		table, err := c.GetTable(ctx, request.Table)
		if err != nil {
			return nil, err
		}
		request.Id, request.LastDeletion = table.GetId(), table.GetLastDeletion()
	}
	return change(ctx, c, tampv1.TampClient.DeleteRows, request)
}

// ListDeletions returns a table's open deletions, and the latest that have ended.
func (c *Client) ListDeletions(ctx context.Context, request *tampv1.ListDeletionsRequest) (*tampv1.DeletionList, error) {
	return unary(ctx, c, tampv1.TampClient.ListDeletions, request)
}

// CancelDeletion ends a deletion, unless it is done already. The rows that it has deleted stay deleted.
func (c *Client) CancelDeletion(ctx context.Context, table string, deletion *tampv1.Deletion) (*tampv1.Deletion, error) {
	return change(ctx, c, tampv1.TampClient.CancelDeletion, &tampv1.CancelDeletionRequest{Table: table, Request: deletion.GetRequest()})
}

// ErrDeletionEnded says that a deletion was cancelled, or that its table no longer remembers it.
var ErrDeletionEnded = errors.New("the deletion may have left rows")

// WaitForDeletion returns a deletion once no new listing has its rows. It shows each look at it to watch, which may be nil.
func (c *Client) WaitForDeletion(ctx context.Context, table string, deletion *tampv1.Deletion, watch func(*tampv1.Deletion)) (*tampv1.Deletion, error) {
	const firstRest, longestRest = 20 * time.Millisecond, time.Second
	for rest := firstRest; ; rest = min(rest*9/8, longestRest) {
		list, err := c.ListDeletions(ctx, &tampv1.ListDeletionsRequest{Table: table})
		if err != nil {
			return nil, err
		}
		i := slices.IndexFunc(list.GetDeletions(), func(d *tampv1.Deletion) bool { return d.GetRequest() == deletion.GetRequest() })
		if i < 0 {
			return nil, fmt.Errorf("%w: table %q was restored or replaced, or has had many others since", ErrDeletionEnded, table)
		}
		switch now := list.Deletions[i]; {
		case now.GetState() == tampv1.DeletionState_DELETION_STATE_CANCELLED:
			return now, fmt.Errorf("%w: it was cancelled", ErrDeletionEnded)
		case now.GetState() != tampv1.DeletionState_DELETION_STATE_OPEN:
			return now, nil
		case watch != nil:
			watch(now)
		}
		select {
		case <-time.After(rest):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
