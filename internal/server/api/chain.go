package api

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/wire"
)

// Log implements chores.Logger. No client can make this call.
func (s *Service) Log(ctx context.Context, shard uint32, commands ...*wire.Command) (*wire.Outcome, error) {
	calls := make([]door.Call, len(commands))
	for i, cmd := range commands {
		if _, err := s.route(cmd); err != nil {
			return nil, err
		}
		calls[i] = door.Call{ID: uint64(i), Shard: shard, Command: cmd}
	}
	return s.perform(ctx, calls...)
}

// Settle returns once all that a shard has applied so far is in every later history. No client can make this call.
func (s *Service) Settle(ctx context.Context, shard uint32) error {
	return chores.Settle(ctx, s, shard)
}

// changedAllTheSame is the error of a call that has failed after it changed something, and that no repeat would mend. It has no
// Refusal, which would tell the caller that nothing has changed, so clients report that the outcome is unknown.
func changedAllTheSame(format string, args ...any) error {
	return status.Errorf(codes.FailedPrecondition, format, args...)
}

// promise follows a change that no restore or takeover may undo. The call fails without it, and is safe to repeat.
func (s *Service) promise(ctx context.Context, shard uint32, what string) error {
	// The context of callers who revoke their own credential ends early.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storeTimeout)
	defer cancel()
	if err := s.Settle(ctx, shard); status.Code(err) == codes.FailedPrecondition { // No repeat would help.
		return changedAllTheSame("%s holds only in this cluster, because %s", what, status.Convert(err).Message())
	} else if err != nil {
		return status.Errorf(codes.Unavailable, "%s holds, but a takeover could undo it until the store has it; repeat it until it succeeds: %v", what, err)
	}
	return nil
}
