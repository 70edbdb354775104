package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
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
		if wrong != nil {
			t.Error(wrong)
		}
	})
}

func TestALostShardsWaitingCallsStayInTheClientWhileOthersPass(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		const lost, healthy = 20_000, 1000
		commit := func(shard uint32, calls uint64) {
			for counter := range calls {
				go func() {
					_, _ = c.Commit(ctx, &tampv1.CommitRequest{Token: &tampv1.Token{Shard: shard, Counter: counter}})
				}()
			}
		}
		unanswered, answered := 0, map[uint64]bool{}
		commit(0, lost)
		for unanswered < 8192 {
			frame, _ := cluster.Within(time.Second)
			unanswered += len(frame.Calls)
		}
		commit(1, healthy)
		for end := time.Now().Add(time.Minute); len(answered) < healthy && time.Now().Before(end); {
			frame, _ := cluster.Within(100 * time.Millisecond)
			all := len(frame.Calls)
			frame.Calls = slices.DeleteFunc(frame.Calls, func(call *tampv1.Call) bool { return call.GetCommit().GetToken().GetShard() == 0 })
			unanswered += all - len(frame.Calls)
			var answers []*tampv1.Answer
			for _, call := range frame.Calls {
				answered[call.GetCommit().GetToken().GetCounter()] = true
				answers = append(answers, scripted.Verdict(tampv1.VerdictKind_VERDICT_KIND_COMMITTED))
			}
			if len(answers) > 0 {
				frame.Answer(answers...)
			}
		}
		if len(answered) != healthy || unanswered != 8192 {
			t.Errorf("%d results for the healthy shard were sent, and %d for the lost one", len(answered), unanswered)
		}
	})
}

// A node stops reading a session at 16,384 unanswered calls, and renewals are among them.
func TestALostShardsRenewalsLeaveRoomForOtherShards(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		const lost, healthy, nodeLimit = 12_000, 300, 16 << 10
		ask := func(shard uint32, leases uint64) {
			for counter := range leases {
				token := &tampv1.Token{Shard: shard, Counter: counter}
				c.Send(func(*tampv1.Call, *tampv1.Answer) {},
					&tampv1.Call{Request: &tampv1.Call_Renew{Renew: &tampv1.RenewRequest{Token: token}}},
					&tampv1.Call{Request: &tampv1.Call_Commit{Commit: &tampv1.CommitRequest{Token: token}}})
			}
		}
		unanswered, answered := 0, 0
		ask(0, lost)
		ask(1, healthy)
		for end := time.Now().Add(2 * time.Second); time.Now().Before(end) && unanswered < nodeLimit; {
			frame, _ := cluster.Within(100 * time.Millisecond)
			all := len(frame.Calls)
			frame.Calls = slices.DeleteFunc(frame.Calls, func(call *tampv1.Call) bool {
				return call.GetCommit().GetToken().GetShard()+call.GetRenew().GetToken().GetShard() == 0
			})
			unanswered, answered = unanswered+all-len(frame.Calls), answered+len(frame.Calls)
			var answers []*tampv1.Answer
			for range frame.Calls {
				answers = append(answers, scripted.Verdict(tampv1.VerdictKind_VERDICT_KIND_LATE))
			}
			if len(answers) > 0 {
				frame.Answer(answers...)
			}
		}
		if unanswered >= nodeLimit || answered != 2*healthy {
			t.Errorf("%d calls for the healthy shard were sent, and %d for the lost one", answered, unanswered)
		}
	})
}

// Every shard but one is lost, and has more calls waiting than it may send.
func TestSeveralLostShardsLeaveRoomForAHealthyOne(t *testing.T) {
	const healthy, promised = rules.MaxShards - 1, 128
	for _, lostBytes := range []int{0, 40 << 10, 1 << 20} {
		script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
			var passed, calls, bytes int
			ask := func(shard uint32, leases uint64, runs ...*tampv1.Run) {
				for counter := range leases {
					token := &tampv1.Token{Shard: shard, Counter: counter}
					c.Send(func(*tampv1.Call, *tampv1.Answer) {},
						&tampv1.Call{Request: &tampv1.Call_Renew{Renew: &tampv1.RenewRequest{Token: token}}},
						&tampv1.Call{Request: &tampv1.Call_Commit{Commit: &tampv1.CommitRequest{Token: token, Runs: runs}}})
				}
			}
			receive := func() {
				for end := time.Now().Add(2 * time.Second); time.Now().Before(end); {
					frame, _ := cluster.Within(100 * time.Millisecond)
					for _, call := range frame.Calls {
						calls, bytes = calls+1, bytes+call.SizeVT()
						if call.GetCommit().GetToken().GetShard()+call.GetRenew().GetToken().GetShard() == healthy {
							passed++
						}
					}
				}
			}
			ask(0, uint64(8*min(lostBytes, 1)), bigRun(1000<<10))
			ask(0, 9000)
			receive()
			for shard := uint32(1); shard < healthy; shard++ {
				if lostBytes > 0 {
					ask(shard, uint64(max(1, 200<<10/lostBytes)), bigRun(lostBytes))
				}
				ask(shard, 150)
			}
			receive()
			ask(healthy, promised, bigRun(900))
			receive()
			if passed != 2*promised {
				t.Errorf("beside calls of %d bytes, %d of the healthy shard's were sent", lostBytes, passed)
			}
			if calls >= 32<<10 || bytes >= 24<<20 {
				t.Errorf("a node stops reading before %d calls or %d bytes", calls, bytes)
			}
		})
	}
}
