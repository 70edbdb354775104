package client_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestFailoverDeclinesPollsAndResendsTheRest(t *testing.T) {
	for name, fault := range map[string]struct {
		do          func(*scripted.Node)
		least, most time.Duration
	}{
		"broken":    {(*scripted.Node).Kill, 0, 0},
		"elsewhere": {func(n *scripted.Node) { n.Elsewhere.Store(true) }, 0, 250 * time.Millisecond},
		"silent":    {func(n *scripted.Node) { n.Silent.Store(true) }, 250 * time.Millisecond, 450 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, 3, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
				commit := startCommit(t.Context(), c)
				cluster.Expect("commit")
				next := startNext(t.Context(), c)
				old := cluster.Expect("poll")

				since := time.Now()
				fault.do(cluster.Nodes[0])
				frame := cluster.Expect("decline commit poll")
				took(t, since, fault.least, fault.most)
				decline := frame.Calls[0].GetDecline()
				if decline.GetSession() != old.Session || !slices.Equal(decline.GetPolls(), []uint64{old.Calls[0].GetId()}) {
					t.Fatalf("declined %v, want poll %v of session %d", decline, old.Calls[0], old.Session)
				}
				if frame.Node != cluster.Nodes[1] || frame.Session == old.Session || c.Door() != "node1" {
					t.Fatalf("went on with session %d on %s", frame.Session, frame.Node.Address)
				}
				frame.Answer(&tampv1.Answer{}, scripted.Verdict(alreadyCommitted), scripted.Grant(2))
				if must(t, commit).GetKind() != alreadyCommitted || must(t, next).GetToken().GetCounter() != 2 {
					t.Fatal("the answers went to the wrong calls")
				}
			})
		})
	}
}

func TestAClientIsPatientWithASilentNodeWhileTheNextIsSilentToo(t *testing.T) {
	script(t, 3, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		commit := startCommit(t.Context(), c)
		frame := cluster.Expect("commit")
		for _, n := range cluster.Nodes {
			n.Silent.Store(true)
		}
		time.Sleep(650 * time.Millisecond)
		if c.Door() != "node0" {
			t.Fatal("the client left a node that was no slower than the next")
		}
		frame.Node.Silent.Store(false)
		frame.Answer(scripted.Verdict(committed))
		must(t, commit)
	})
}

func TestAClientIsPatientWithANodeThatHasBeenSlow(t *testing.T) {
	script(t, 3, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		for _, stall := range []time.Duration{220 * time.Millisecond, 600 * time.Millisecond, 1200 * time.Millisecond} {
			commit := startCommit(t.Context(), c)
			frame := cluster.Expect("commit")
			frame.Node.Silent.Store(true)
			time.Sleep(stall)
			if c.Door() != "node0" {
				t.Fatalf("the client left after a stall of %v", stall)
			}
			frame.Node.Silent.Store(false)
			frame.Answer(scripted.Verdict(committed))
			must(t, commit)
			time.Sleep(60 * time.Millisecond)
		}
	})
}

func TestUnansweredDeclineSurvivesASecondFailover(t *testing.T) {
	script(t, 3, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		startNext(t.Context(), c)
		first := cluster.Expect("poll")
		cluster.Nodes[0].Kill()
		second := cluster.Expect("decline poll")
		cluster.Nodes[1].Kill()
		calls := cluster.Expect("decline decline poll").Calls
		if calls[0].GetDecline().GetSession() != second.Session || calls[1].GetDecline().GetSession() != first.Session {
			t.Fatalf("got %v, want a decline for each old session", calls)
		}
	})
}

func TestIdleClientStaysOnAHealthyNode(t *testing.T) {
	script(t, 3, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		startNext(t.Context(), c)
		for range 5 {
			frame := cluster.Expect("poll")
			cluster.Quiet(10 * time.Second)
			frame.Answer(scripted.Refusal(tampv1.RefusalCode_REFUSAL_CODE_NO_JOB))
		}
		if n := cluster.Nodes[0].Sessions.Load() + cluster.Nodes[1].Sessions.Load(); n != 1 {
			t.Fatalf("opened %d sessions, want 1", n)
		}
	})
}

