package client

import (
	"github.com/quarrystone/tamp/internal/core/prefetch"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A frame takes no more calls once it has this much.
	frameBytes = 512 << 10
	// A node stops reading a session that has twice this much unanswered. The rest is room for renewals, which
	// would otherwise wait behind the results of the very leases that they are to keep.
	maxOwedCalls = 8 << 10
	maxOwedBytes = 8 << 20
	// Renewals wait too while this many are unanswered, which leaves room for the calls that overtake.
	maxRenewing = 6 << 10
	// Calls were made on other cores, so this many are fetched at once for a frame.
	prefetchedCalls = 256
)

// take numbers the calls for the next frame of st, and appends them to frame.
func (s *session) take(st *stream, frame []sending) []sending {
	var later errands
	defer later.run()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stream != st {
		return frame
	}
	news, emptied, misses := s.client.blocks.news.Load(), s.queue[:0], st.reach().misses
	for _, c := range s.queue[:min(len(s.queue), prefetchedCalls)] {
		prefetch.Object(c)
	}
	for bytes := 0; len(frame) < maxOwedCalls && bytes < frameBytes && s.hasNext(); {
		c := s.pop()
		if c.over {
			continue
		}
		if c.resends == 0 {
			c.news = news
		}
		if misses != 0 && !c.isCopy && s.divert(st, c, &later) {
			continue
		}
		bytes += len(c.encoded)
		prefetch.Slice(c.encoded[:min(len(c.encoded), flushPartBytes)])
		s.lastID++
		c.id = s.lastID
		sent := sending{call: c, id: c.id, lostAt: s.talked + c.allowance()}
		if c.kind == renewKind {
			s.renewing++
		} else if c.kind != pollKind {
			sent.owedBytes = len(c.encoded) + 1
			s.owed.calls++
			s.owed.bytes += sent.owedBytes
		}
		if s.client.config.Observe != nil {
			s.noteAsked(c) // A decline may have skipped push.
			sent.observed = &tampv1.Call{Id: c.id}
			_ = sent.observed.UnmarshalVT(c.encoded) // This client encoded it.
		}
		s.sent.add(sent)
		frame = append(frame, sent)
	}
	if len(s.queue) == 0 {
		s.queue = emptied
	}
	if s.hasNext() {
		s.signal()
	}
	return frame
}

func (s *session) hasNext() bool {
	return s.mayRenew() || len(s.ahead) > 0 || len(s.queue) > 0 && !s.owedTooMuch()
}

func (s *session) pop() *call {
	from := &s.queue
	if s.mayRenew() {
		from = &s.renewals
	} else if len(s.ahead) > 0 {
		from = &s.ahead
	}
	c := (*from)[0]
	(*from)[0] = nil
	*from = (*from)[1:]
	return c
}

func (s *session) mayRenew() bool { return len(s.renewals) > 0 && s.renewing < maxRenewing }

func (s *session) owedTooMuch() bool {
	return s.owed.calls >= maxOwedCalls || s.owed.bytes >= maxOwedBytes
}

// forget removes a copy that was sent.
func (s *session) forget(sent sending) {
	s.sent.remove(sent.id)
	if sent.isRenewal() {
		if s.renewing--; s.mayRenew() {
			s.signal()
		}
	}
	if sent.owedBytes == 0 {
		return
	}
	if s.owedTooMuch() {
		s.signal()
	}
	s.owed.calls--
	s.owed.bytes -= sent.owedBytes
}
