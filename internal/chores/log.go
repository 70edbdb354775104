package chores

import (
	"context"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
)

// A Logger logs commands on any shard.
type Logger interface {
	// Log returns the first command's outcome once all are applied. A refusal is an error.
	Log(ctx context.Context, shard uint32, commands ...*wire.Command) (*wire.Outcome, error)
}

// LogChain logs a step of a shard's chain, and returns the state just after it.
func LogChain(ctx context.Context, to Logger, shard uint32, step *wire.ChainStep) (chainstate.State, error) {
	outcome, err := to.Log(ctx, shard, &wire.Command{Op: &wire.Command_Chain{Chain: step}})
	return chainstate.State{Chain: outcome.GetChain()}, err
}

// AskChain returns the present state of a shard's chain. A new leader has logged its cold start by then.
func AskChain(ctx context.Context, to Logger, shard uint32) (chainstate.State, error) {
	return LogChain(ctx, to, shard, &wire.ChainStep{Step: &wire.ChainStep_Ask{Ask: true}})
}

// Settle returns once all that a shard has applied so far is in a settled link, and so in every later history.
// It fails at once if the shard may not ship, and after some seconds if it cannot. Without a store there is nothing to wait for.
func Settle(ctx context.Context, to Logger, shard uint32) error {
	_, err := LogChain(ctx, to, shard, &wire.ChainStep{Step: &wire.ChainStep_Want{Want: true}})
	return err
}
