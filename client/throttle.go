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
//
// Crowds take turns, so one that is refused for long holds up no other.
type restingCalls struct {
	asleep restingHeap
	awake  map[crowd][]*call
	// Each key of awake is in one of these, which alternate: a stack of the crowds that were refused only once, and a queue.
	fresh, tried []crowd
	tookFresh    bool
	// A crowd for each retry that was earned.
	earned []crowd
	count  int
}

// A crowd is the calls that are likely to share a fate.
type crowd struct {
	kind  callKind
	shard uint32
	table string
}

func crowdOf(c *call) crowd { return crowd{c.kind, c.shard, c.table} }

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
	r.count++
	heap.Push(&r.asleep, restingCall{c, now.Add(wait)})
}

// settled notes a call that has its final answer.
func (r *restingCalls) settled(c *call) {
	if c.throttled != nil && len(r.earned) < r.count {
		r.earned = append(r.earned, crowdOf(c), crowdOf(c))
	}
}

// wake returns the calls to retry in this tick.
func (r *restingCalls) wake(now time.Time) (rested []*call) {
	for len(r.asleep) > 0 && now.After(r.asleep[0].until) {
		r.lineUp(heap.Pop(&r.asleep).(restingCall).call)
	}
	for len(r.awake) > 0 && (len(rested) < retriesPerTick || len(r.earned) > 0) {
		var c *call
		if len(rested) >= retriesPerTick {
			c, r.earned = r.firstOf(r.earned[0]), r.earned[1:]
		}
		for c == nil && len(r.awake) > 0 {
			c = r.nextInTurn()
		}
		if c != nil {
			rested = append(rested, c)
		}
	}
	if r.count == 0 {
		*r = restingCalls{}
	}
	return rested
}

func (r *restingCalls) lineUp(c *call) {
	if r.awake == nil {
		r.awake = map[crowd][]*call{}
	}
	calls, known := r.awake[crowdOf(c)]
	switch r.awake[crowdOf(c)] = append(calls, c); {
	case known:
	case c.throttles == 1:
		r.fresh = append(r.fresh, crowdOf(c))
	default:
		r.tried = append(r.tried, crowdOf(c))
	}
}

// nextInTurn returns nil if the next crowd has gone. There must be one.
func (r *restingCalls) nextInTurn() *call {
	var next crowd
	if r.tookFresh = !r.tookFresh && len(r.fresh) > 0 || len(r.tried) == 0; r.tookFresh {
		next, r.fresh = r.fresh[len(r.fresh)-1], r.fresh[:len(r.fresh)-1]
	} else {
		next, r.tried = r.tried[0], r.tried[1:]
	}
	c := r.firstOf(next)
	if len(r.awake[next]) == 0 {
		delete(r.awake, next)
	} else {
		r.tried = append(r.tried, next)
	}
	return c
}

// firstOf takes a crowd's first call that is awake and still wanted, if it has one.
func (r *restingCalls) firstOf(k crowd) *call {
	for calls := r.awake[k]; len(calls) > 0; {
		c := calls[0]
		calls[0], calls = nil, calls[1:]
		r.awake[k] = calls
		if r.count--; !c.over {
			return c
		}
	}
	return nil
}

// takeAll leaves it empty.
func (r *restingCalls) takeAll() (all []*call) {
	for _, c := range r.asleep {
		all = append(all, c.call)
	}
	for _, calls := range r.awake {
		all = append(all, calls...)
	}
	*r = restingCalls{}
	return all
}

// throttleWait adds up to a half to the time asked for, so that those refused together do not return together.
// It leaves out the node's own spacing of retries, which would go on long after an overload has ended.
func throttleWait(refusal *tampv1.Refusal) time.Duration {
	ms := refusal.GetRetryAfterMs() - min(refusal.GetQueuedMs(), refusal.GetRetryAfterMs())
	wait := time.Duration(min(max(ms, 10), 60_000)) * time.Millisecond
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
