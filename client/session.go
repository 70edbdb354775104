package client

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// maxDeclined is how many polls one decline names.
	maxDeclined = 10_000

	// A call that a talking node has not answered is sent again after this long, then after twice as long, and so on.
	resendAfter    = time.Second
	maxResendAfter = 16 * time.Second
	// When many calls are overdue the cluster is slow, and a copy of each would make it slower.
	maxCopiesPerTick = 2
	// A short wait doubles each time that a call is throttled again, since refusing takes the leader's time too.
	maxThrottleDoublings = 3
	// A poll counts as lost this long after its wait should have ended.
	pollGrace       = 2 * time.Second
	defaultPollWait = 30 * time.Second
	maxPollWait     = time.Minute
)

// A call is one request, from when it is asked until it is answered or given up, however often it is sent.
type call struct {
	request *tampv1.Call
	// answered runs once, with no lock held, unless cancel returns true. It gets nil if the client is closed.
	answered func(*tampv1.Answer)
	// A patient call waits out throttling, and a patient poll lasts until it gets a job.
	patient bool
	asked   time.Time // Set only for an observer.

	// The rest is guarded by session.mu.
	over bool
	// id is that of its latest copy on the present stream, or 0 if it is waiting to be sent.
	id      uint64
	resends int
	// throttled is the last refusal that it waited out.
	throttled *tampv1.Refusal
	throttles int
}

// A sending is one copy of a call on one stream.
type sending struct {
	call *call
	wire *tampv1.Call
	// owedBytes is 0 for a poll or a renewal, which do not count as owed.
	owedBytes int
	// lostAt is a reading of session.talked. Until then, a tick need not follow any pointer of this copy.
	lostAt time.Duration
}

// A session keeps calls until they are answered, over as many streams as that takes.
//
// Invariant: a poll has at most one copy in sent, and a copy leaves sent either with its answer or with a
// decline queued. So every job granted to this client is either handed to one caller or handed back.
type session struct {
	client *Client
	wake   chan struct{} // Tells the sender that there is work.
	// waking counts goroutines that have been given an answer and have not run yet. The sender is woken by
	// the last of them, so that what they ask next shares a frame. It waits for the scheduler, never for a merge.
	waking atomic.Int64

	mu      sync.Mutex
	started bool
	closed  bool
	stream  *stream // Nil between streams.
	lastID  uint64
	talked  time.Duration // The time during which a node was talking.
	queue   []*call
	// renewals go ahead of the queue, which waits while the node owes too many answers.
	renewals []*call
	owed     struct{ calls, bytes int }
	sent     map[uint64]sending
	resting  map[*call]time.Time // Throttled calls, and when each may go again.
	trouble  error               // Why the last stream ended, until a node serves again.
}

func newSession(c *Client) *session {
	return &session{client: c, wake: make(chan struct{}, 1), sent: map[uint64]sending{}, resting: map[*call]time.Time{}}
}

// ask queues calls, which then leave in one frame unless they are large.
func (s *session) ask(calls ...*call) {
	if s.client.config.Observe != nil {
		now := time.Now()
		for _, c := range calls {
			c.asked = now
		}
	}
	s.mu.Lock()
	if s.closed {
		s.mu.Unlock()
		finish(calls, nil)
		return
	}
	if !s.started {
		s.started = true
		s.client.background.Go(s.run)
		s.client.background.Go(func() { s.client.renewer.run(s.client.ctx) })
	}
	s.push(calls...)
	s.mu.Unlock()
}

func (s *session) push(calls ...*call) {
	for _, c := range calls {
		if c.request.GetRenew() != nil {
			s.renewals = append(s.renewals, c)
		} else {
			s.queue = append(s.queue, c)
		}
	}
	if s.waking.Load() == 0 || len(s.queue) >= fullFrameCalls {
		s.signal()
	}
}

// handTo returns a callback that passes an answer to a goroutine, which must call woke once it has it.
func (s *session) handTo(answers chan<- *tampv1.Answer) func(*tampv1.Answer) {
	return func(answer *tampv1.Answer) {
		s.waking.Add(1)
		answers <- answer
	}
}

func (s *session) woke() {
	if s.waking.Add(-1) == 0 {
		s.signal()
	}
}

func (s *session) signal() { signal(s.wake) }

// cancel gives a call up. It returns false if it is too late: the answer is being delivered.
// If a poll has to be declined, declined runs when that is answered; otherwise it runs at once.
func (s *session) cancel(c *call, declined func(*tampv1.Answer)) bool {
	s.mu.Lock()
	cancelled := !c.over
	c.over = true
	delete(s.resting, c)
	if cancelled && c.id != 0 && c.request.GetPoll() != nil {
		delete(s.sent, c.id)
		s.push(declineCall(s.stream.nonce, []uint64{c.id}, declined))
		s.mu.Unlock()
		return true
	}
	s.mu.Unlock()
	declined(nil)
	return cancelled
}

// cancelledError says what is known of a call that was cancelled.
func (s *session) cancelledError(c *call, cause error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case c.throttled == nil:
		return unknownError(cause, s.trouble)
	case c.id == 0 && c.resends == 0: // Every copy was refused.
		return fmt.Errorf("%w (%w)", refusedError(c.throttled), cause)
	}
	return unknownError(cause, refusedError(c.throttled))
}

// An arrival is an answer and what to do about it.
type arrival struct {
	sending
	answer *tampv1.Answer
	final  bool
}

