package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/admin"
)

// recreate stops a node cleanly, and starts it without its sync marker, as Kubernetes does with a pod.
func (v victim) recreate() (func() error, error) {
	return v.start, errors.Join(mustRun(v.process), v.process.Stop(), v.loseMarker())
}

// recreateBesideDead kills one node, and recreates another. Every shard must serve again without the first.
func (v victim) recreateBesideDead() (func() error, error) {
	dead := v
	dead.node = (v.node + 1 + v.random.IntN(len(v.cluster.Nodes)-1)) % len(v.cluster.Nodes)
	dead.process = v.cluster.Nodes[dead.node]
	revive, killErr := dead.kill()
	start, err := v.recreate()
	if err = errors.Join(killErr, err, start()); err != nil {
		return nil, err
	}
	return revive, await(v.ctx, patience, 20*time.Millisecond, 12, "no recovery", func(ctx context.Context) error {
		statuses, errs := admin.StatusOfEach(ctx, v.cluster.inspector, v.cluster.addresses[v.node:v.node+1])
		for _, shard := range statuses[0].GetShards() {
			if shard.GetLeader() == 0 {
				return fmt.Errorf("%s has no leader in shard %d after a clean stop: %s", v.process.Name, shard.GetShard(), shard.GetRecovery())
			}
		}
		return errs[0]
	})
}
