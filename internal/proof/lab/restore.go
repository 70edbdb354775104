package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// savedWithin is how soon a commit must be in the store's history.
const savedWithin = 10 * time.Second

// loseDisks destroys every coordinator's disk, restores the cluster from its store, and returns how long that took.
func (b *bench) loseDisks(ctx context.Context) (time.Duration, error) {
	sleep(ctx, savedWithin-b.tally.quietFor())
	b.sayf("destroying every coordinator's disk, and restoring")
	c := b.cluster
	c.faulting.Store(true)
	defer c.faulting.Store(false)
	nodes := c.local.Nodes
	for _, node := range nodes {
		node.Kill()
	}
	began := time.Now()
	err := parallel(ctx, len(nodes), len(nodes), func(ctx context.Context, i int) error {
		if err := errors.Join(os.RemoveAll(nodes[i].DataDir), os.RemoveAll(c.local.MarkerDir(i))); err != nil {
			return err
		}
		return nodes[i].Start(ctx)
	})
	if err == nil {
		_, err = c.local.Client.Init(ctx, client.InitOptions{
			Replicas: c.genesis.GetReplicas(), Settings: &tampv1.Settings{Store: c.settings.GetStore(), Root: c.settings.GetRoot()},
			Restore: "latest", KeepCredentials: true, Takeover: &tampv1.TakeoverRequest{AcceptDataLoss: true, AllowMissing: !b.scenario.realFiles},
		})
	}
	if err == nil {
		err = c.local.WaitReady(ctx)
	}
	if err != nil {
		return 0, fmt.Errorf("restore: %w", err)
	}
	return time.Since(began), nil
}
