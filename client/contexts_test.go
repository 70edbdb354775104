package client_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A third of the calls are answered, a third are throttled, and a third hear nothing.
func TestCallersThatShareAContextGetTheirOwnAnswersOrEndWithIt(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		const lasts = 500 * time.Millisecond
		ctx, began := timeout(t, lasts), time.Now()
		var callers sync.WaitGroup
		for counter := range uint64(3000) {
			callers.Go(func() {
				verdict, err := c.Commit(ctx, &tampv1.CommitRequest{Token: &tampv1.Token{Counter: counter}})
				if took := time.Since(began); counter%3 != 0 && (!errors.Is(err, context.DeadlineExceeded) || took != lasts) {
					t.Errorf("call %d ended after %v with %v", counter, took, err)
				} else if counter%3 == 0 && (err != nil || verdict.GetVersion() != counter) {
					t.Errorf("call %d got %v and %v", counter, verdict, err)
				}
			})
		}
		for ctx.Err() == nil {
			frame, ok := cluster.Within(lasts)
			if !ok {
				continue
			}
			for _, call := range frame.Calls {
				frame.Calls = []*tampv1.Call{call}
				switch counter := call.GetCommit().GetToken().GetCounter(); counter % 3 {
				case 0:
					frame.Answer(&tampv1.Answer{Verdict: &tampv1.Verdict{Kind: tampv1.VerdictKind_VERDICT_KIND_COMMITTED, Version: counter}})
				case 1:
					frame.Answer(scripted.Refusal(throttled))
				}
			}
		}
		time.Sleep(lasts)
		_ = c.Close() // It ends those that the context did not.
		callers.Wait()
	})
}
