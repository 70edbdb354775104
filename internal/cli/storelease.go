package cli

import (
	"context"
	"sync"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/admin"
	"github.com/quarrystone/tamp/internal/chores"
)

// sayingWaiting keeps a recovery and its watcher from writing at once.
var sayingWaiting sync.Mutex

// explainingTheWait runs a recovery, and says once why it takes so long if a node shows that it waits out a store lease.
func explainingTheWait[T any](ctx context.Context, out *console, cl *client.Client, node string, run func() (T, error)) (T, error) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watching, stop := context.WithCancel(ctx)
	defer stop()
	watcher.Go(func() {
		for (chores.Machine{}).Sleep(watching, 3*time.Second) {
			status, _ := admin.Status(watching, cl, node) // The recovery reports a node that does not answer.
			for _, shard := range status.GetShards() {
				if chain := shard.GetChain(); chain.GetAwaitsPredecessor() {
					out.sayWaiting(chain.GetNoStoreLease())
					return
				}
			}
		}
	})
	return run()
}
