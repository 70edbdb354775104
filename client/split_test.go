package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// split plays six members, of which the first three reach only shard 0 and the others only shard 1.
// It reports whether a wanted call comes to one of the others in time.
func split(cluster *scripted.Cluster, within time.Duration, wanted func(*tampv1.Call) bool) bool {
	for i, n := range cluster.Nodes {
		state := proto.CloneOf(n.State.Load())
		state.Ready, state.Serving = false, true
		n.State.Store(state)
		n.Leads.Store(1 << (i / 3))
	}
	for end := time.Now().Add(within); time.Now().Before(end); {
		frame, ok := cluster.Within(time.Until(end))
		if !ok {
			break
		}
		if slices.Index(cluster.Nodes, frame.Node) >= 3 && slices.ContainsFunc(frame.Calls, wanted) {
			return true
		}
		answers := make([]*tampv1.Answer, len(frame.Calls))
		for i, call := range frame.Calls {
			switch {
			case call.GetCommit() != nil:
				answers[i] = scripted.Verdict(committed)
			case call.GetDecline() != nil:
				answers[i] = &tampv1.Answer{}
			case call.GetRenew() != nil:
				time.AfterFunc(time.Second, func() { frame.Node.Elsewhere.Store(true) })
			}
		}
		frame.Answer(answers...)
	}
	return false
}

func TestKnownBugASplitAmongTheMembersCostsABusyClientsLease(t *testing.T) {
	var wrong error
	script(t, 6, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		begun, grant := start(func() (*client.Ingest, error) { return c.BeginIngest(t.Context(), "t") }), scripted.Grant(1)
		grant.Lease.Token.Shard = 1
		cluster.Expect("begin_ingest").Answer(grant)
		must(t, begun)
		lease := time.Duration(grant.Lease.DurationMs) * time.Millisecond
		go func() {
			for ctx := timeout(t, lease); ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				_, _ = c.Commit(ctx, &tampv1.CommitRequest{Token: &tampv1.Token{}})
			}
		}()
		if !split(cluster, lease, func(call *tampv1.Call) bool { return call.GetRenew() != nil }) {
			wrong = errors.New("for a whole lease, no renewal went to a member that reaches its shard")
		}
	})
	known.Bug(t, wrong)
}

func TestKnownBugASplitAmongTheMembersHidesJobsFromAnIdleWorker(t *testing.T) {
	var wrong error
	script(t, 6, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		startNext(t.Context(), c)
		poll := cluster.Expect("poll")
		time.AfterFunc(10*time.Second, func() { poll.Answer(&tampv1.Answer{}) })
		if !split(cluster, 15*time.Second, func(call *tampv1.Call) bool { return call.GetPoll() != nil }) {
			wrong = errors.New("for 15 s, no poll went to a member that reaches the other shard")
		}
	})
	known.Bug(t, wrong)
}
