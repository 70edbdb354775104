package client_test

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The links between members are slow. While a door forwards the commit its pings wait, so it says "elsewhere".
func TestALargeCommitThatChokesEachDoorIsNotMovedForEver(t *testing.T) {
	for crossing, wantCopies := range map[time.Duration]int{1400 * time.Millisecond: 3, 5 * time.Second: 8} {
		script(t, 5, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
			commit, copies := startCommit(timeout(t, time.Minute), c, bigRun(1700<<10)), 0
			for frame, ok := cluster.Within(time.Second); ok; frame, ok = cluster.Within(20 * time.Second) {
				copies++
				go func() {
					choke := func(choked bool) {
						frame.Node.Elsewhere.Store(choked)
						frame.Node.State.Store(&tampv1.NodeStatus{Ready: !choked, Genesis: frame.Node.State.Load().GetGenesis()})
					}
					time.Sleep(timing.Unreachable)
					choke(true)
					time.Sleep(crossing - timing.Unreachable)
					choke(false)
					time.Sleep(crossing) // To the followers.
					frame.Answer(scripted.Verdict(committed))
				}()
			}
			if _, err := commit(); err != nil || copies > wantCopies {
				t.Errorf("with %v to cross a link, it was sent %d times: %v", crossing, copies, err)
			}
		})
	}
}

func TestALargeCommitLeavesDoorsThatFailByThemselvesAtOnce(t *testing.T) {
	script(t, 5, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		commit := startCommit(t.Context(), c, bigRun(1700<<10))
		frame := cluster.Expect("commit")
		for _, servedFor := range []time.Duration{time.Second, time.Second, 3 * time.Second, time.Second} {
			time.Sleep(servedFor)
			since := time.Now()
			frame.Node.Elsewhere.Store(true)
			for failed := frame.Node; frame.Node == failed; {
				frame = cluster.Expect("commit")
			}
			took(t, since, 0, timing.ClientPing+100*time.Millisecond)
		}
		frame.Answer(scripted.Verdict(committed))
		must(t, commit)
	})
}
