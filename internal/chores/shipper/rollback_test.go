package shipper

import (
	"context"
	"errors"
	"testing"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// oneAtATime stands for a cluster with more shards than are asked at once.
type oneAtATime struct{ chores.Machine }

func (oneAtATime) Parallel(int) int { return 1 }

// rolledBackShards have each seen a rollback. heard is the state of shard 0, which has been told of none.
type rolledBackShards struct {
	Shard
	heard chainstate.State
}

func (r *rolledBackShards) Log(_ context.Context, shard uint32, commands ...*wire.Command) (*wire.Outcome, error) {
	if news := commands[0].GetChain().GetRollback(); news != nil {
		r.heard = r.heard.Hear(news)
	}
	return &wire.Outcome{Chain: &wire.Chain{Rollbacks: []*wire.Rollback{{Shard: shard, Mark: 1}}}}, nil
}

func TestOneLookHearsOfEveryShardsRollback(t *testing.T) {
	shards := &rolledBackShards{}
	s := &Shipper{env: oneAtATime{}, genesis: &tampv1.Genesis{Shards: 4}, shard: shards}
	if err := s.hearOthers(t.Context(), shards.heard); !errors.Is(err, errRolledBack) {
		t.Errorf("the first look gives %v", err)
	}
	if err := s.hearOthers(t.Context(), shards.heard); err != nil {
		t.Errorf("the second look gives %v", err)
	}
}
