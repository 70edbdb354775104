package client

import (
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/node/codec"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// maxCallBytes keeps a frame well under the size at which a node would end the stream, and every call on it.
	maxCallBytes = 3 << 20
	// A frame takes no more calls once it has this much.
	frameBytes = 512 << 10
	// This many calls are worth a frame, whoever else may be about to ask.
	fullFrameCalls = 128
	// A node stops reading a session that has twice this much unanswered. The rest is room for renewals, which
	// would otherwise wait behind the results of the very leases that they are to keep.
	maxOwedCalls = 8 << 10
	maxOwedBytes = 8 << 20
)

// take numbers the calls for the next frame of st.
func (s *session) take(st *stream) (frame []sending) {
	var oversized []*call
	s.mu.Lock()
	if s.stream != st {
		s.mu.Unlock()
		return nil
	}
	most := min(len(s.renewals)+len(s.queue), maxOwedCalls)
	frame = make([]sending, 0, most)
	wires, emptied := make([]tampv1.Call, most), s.queue[:0]
	for bytes := 0; len(frame) < most && bytes < frameBytes && s.hasNext(); {
		from := &s.queue
		if len(s.renewals) > 0 {
			from = &s.renewals
		}
		c := (*from)[0]
		if (*from)[0], *from = nil, (*from)[1:]; c.over {
			continue
		}
		size := c.request.SizeVT()
		if size > maxCallBytes || size > frameBytes && partsOf(c.request.GetCommit()) > codec.MaxParts/4 {
			c.over = true
			oversized = append(oversized, c)
			continue
		}
		bytes += size
		if c.asked.IsZero() && s.client.config.Observe != nil {
			c.asked = time.Now() // A decline or a release that the session made itself.
		}
		s.lastID++
		c.id = s.lastID
		sent := sending{call: c, wire: &wires[len(frame)], lostAt: s.talked + c.allowance()}
		sent.wire.Id, sent.wire.Request = c.id, c.request.GetRequest()
		if c.request.GetPoll() == nil && c.request.GetRenew() == nil {
			sent.owedBytes = size + 1
			s.owed.calls++
			s.owed.bytes += sent.owedBytes
		}
		s.sent[c.id] = sent
		frame = append(frame, sent)
	}
	if len(s.queue) == 0 {
		s.queue = emptied
	}
	if s.hasNext() {
		s.signal()
	}
	s.mu.Unlock()
	for _, c := range oversized {
		c.answered(&tampv1.Answer{Refusal: &tampv1.Refusal{
			Code:   tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST,
			Reason: fmt.Sprintf("the call has %d bytes, which no node accepts; commit fewer files at once", c.request.SizeVT()),
		}})
	}
	return frame
}

func (s *session) hasNext() bool { return len(s.renewals) > 0 || len(s.queue) > 0 && !s.owedTooMuch() }

func (s *session) owedTooMuch() bool {
	return s.owed.calls >= maxOwedCalls || s.owed.bytes >= maxOwedBytes
}

// forget removes a copy that was sent.
func (s *session) forget(id uint64, sent sending) {
	delete(s.sent, id)
	if sent.owedBytes == 0 {
		return
	}
	if s.owedTooMuch() {
		s.signal()
	}
	s.owed.calls--
	s.owed.bytes -= sent.owedBytes
}

func partsOf(commit *tampv1.CommitRequest) (parts int) {
	for _, run := range commit.GetRuns() {
		parts += 1 + len(run.GetFiles())
	}
	return parts
}
