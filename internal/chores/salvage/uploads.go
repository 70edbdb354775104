package salvage

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	pollEvery = 500 * time.Millisecond

	errUnsalvaged = Refusal(`nothing was removed, because acknowledged rows are in those uploads: first run "tamp salvage"`)
	// The new epoch may have left other uploads.
	errInterrupted = Refusal("a cold start, a takeover or a change of the store has interrupted this: repeat it if it is still wanted")
)

// EarlierUploads has each shard's collector count them afresh, or remove them and count what is left.
func (s Salvager) EarlierUploads(ctx context.Context, remove bool) (*tampv1.EarlierUploads, error) {
	kind := wire.EarlierStep_KIND_COUNT
	if remove {
		// Each shard refuses too, but by then another may have begun.
		err := s.eachShard(ctx, func(ctx context.Context, shard uint32) error {
			asked, err := s.log(ctx, shard, &wire.SalvageStep{})
			if asked.GetSalvage().GetPage() != nil {
				return errUnsalvaged
			}
			return err
		})
		if kind = wire.EarlierStep_KIND_REMOVE; err != nil {
			return nil, err
		}
	}
	counts := make([]*tampv1.EarlierUploads, s.Shards)
	err := s.eachShard(ctx, func(ctx context.Context, shard uint32) (err error) {
		counts[shard], err = s.pass(ctx, shard, kind)
		return err
	})
	all := &tampv1.EarlierUploads{}
	for _, count := range counts {
		all.Objects, all.Bytes = all.Objects+count.GetObjects(), all.Bytes+count.GetBytes()
	}
	return all, err
}

func firstSwept(o *wire.Outcome) uint64 { return chainstate.State{Chain: o.GetChain()}.FirstSwept() }

// pass asks a shard for one, and waits for its end.
func (s Salvager) pass(ctx context.Context, shard uint32, kind wire.EarlierStep_Kind) (*tampv1.EarlierUploads, error) {
	log := func(step *wire.EarlierStep) (*wire.Outcome, error) {
		return s.Cluster.Log(ctx, shard, &wire.Command{Op: &wire.Command_Earlier{Earlier: step}})
	}
	now, err := log(&wire.EarlierStep{})
	step := &wire.EarlierStep{Kind: kind, FirstCounter: firstSwept(now), Pass: now.GetEarlier().GetAsked() + 1}
	for err == nil {
		// A repeat changes nothing, and is refused if the shard can no longer delete.
		switch now, err = log(step); {
		case err != nil:
		case firstSwept(now) != step.FirstCounter:
			return nil, errInterrupted
		case now.GetEarlier().GetEnded() >= step.Pass:
			return now.GetEarlier().GetUploads(), nil
		case !s.Env.Sleep(ctx, pollEvery):
			return nil, ctx.Err()
		}
	}
	return nil, err
}
