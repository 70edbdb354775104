package api

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/replica"
)

const leaderCheckEvery = 100 * time.Millisecond

// errLost is said at once, so that during a split among the members a caller soon finds the shard's side.
func errLost(shard uint32) error {
	return status.Errorf(codes.Unavailable, "this node cannot reach a leader of shard %d; ask again, of another node", shard)
}

// whileLed runs a read, which it ends once that has waited out an ordinary election and the node reaches no leader.
func whileLed(ctx context.Context, reaches func() bool, read func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watch := time.AfterFunc(leaderPatience, func() {
		for ctx.Err() == nil && reaches() {
			select {
			case <-ctx.Done():
			case <-time.After(leaderCheckEvery):
			}
		}
		cancel(replica.ErrNoLeader)
	})
	defer watch.Stop()
	err := read(ctx)
	if errors.Is(err, context.Canceled) && errors.Is(context.Cause(ctx), replica.ErrNoLeader) {
		return replica.ErrNoLeader
	}
	return err
}
