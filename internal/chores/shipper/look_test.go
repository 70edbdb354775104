package shipper

import (
	"context"
	"errors"
	"testing"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

type openShard struct{ Shard }

func (openShard) Outbox(_ context.Context, see func(*catalog.Reader, *outbox.Outbox)) error {
	see(catalog.New(0, 1, nil).Reader(), &outbox.Outbox{})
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

// A busyStore gets one more of a turn's links during each listing.
type busyStore struct {
	Store
	of       *Shipper
	listings int
}

func (b *busyStore) WalkAfter(_ context.Context, prefix, _ string, visit func(s3store.Entry)) error {
	if b.listings++; b.listings > 10 {
		return errors.New("the look does not end")
	}
	b.of.update(func(t *turn) { t.named = t.named.Next() })
	visit(s3store.Entry{Path: prefix + string(b.of.turn.Load().named)})
	return nil
}

func TestALookEndsThoughTheTurnWritesALinkDuringEveryListing(t *testing.T) {
	s, first := New(chores.Machine{}, DefaultConfig(), nil, 0, openShard{}, nil, nil), chain.Claim(1, 1).Next()
	s.turn.Store(&turn{mine: first, named: first})
	if _, err := s.look(t.Context(), site{Folder: chain.Folder{Store: &busyStore{of: s}}}, s.turn.Load()); err != nil {
		t.Error(err)
	}
}