func TestHopsSlowDownWhileNoNodeHasALeader(t *testing.T) {
	script(t, 3, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		for _, n := range cluster.Nodes {
			n.Elsewhere.Store(true)
		}
		_, err := c.Commit(timeout(t, 30*time.Second), &tampv1.CommitRequest{})
		if !errors.Is(err, client.ErrUnknown) || !strings.Contains(err.Error(), "cannot reach a leader") {
			t.Fatalf("got %v, want an unknown outcome with its cause", err)
		}
		if hops := 3 * cluster.Nodes[0].Sessions.Load(); hops < 20 || hops > 60 {
			t.Fatalf("hopped about %d times in 30 s, want about once a second", hops)
		}
		cluster.Nodes[2].Elsewhere.Store(false)
		time.Sleep(3 * time.Second)
		if c.Door() != "node2" {
			t.Fatalf("the door is %q, want the one that has a leader", c.Door())
		}
	})
}

func TestASlowClusterThatAnswersIsNotSentCopies(t *testing.T) {
	script(t, 3, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		door := ""
		for range 4 {
			commit := startCommit(timeout(t, time.Minute), c)
			frame := cluster.Expect("commit")
			for _, n := range cluster.Nodes {
				n.Elsewhere.Store(true)
				n.State.Store(&tampv1.NodeStatus{})
			}
			door = cmp.Or(door, c.Door())
			time.Sleep(800 * time.Millisecond)
			frame.Answer(&tampv1.Answer{Verdict: &tampv1.Verdict{Kind: committed}})
			if must(t, commit); c.Door() != door {
				t.Fatalf("moved from %s to %q, though no node was better", door, c.Door())
			}
		}
	})
}

func TestLostPollIsDeclinedAndMadeAgain(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		next := startNext(t.Context(), c)
		lost := cluster.Expect("poll")
		since := time.Now()
		again := cluster.Expect("decline poll")
		took(t, since, 10*time.Second, 13*time.Second)

		lost.Answer(scripted.Grant(1))
		if token := cluster.Expect("release").Calls[0].GetRelease().GetToken(); token.GetCounter() != 1 {
			t.Fatalf("handed back %v, want the declined poll's job", token)
		}
		again.Answer(&tampv1.Answer{}, scripted.Grant(2))
		if got := must(t, next).GetToken().GetCounter(); got != 2 {
			t.Fatalf("got lease %d, want 2", got)
		}
	})
}

func TestManyUnansweredCallsAreNotAllResentAtOnce(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		calls := make([]*tampv1.Call, 5000)
		for i := range calls {
			calls[i] = &tampv1.Call{Request: &tampv1.Call_Renew{Renew: &tampv1.RenewRequest{}}}
		}
		c.Send(func(*tampv1.Call, *tampv1.Answer) {}, calls...)
		sent := 0
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end); {
			frame, _ := cluster.Within(time.Second)
			sent += len(frame.Calls)
		}
		if sent <= len(calls) || sent > len(calls)*11/10 {
			t.Fatalf("%d calls were sent %d times in all, want a few copies", len(calls), sent)
		}
	})
}

func TestARenewalPassesResultsThatTheNodeHasNoRoomFor(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		const room = 8 << 10
		ignore := func(*tampv1.Call, *tampv1.Answer) {}
		c.Send(ignore, slices.Repeat([]*tampv1.Call{{Request: &tampv1.Call_Commit{Commit: &tampv1.CommitRequest{}}}}, room+1)...)
		first, _ := cluster.Within(time.Second)
		if len(first.Calls) != room {
			t.Fatalf("%d results were sent, want %d", len(first.Calls), room)
		}
		c.Send(ignore, &tampv1.Call{Request: &tampv1.Call_Renew{Renew: &tampv1.RenewRequest{}}})
		cluster.Expect("renew")
		first.Calls = first.Calls[:1]
		first.Answer(scripted.Verdict(committed))
		cluster.Expect("commit")
	})
}

func TestUnansweredResultIsResentEverMoreSlowlyAndAnyCopyCounts(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		commit := startCommit(t.Context(), c)
		first := cluster.Expect("commit")
		for wait := time.Second; wait <= 4*time.Second; wait *= 2 {
			since := time.Now()
			cluster.Expect("commit")
			took(t, since, wait, wait+100*time.Millisecond)
		}
		first.Answer(scripted.Verdict(committed))
		must(t, commit)
		cluster.Quiet(time.Minute)
	})
}

func TestLargeMessagesGetThroughASlowLink(t *testing.T) {
	const size, rate = 500_000, 100_000
	for _, nodes := range []int{1, 3} {
		script(t, nodes, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
			cluster.BytesPerSecond.Store(rate)
			ctx := timeout(t, 4*time.Minute)
			served := start(func() (any, error) {
				for ctx.Err() == nil {
					frame, _ := cluster.Within(time.Second)
					answers := make([]*tampv1.Answer, len(frame.Calls))
					for i, call := range frame.Calls {
						answers[i] = scripted.Verdict(committed)
						if call.GetPoll() != nil {
							answers[i] = scripted.Grant(1)
							answers[i].Lease.Job.Inputs = []*tampv1.Run{bigRun(size)}
						}
					}
					if len(answers) > 0 {
						frame.Answer(answers...)
					}
				}
				return nil, nil
			})
			must(t, startCommit(ctx, c, bigRun(size)))
			time.Sleep(time.Minute) // The client is quick to leave again.
			must(t, startNext(ctx, c))
			must(t, served)
		})
	}
}

