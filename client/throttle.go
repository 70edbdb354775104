package client

import (
	"container/heap"
	"math/rand/v2"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A short wait doubles each time that a call is throttled again, since refusing takes the leader's time too.
	maxThrottleDoublings = 3
	// While every retry is refused, this many go out in a tick, however many calls are waiting.
	retriesPerTick = 4
)

// restingCalls are the calls that wait out a refusal. Their retries are paced, so that a crowd of waiting callers
// costs the cluster no more than a few do. Each retry that succeeds lets two more go, so the crowd
// gets through quickly once there is room.
type restingCalls struct {
	calls  restingHeap
	earned int
}

type restingCall struct {
	*call
	until time.Time
}

func (r *restingCalls) add(c *call, refusal *tampv1.Refusal, now time.Time) {
	wait := throttleWait(refusal)
	if wait < time.Second {
		wait <<= min(c.throttles, maxThrottleDoublings)
	}
	c.throttled = refusal
	c.throttles++
	heap.Push(&r.calls, restingCall{c, now.Add(wait)})
}

// settled notes a call that has its final answer.
func (r *restingCalls) settled(c *call) {
	if c.throttled != nil {
		r.earned = min(r.earned+2, len(r.calls))
	}
}

// wake returns the calls to retry in this tick.
func (r *restingCalls) wake(now time.Time) (rested []*call) {
	for len(r.calls) > 0 && now.After(r.calls[0].until) && len(rested) < retriesPerTick+r.earned {
		if c := heap.Pop(&r.calls).(restingCall); !c.over {
			rested = append(rested, c.call)
		}
	}
	r.earned -= max(len(rested)-retriesPerTick, 0)
	return rested
}

// throttleWait adds up to a half to the time asked for, so that those refused together do not return together.
func throttleWait(refusal *tampv1.Refusal) time.Duration {
	wait := time.Duration(min(max(refusal.GetRetryAfterMs(), 10), 60_000)) * time.Millisecond
	return wait + rand.N(wait/2)
}

type restingHeap []restingCall

func (h restingHeap) Len() int           { return len(h) }
func (h restingHeap) Less(i, j int) bool { return h[i].until.Before(h[j].until) }
func (h restingHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *restingHeap) Push(c any)        { *h = append(*h, c.(restingCall)) }

func (h *restingHeap) Pop() any {
	last := len(*h) - 1
	c := (*h)[last]
	(*h)[last] = restingCall{}
	*h = (*h)[:last]
	return c
}
