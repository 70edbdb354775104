package takeover_test

import (
	"context"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// beforeTags is a cluster that calls a function before a shard is asked for its tags, which follows the survey.
type beforeTags struct {
	chores.Logger
	first func()
}

func (b beforeTags) Log(ctx context.Context, id uint32, commands ...*wire.Command) (*wire.Outcome, error) {
	if commands[0].GetRecovery().GetAskTags() {
		b.first()
	}
	return b.Logger.Log(ctx, id, commands...)
}

// A takeover finds that shard 1 owns its head. Another copy of the cluster then makes a backup, and the takeover reads that copy's register.
func TestATakeoverKeepsABackupThatARivalMadeAfterAShardWasRead(t *testing.T) {
	t.Parallel()
	for name, halted := range map[string]bool{"the shard is left alone": false, "the shard is to keep its own state": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inEstate(t, func(e *estate) {
				time.Sleep(aMoment)
				image, earlier := e.Image(), e.old.Copy()
				id := e.backUp()
				e.Stop()
				whole := e.old.Copy()
				e.old.Edit(func(d onebox.Disk) {
					isOfShard1 := func(path string, _ []byte) bool { return strings.HasPrefix(path, e.folder(1)) }
					maps.DeleteFunc(d, isOfShard1)
					for path, data := range earlier {
						if isOfShard1(path, data) {
							d[path] = data
						}
					}
				})
				e.old.Before(e.noLinksOf(1))
				e.Cluster = image.Start(e.T)
				time.Sleep(aMoment)
				if halted {
					e.enterAll(chainstate.AwaitingTakeover)
				}
				o := e.Operator()
				o.Cluster = beforeTags{e, sync.OnceFunc(func() {
					e.old.Mount(whole)
					e.old.Before(nil)
				})}
				_, err := o.Takeover(e.T.Context(), &tampv1.TakeoverRequest{AcceptDataLoss: true})
				must(e.T, err)

				time.Sleep(aMoment)
				if _, err := backup.Lend(e.T.Context(), chores.Machine{}, e, id, backup.Export(time.Now())); err != nil {
					e.T.Errorf("the backup was acknowledged, and cannot be exported: %v", err)
				}
			})
		})
	}
}