func TestOversizedCallIsRefusedAlone(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		_, err := startCommit(t.Context(), c, bigRun(4<<20))()
		if !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST) {
			t.Fatalf("got %v, want a refusal", err)
		}
		// Together these are over a node's limit for one frame.
		commits := []func() (*tampv1.Verdict, error){startCommit(t.Context(), c, bigRun(2<<20)), startCommit(t.Context(), c, bigRun(2<<20))}
		cluster.Expect("commit").Answer(scripted.Verdict(committed))
		cluster.Expect("commit").Answer(scripted.Verdict(committed))
		must(t, commits[0])
		must(t, commits[1])
	})
}

func TestCancelledPollIsDeclined(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		next := startNext(timeout(t, time.Second), c)
		poll := cluster.Expect("poll")
		decline := cluster.Expect("decline").Calls[0].GetDecline()
		if decline.GetSession() != poll.Session || decline.GetPolls()[0] != poll.Calls[0].GetId() {
			t.Fatalf("declined %v, want %v", decline, poll.Calls)
		}
		if _, err := next(); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
	})
}

func TestCloseEndsCallsAndLeases(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		ingest := beginIngest(t, cluster, c)
		commit := startCommit(t.Context(), c)
		cluster.Expect("commit")
		_ = c.Close()
		_, waiting := commit()
		_, after := startCommit(t.Context(), c)()
		_, plain := c.GetTable(t.Context(), "t")
		for _, err := range []error{waiting, after, plain} {
			if !errors.Is(err, client.ErrUnknown) || !errors.Is(err, client.ErrClosed) {
				t.Errorf("got %v, want unknown because closed", err)
			}
		}
		if err := context.Cause(ingest.Context()); !errors.Is(err, client.ErrClosed) {
			t.Errorf("the lease ended with %v", err)
		}
	})
}

func TestRejectedCredentialsAreARefusal(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		cluster.Nodes[0].Reject = status.Error(codes.Unauthenticated, "who?")
		if _, err := c.BeginIngest(t.Context(), "t"); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_DENIED) {
			t.Fatalf("got %v, want denied", err)
		}
	})
}

func TestClientsSpreadEvenly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := scripted.New(t, 3)
		for range 12 {
			startNext(t.Context(), cluster.Client(func(config *client.Config) { config.InOrder = false }))
			cluster.Expect("poll")
		}
		for _, n := range cluster.Nodes {
			if n.Sessions.Load() != 4 {
				t.Errorf("%s has %d of 12 clients", n.Address, n.Sessions.Load())
			}
		}
	})
}

func TestObserverIsToldWhenTheSessionsOwnCallsWereAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := scripted.New(t, 2)
		c := cluster.Client(func(config *client.Config) {
			config.Observe = func(e client.Event) {
				if e.Asked.IsZero() {
					t.Errorf("%v has no time at which it was asked", e.Call)
				}
			}
		})
		c.Send(func(*tampv1.Call, *tampv1.Answer) {}, &tampv1.Call{Request: &tampv1.Call_Poll{Poll: &tampv1.PollRequest{}}})
		cluster.Expect("poll").Node.Silent.Store(true)
		cluster.Expect("decline poll")
	})
}

func TestObserverSeesEveryCopyAndTheWholeWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var events []client.Event
		cluster := scripted.New(t, 2)
		c := cluster.Client(func(config *client.Config) {
			config.Observe = func(e client.Event) {
				mu.Lock()
				defer mu.Unlock()
				events = append(events, e)
			}
		})
		asked := time.Now()
		commit := startCommit(t.Context(), c)
		cluster.Expect("commit").Node.Silent.Store(true)
		cluster.Expect("commit").Answer(scripted.Verdict(committed))
		must(t, commit)
		if len(events) != 3 || events[0].Address != "node0" || events[1].Answer != nil {
			t.Fatalf("got %v, want two sends and an answer", events)
		}
		if e := events[2]; e.Session != events[1].Session || e.Call != events[1].Call || !e.Asked.Equal(asked) || !e.Time.Equal(time.Now()) {
			t.Fatalf("the answer's event is %v", e)
		}
	})
}
