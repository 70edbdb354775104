package node

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
)

func TestACommitPassesACrowdOfWalks(t *testing.T) {
	const walks = 4000
	c := emptyCluster(t, 1, 1, 1).found()
	n := c.nodes[0]
	c.write(n, 1)
	h, err := n.hosting(0)
	must(t, err)

	// The shard is held until all the walks have reached it.
	stalled, resume := make(chan struct{}), make(chan struct{})
	h.mailbox.post(func(time.Duration) { close(stalled); <-resume })
	<-stalled
	var walked atomic.Int64
	var committed atomic.Bool
	var walking sync.WaitGroup
	for range walks {
		walking.Go(func() {
			err := n.Walk(t.Context(), 0, func(state *catalog.Reader) {
				if walked.Add(1); state.Table("table0") == nil {
					t.Error("a walk lacks a table that was acknowledged before it")
				} else if !committed.Load() {
					time.Sleep(2 * time.Millisecond)
				}
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	c.eventually("the walks have arrived", func() bool {
		h.mailbox.scheduler.mu.Lock()
		defer h.mailbox.scheduler.mu.Unlock()
		return len(h.mailbox.events) >= walks
	})
	close(resume)
	c.eventually("a walk has begun", func() bool { return walked.Load() > 0 })
	c.write(n, 1)
	if committed.Store(true); walked.Load() > walks/2 {
		t.Errorf("the commit waited for %d walks", walked.Load())
	}
	if walking.Wait(); walked.Load() != walks {
		t.Errorf("%d walks ran", walked.Load())
	}
}

func TestWaitingWalksLeaveMostOfTheProcessors(t *testing.T) {
	for _, shards := range []int{1, 3, 24, 64} {
		for _, processors := range []int{1, 4, 32} {
			ofATurn := float64(walkSlice) / float64(walkSlice+restAfterWalks(walkSlice, shards, processors))
			if all := ofATurn * float64(shards) / float64(processors); ofATurn > 0.5 || all > 0.26 || ofATurn < 0.5 && all < 0.24 {
				t.Errorf("%d shards on %d processors walk for %.2f of their time", shards, processors, ofATurn)
			}
		}
	}
}
