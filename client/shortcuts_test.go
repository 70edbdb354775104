package client_test

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestABusyClientCommitsAtTheLeaderForAsLongAsThatHelps(t *testing.T) {
	script(t, 3, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		door, leader := cluster.Nodes[0], cluster.Nodes[1]
		leader.Leads.Store(1)
		expectAt := func(n *scripted.Node, kinds string) scripted.Frame {
			t.Helper()
			frame := cluster.Expect(kinds)
			if frame.Node != n {
				t.Fatalf("%s went to %s, want %s", kinds, frame.Node.Address, n.Address)
			}
			return frame
		}
		commit := func() func() (uint64, error) {
			ingest := beginIngest(t, cluster, c)
			return start(func() (uint64, error) { return ingest.Commit(t.Context()) })
		}
		commitAt := func(n *scripted.Node) {
			t.Helper()
			committing := commit()
			expectAt(n, "commit").Answer(scripted.Verdict(committed))
			must(t, committing)
		}
		burst := func() {
			calls, answers := make([]*tampv1.Call, 200), make([]*tampv1.Answer, 200)
			for i := range calls {
				calls[i], answers[i] = &tampv1.Call{Request: &tampv1.Call_Commit{Commit: &tampv1.CommitRequest{}}}, scripted.Verdict(committed)
			}
			c.Send(func(*tampv1.Call, *tampv1.Answer) {}, calls...)
			frame, _ := cluster.Within(time.Second)
			time.Sleep(200 * time.Millisecond)
			frame.Answer(answers...)
		}

		commitAt(door)
		burst()
		commitAt(leader)
		time.Sleep(4 * time.Second)
		commitAt(door)

		burst()
		committing := commit()
		expectAt(leader, "commit").Node.Kill()
		expectAt(cluster.Nodes[2], "commit").Answer(scripted.Verdict(committed))
		must(t, committing)
		time.Sleep(100 * time.Millisecond)
		commitAt(door)
	})
}
