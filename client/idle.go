package client

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// An idle session pings this often. It has nothing to fail over, and its node tells it of any news unasked.
	idlePingInterval = 5 * time.Second
	// A session that has been idle for this long is dormant: if it loses its node, it is in no hurry to find another.
	dormantAfter = 5 * time.Second
)

// An urgency says how much depends on a session's node.
type urgency int

const (
	// idle is a session with no call, whose client holds no lease.
	idle urgency = iota
	// polling is one whose only calls are polls, and the declines of earlier ones.
	polling
	// working is any other.
	working
)

func (s *session) isIdle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.hasOtherWork() && len(s.queue)+len(s.sent.pages) == 0
}

// hasOtherWork needs the lock. It leaves out the queue, and the calls that have been sent.
func (s *session) hasOtherWork() bool {
	return s.shortcut != nil || s.client.renewer.holdsLeases.Load() || len(s.renewals)+len(s.ahead)+len(s.detours)+s.resting.count > 0
}

// urgency is for a session that is between streams.
func (s *session) urgency() urgency {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.hasOtherWork() || slices.ContainsFunc(s.queue, func(c *call) bool { return c.kind != pollKind && c.kind != declineKind }):
		return working
	case len(s.queue) > 0:
		return polling
	}
	return idle
}

// isDormant is given whether the session is idle now, and notes when it last was not.
func (r *route) isDormant(now time.Duration, isIdle bool) bool {
	if !isIdle {
		r.workedAt = now
	}
	return now-r.workedAt >= dormantAfter
}

// restIfDormant keeps a session that has lost its node from reconnecting at the same moment as thousands of others.
// The rest ends at once if a call comes.
func (s *session) restIfDormant(r *route) {
	if !r.isDormant(s.client.now(), s.urgency() == idle) {
		return
	}
	timer := time.NewTimer(rand.N(idlePingInterval))
	defer timer.Stop()
	for s.urgency() == idle {
		select {
		case <-s.wake: // The next stream looks at the queue by itself.
		case <-timer.C:
			return
		case <-s.client.ctx.Done():
			return
		}
	}
}
