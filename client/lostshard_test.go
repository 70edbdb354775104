package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestResultsThatWaitForALostShardHoldUpNoOthers(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		commit := func(shard uint32, runs ...*tampv1.Run) {
			go func() { _, _ = c.Commit(ctx, &tampv1.CommitRequest{Token: &tampv1.Token{Shard: shard}, Runs: runs}) }()
		}
		for range 8 {
			commit(0, bigRun(1<<20))
			cluster.Expect("commit") // It gets no answer.
		}
		commit(1)
		wrong := errors.New("a result for a healthy shard was not sent within 3 s")
		for end := time.Now().Add(3 * time.Second); wrong != nil && time.Now().Before(end); {
			frame, _ := cluster.Within(100 * time.Millisecond)
			if slices.ContainsFunc(frame.Calls, func(call *tampv1.Call) bool { return call.GetCommit().GetToken().GetShard() == 1 }) {
				wrong = nil
			}
		}
		known.Bug(t, wrong)
	})
}
