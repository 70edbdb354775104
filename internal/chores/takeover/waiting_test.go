package takeover_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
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

func TestABackupThatIsRunningAtAMovesFenceEndsInTheNewStore(t *testing.T) {
	old, other, moved := onebox.NewStore(), onebox.NewStore(), &tampv1.Store{Endpoint: "http://new.invalid"}
	inCluster(t, onebox.Options{Stores: map[string]*onebox.Store{onebox.Endpoint: old, moved.Endpoint: other}}, func(c onebox.Table) {
		c.Ingest(1)
		time.Sleep(aWhile)
		other.Mount(old.Copy())
		ctx, cancel := context.WithTimeout(c.T.Context(), time.Hour)
		defer cancel()
		o := operatorOf(c.Cluster)
		begin := backup.Begin(c.Genesis.GetClusterId(), 1, time.Now())
		o.Cluster = fencing{c.Cluster, sync.OnceFunc(func() {
			if _, err := backup.Log(ctx, c.Cluster, begin); err != nil {
				c.T.Error(err)
			}
		})}
		if _, err := o.Move(ctx, &tampv1.ConfigureRequest{Settings: &tampv1.Settings{Store: moved}}); err != nil {
			c.T.Fatalf("the move gave %v", err)
		}
		made, err := backup.Create(ctx, chores.Machine{}, c.Cluster, begin)
		if err == nil {
			_, err = backup.NewVault(chores.Machine{}, other, &tampv1.Settings{Root: "tamp"}).FindComplete(ctx, backup.IDOf(made))
		}
		if err != nil {
			c.T.Fatalf("the new store lacks the backup: %v", err)
		}
	})
}

func TestAMoveRaisesAnotherFenceIfAnEarlierTryLowersItsOwn(t *testing.T) {
	old, other, moved := onebox.NewStore(), onebox.NewStore(), &tampv1.Store{Endpoint: "http://new.invalid"}
	inCluster(t, onebox.Options{Stores: map[string]*onebox.Store{onebox.Endpoint: old, moved.Endpoint: other}}, func(c onebox.Table) {
		moveBeside := func(unfenced func()) error {
			time.Sleep(aWhile)
			other.Mount(old.Copy())
			o := operatorOf(c.Cluster)
			check, looks := o.CheckStore, 0
			o.CheckStore = func(ctx context.Context, req *tampv1.CheckStoreRequest) (*tampv1.StoreCheck, error) {
				found, err := check(ctx, req)
				if req.GetShard() == c.Genesis.GetShards()-1 {
					if looks++; looks == 2 {
						unfenced()
					}
				}
				return found, err
			}
			_, err := o.Move(c.T.Context(), &tampv1.ConfigureRequest{Settings: &tampv1.Settings{Store: moved}})
			return err
		}
		lower := func(fence uint64) { must(c.T, operatorOf(c.Cluster).LowerFence(c.T.Context(), fence)) }
		if err := moveBeside(func() { lower(1); c.Ingest(1) }); err == nil || !strings.Contains(err.Error(), "lacks files") {
			c.T.Errorf("with a commit between two fences, the move gave %v", err)
		}
		must(c.T, moveBeside(func() { lower(5) }))
	})
}
