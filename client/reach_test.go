package client_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// One shard is down everywhere, so no node is ready. The client's door goes on answering calls for the shards that it reaches.
func TestWithAShardDownAClientLeavesOnlyADoorThatReachesFewer(t *testing.T) {
	for _, reachesFewer := range []bool{true, false} {
		script(t, 3, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
			answered := func() *scripted.Node {
				commit := start(func() (*tampv1.Verdict, error) { return c.Commit(t.Context(), &tampv1.CommitRequest{}) })
				frame := cluster.Expect("commit")
				var last *scripted.Node
				// A client that moves before it has the answer sends the call again.
				for sent := true; sent; frame, sent = cluster.Within(time.Nanosecond) {
					frame.Answer(scripted.Verdict(committed))
					last = frame.Node
				}
				must(t, commit)
				return last
			}
			door := answered()
			for _, n := range cluster.Nodes {
				state := proto.CloneOf(n.State.Load())
				state.Ready, state.Serving = false, n != door || !reachesFewer
				n.State.Store(state)
			}
			door.Elsewhere.Store(true)
			for range 8 {
				answered()
				time.Sleep(100 * time.Millisecond)
			}
			if moved := answered() != door; moved != reachesFewer {
				t.Errorf("the door reaches fewer shards: %v; the client has moved: %v", reachesFewer, moved)
			}
		})
	}
}
