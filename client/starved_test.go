package client_test

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Every node is starved. The door that has the calls falls behind and says "elsewhere", and would answer a little later.
func TestAResultIsNotMovedFromOneStarvedDoorToTheNext(t *testing.T) {
	script(t, 3, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		commit, copies := startCommit(timeout(t, 30*time.Second), c, bigRun(100)), 0
		for frame, ok := cluster.Within(time.Second); ok; frame, ok = cluster.Within(20 * time.Second) {
			copies++
			go func() {
				lag := func(behind bool) {
					frame.Node.Elsewhere.Store(behind)
					frame.Node.State.Store(&tampv1.NodeStatus{Ready: !behind, Genesis: frame.Node.State.Load().GetGenesis()})
				}
				time.Sleep(timing.Unreachable + 10*time.Millisecond)
				lag(true)
				time.Sleep(timing.Unreachable)
				lag(false)
				frame.Answer(scripted.Verdict(committed))
			}()
		}
		if copies == 0 {
			t.Fatal("the commit was never sent")
		}
		if _, err := commit(); err != nil || copies > len(cluster.Nodes) {
			t.Errorf("a commit that any door would answer in 1.5 s was sent %d times; unanswered: %t", copies, err != nil)
		}
	})
}
