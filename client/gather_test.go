package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
)

func TestASmallFrameWaitsOnlyWhileManyAnswersAreOwed(t *testing.T) {
	for _, c := range []struct {
		owed, more int
		wait       time.Duration
	}{
		{owed: 15, more: 1},
		{owed: 80, more: 9, wait: 10 * time.Millisecond},
		{owed: 80, more: 10},
	} {
		script(t, 1, func(t *testing.T, cluster *scripted.Cluster, cl *client.Client) {
			commit := func(n int) {
				for range n {
					startCommit(t.Context(), cl)
					synctest.Wait()
				}
				for n > 0 {
					frame, ok := cluster.Within(time.Second)
					if !ok {
						t.Fatalf("%d calls were never sent", n)
					}
					n -= len(frame.Calls)
				}
			}
			commit(c.owed)
			since := time.Now()
			commit(c.more)
			took(t, since, c.wait, c.wait)
		})
	}
}