// match pairs answers with their calls, and appends them to arrivals.
func (s *session) match(st *stream, answers []*tampv1.Answer, arrivals []arrival) []arrival {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stream != st {
		return arrivals // Its polls have been declined, and its other calls will be asked again.
	}
	for _, answer := range answers {
		sent, known := s.sent[answer.GetId()]
		s.forget(answer.GetId(), sent)
		final := known && !sent.call.over && !s.retry(sent.call, answer)
		if final {
			sent.call.over = true
		} else if token := answer.GetLease().GetToken(); token != nil {
			s.push(&call{request: releaseCall(&tampv1.ReleaseRequest{Token: token}), answered: ignore})
		}
		if known {
			arrivals = append(arrivals, arrival{sent, answer, final})
		}
	}
	return arrivals
}

// retry reports whether the answer only means that c has to go again, and arranges that.
func (s *session) retry(c *call, answer *tampv1.Answer) bool {
	code := answer.GetRefusal().GetCode()
	throttled := code == tampv1.RefusalCode_REFUSAL_CODE_THROTTLED
	if !c.patient || !throttled && code != tampv1.RefusalCode_REFUSAL_CODE_NO_JOB {
		return false
	}
	if c.id != answer.GetId() {
		return true // A later copy is on its way.
	}
	c.id = 0
	if throttled {
		c.throttled = answer.GetRefusal()
		wait := throttleWait(c.throttled)
		if wait < time.Second {
			wait <<= min(c.throttles, maxThrottleDoublings)
		}
		c.throttles++
		s.resting[c] = time.Now().Add(wait)
	} else {
		s.push(c)
	}
	return true
}

// age runs once a tick while the node is talking. It sends again what seems lost, and what has rested.
func (s *session) age(st *stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for c, until := range s.resting {
		if now.After(until) {
			delete(s.resting, c)
			s.push(c)
		}
	}
	var lost []uint64
	copies := 0
	s.talked += tick
	for id, sent := range s.sent {
		switch c := sent.call; {
		case s.talked <= sent.lostAt:
		case c.over:
			// Kept for a while, so that an observer sees what became of it.
			if s.talked > sent.lostAt+2*maxResendAfter {
				s.forget(id, sent)
			}
		case c.id != id:
		case c.request.GetPoll() != nil:
			lost = append(lost, id)
		case copies < maxCopiesPerTick:
			copies++
			lost = append(lost, id)
		}
	}
	s.requeue(st, lost)
}

func (c *call) allowance() time.Duration {
	poll := c.request.GetPoll()
	switch {
	case poll == nil:
		return min(resendAfter<<min(c.resends, 8), maxResendAfter)
	case poll.GetWaitMs() == 0:
		return defaultPollWait + pollGrace
	}
	return time.Duration(min(poll.GetWaitMs(), uint64(maxPollWait.Milliseconds())))*time.Millisecond + pollGrace
}

// requeue puts the calls with these ids at the head of the queue, in their first order, behind declines of
// the polls among them. An earlier copy of any other call may still bring its answer.
func (s *session) requeue(st *stream, ids []uint64) {
	if len(ids) == 0 {
		return
	}
	slices.Sort(ids)
	var polls []uint64
	var declines, again []*call
	for _, id := range ids {
		c := s.sent[id].call
		if c.request.GetPoll() != nil {
			polls = append(polls, id)
			delete(s.sent, id)
		}
		c.id = 0
		c.resends++
		if c.request.GetRenew() != nil {
			s.renewals = append(s.renewals, c)
		} else {
			again = append(again, c)
		}
	}
	for chunk := range slices.Chunk(polls, maxDeclined) {
		declines = append(declines, declineCall(st.nonce, chunk, ignore))
	}
	s.queue = slices.Concat(declines, again, s.queue)
	s.signal()
}

// attach lets calls flow on st, whose node has answered.
func (s *session) attach(st *stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stream = st
	s.signal()
}

// detach takes back what st left unanswered.
func (s *session) detach(st *stream, why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stream, s.trouble = nil, why
	var ids []uint64
	for id, sent := range s.sent {
		if sent.call.id == id && !sent.call.over {
			ids = append(ids, id)
		}
	}
	s.requeue(st, ids)
	clear(s.sent)
	s.owed.calls, s.owed.bytes = 0, 0
	// Calls that were given up must not pile up while no node takes the queue.
	over := func(c *call) bool { return c.over }
	s.queue, s.renewals = slices.DeleteFunc(s.queue, over), slices.DeleteFunc(s.renewals, over)
}

func (s *session) setTrouble(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.trouble = err
}

func (s *session) door() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stream == nil {
		return ""
	}
	return s.stream.node.address
}

func (s *session) close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.answerAll(nil)
}

// answerAll ends every call that is waiting.
func (s *session) answerAll(answer *tampv1.Answer) {
	s.mu.Lock()
	all := slices.Concat(s.renewals, s.queue)
	for _, sent := range s.sent {
		all = append(all, sent.call)
	}
	for c := range s.resting {
		all = append(all, c)
	}
	var open []*call
	for _, c := range all {
		if !c.over {
			c.over = true
			open = append(open, c)
		}
	}
	s.queue, s.renewals = nil, nil
	clear(s.sent)
	s.owed.calls, s.owed.bytes = 0, 0
	clear(s.resting)
	s.mu.Unlock()
	finish(open, answer)
}

func finish(calls []*call, answer *tampv1.Answer) {
	for _, c := range calls {
		c.answered(answer)
	}
}

func ignore(*tampv1.Answer) {}

func declineCall(session uint64, polls []uint64, answered func(*tampv1.Answer)) *call {
	decline := &tampv1.DeclineRequest{Session: session, Polls: polls}
	return &call{request: &tampv1.Call{Request: &tampv1.Call_Decline{Decline: decline}}, answered: answered, patient: true}
}
