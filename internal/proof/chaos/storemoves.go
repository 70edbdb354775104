package chaos

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// moveStore keeps giving the store a new address, while the other faults go on. Each leads to the same objects.
func (r *run) moveStore(ctx, loading context.Context) error {
	random := r.plan.random(streamFaults, 0, 4)
	for sleep(loading, startDelay); sleep(loading, between(random, r.duration/8, r.duration/4)); {
		moved := proto.CloneOf(r.cluster.Settings.GetStore())
		var err error
		if moved.Endpoint, err = r.cluster.tap.listen(); err != nil {
			return err
		}
		if err := r.moveTo(ctx, moved); err != nil {
			return err
		}
	}
	return nil
}

// moveTo repeats a move until it is taken. A fault may have it refused, or leave it in doubt.
func (r *run) moveTo(ctx context.Context, moved *tampv1.Store) error {
	r.storeSwap.Lock()
	defer r.storeSwap.Unlock()
	r.sayf("moving the store to %s", moved.GetEndpoint())
	from := r.history.now()
	defer func() {
		r.history.fault("move-store", "", check.Effect_EFFECT_STORE_MOVE, from, r.history.now())
		r.history.fault("", "", check.Effect_EFFECT_OVERLOAD, from, r.history.now())
	}()
	return await(ctx, patience, 200*time.Millisecond, 11, "store not moved", func(ctx context.Context) error {
		settings, err := r.operator.Configure(ctx, &tampv1.Settings{Store: moved})
		if now := settings.GetStore().GetEndpoint(); err == nil && now != moved.GetEndpoint() {
			return fmt.Errorf("the store is still at %s", now)
		}
		return err
	})
}

// direct returns the store as a client uses it, which is never through the tap.
func (p *plan) direct(store worker.Store) worker.Store {
	if p.MovesStore {
		return followingStore{store}
	}
	return directStore{store}
}

// A followingStore finds the same objects wherever a lease says that they are.
type followingStore struct{ worker.Store }

func (s followingStore) At(*tampv1.Store) (worker.StoreMethods, error) { return s.Store, nil }
