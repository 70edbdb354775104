package roster_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A newLeader of an overridden shard has yet to log the override. An inspection does not wait for that, and a read does.
type newLeader struct {
	*cluster
	caughtUp bool
}

func (*newLeader) FirstShardIsACopy(context.Context) (copied, known bool) { return false, true }

func (l *newLeader) CatchUp(context.Context) error {
	l.caughtUp = true
	return nil
}

func (l *newLeader) Read(ctx context.Context, f func(*catalog.Catalog)) error {
	l.apply(&wire.Command{Op: &wire.Command_Stamp{Stamp: stamp.EmptyStep()}})
	return l.Inspect(ctx, f)
}

func TestAShardCatchesUpThoughItsOverrideIsLoggedDuringALookAtTheStore(t *testing.T) {
	inCluster(t, func(c *cluster) {
		old := c.snapshot()
		time.Sleep(time.Minute) // The history that is lost leaves later stamps.
		c.stop()
		override := &wire.Command{Op: &wire.Command_Reincarnate{Reincarnate: &wire.Reincarnate{Incarnation: 0xb2}}}
		leader := &newLeader{cluster: &cluster{T: t, store: c.store, genesis: c.genesis, catalog: old, first: override}}
		stamper := stamp.New(chores.Machine{}, c.genesis, 0, leader, func(*tampv1.Store) (stamp.Store, error) { return c.store, nil }, slog.New(slog.DiscardHandler))
		stamper.Family = backup.FamilyOf(c.genesis, 0, func(*tampv1.Settings) (*backup.Vault, error) { return c.vault(), nil })
		for range 3 {
			_, err := stamper.Chore().Step(c.Context())
			c.must(err)
		}
		if old.Incarnation() != 0xb2 || old.LostHistory() || !leader.caughtUp {
			t.Errorf("incarnation %x; yet to recall: %v; asked the other shards first: %v", old.Incarnation(), old.LostHistory(), leader.caughtUp)
		}
	})
}
