package client

import "time"

const (
	// A frame waits until it adds this part to the calls that are owed, which takes that part of a round trip.
	gatherShare = 8
	// Calls that wait for a lost shard are owed for long, and say nothing of the others' round trip.
	maxGather = 10 * time.Millisecond
)

// gather holds a small frame back while the node owes many answers. Each frame costs both ends a packet, and
// callers that other nodes' answers wake would otherwise send one for nearly every call.
func (s *session) gather() {
	if !s.sparse() {
		return
	}
	limit := time.NewTimer(maxGather)
	defer limit.Stop()
	for s.sparse() {
		select {
		case <-s.wake:
		case <-limit.C:
			return
		}
	}
}

func (s *session) sparse() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.renewals) == 0 && len(s.queue) > 0 && len(s.queue) < min(s.owed.calls/gatherShare, fullFrameCalls)
}
