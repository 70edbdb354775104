package shipper

import (
	"context"
	"errors"
	"testing"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type openShard struct{ Shard }

func (openShard) Outbox(_ context.Context, see func(*catalog.Catalog, *outbox.Outbox)) error {
	see(catalog.New(0, 1, nil), &outbox.Outbox{})
	return nil
}

// The collector compares turns too, so no scenario of deleting shows this rule alone.
func TestOnlyALinkOfThePresentTurnConfirmsADecision(t *testing.T) {
	errLooked := errors.New("it went on to the store")
	s := New(chores.Machine{}, DefaultConfig(), nil, 0, openShard{}, func(*tampv1.Store) (Store, error) { return nil, errLooked }, nil)
	for settled, want := range map[uint64]error{0: ErrNoTurn, 2: ErrNoTurn, 3: errLooked} {
		s.turn.Store(&turn{settled: settled})
		if err := s.Look(t.Context(), chainstate.State{Chain: &wire.Chain{Settled: 3}}); !errors.Is(err, want) {
			t.Errorf("in a turn that has settled link %d, a decision of link 3 gave %v", settled, err)
		}
	}
}
