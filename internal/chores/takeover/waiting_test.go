package takeover_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/takeover"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// fencing calls before as a move is about to raise or lower its fence.
type fencing struct {
	chores.Logger
	before func()
}

func (f fencing) Log(ctx context.Context, id uint32, commands ...*wire.Command) (*wire.Outcome, error) {
	if commands[0].GetConfigure().GetSettings().GetStoreFence() != 0 {
		f.before()
	}
	return f.Logger.Log(ctx, id, commands...)
}

func TestAMoveStopsWaitingForABackupOnceItsClusterHasLost(t *testing.T) {
	old, other, moved := onebox.NewStore(), onebox.NewStore(), &tampv1.Store{Endpoint: "http://new.invalid"}
	inCluster(t, onebox.Options{Stores: map[string]*onebox.Store{onebox.Endpoint: old, moved.Endpoint: other}}, func(c onebox.Table) {
		c.Ingest(1)
		time.Sleep(aWhile)
		other.Mount(old.Copy())
		ctx, cancel := context.WithTimeout(c.T.Context(), time.Hour)
		defer cancel()
		o := operatorOf(c.Cluster)
		o.Cluster = fencing{c.Cluster, sync.OnceFunc(func() {
			old.Before(func(onebox.Request) error { return onebox.ErrDown })
			begin := backup.Begin(c.Genesis.GetClusterId(), 1, time.Now())
			begin.Epoch = true // Such a backup never fails.
			_, err := backup.Log(ctx, c.Cluster, begin)
			state, askErr := chores.AskChain(ctx, c.Cluster, 0)
			lost := &wire.ChainStep{Tenure: state.GetTenure(), Step: &wire.ChainStep_Lost{Lost: &tampv1.Rival{Link: "ffff-0-1"}}}
			if _, loseErr := chores.LogChain(ctx, c.Cluster, 0, lost); errors.Join(err, askErr, loseErr) != nil {
				t.Error(err, askErr, loseErr)
			}
		})}
		if _, err := o.Move(ctx, &tampv1.ConfigureRequest{Settings: &tampv1.Settings{Store: moved}}); !errors.As(err, new(takeover.Refusal)) || ctx.Err() != nil {
			t.Fatalf("the move gave %v", err)
		}
	})
}
