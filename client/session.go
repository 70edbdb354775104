package client

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/core/prefetch"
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
	// A poll counts as lost this long after its wait should have ended.
	pollGrace       = 2 * time.Second
	defaultPollWait = 30 * time.Second
	maxPollWait     = time.Minute
)

// A sending is one copy of a call on one stream.
type sending struct {
	call *call
	id   uint64
	// observed is the copy as a message, if there is an observer.
	observed *tampv1.Call
	// owedBytes is 0 for a poll or a renewal, which do not count as owed.
	owedBytes int
	// lostAt is a reading of session.talked. Until then, a tick need not follow any pointer of this copy.
	lostAt time.Duration
}

func (s sending) isRenewal() bool { return s.call != nil && s.call.kind == renewKind }

// A session keeps calls until they are answered, over as many streams as that takes.
//
// Invariant: a poll has at most one copy in sent, and a copy leaves sent either with its answer or with a
// decline queued. So every job granted to this client is either handed to one caller or handed back.
type session struct {
	client   *Client
	wake     chan struct{} // Tells the sender that there is work.
	shortcut *shortcut     // Nil in the client's main session.
	// destination, if set, is the node to try next.
	destination atomic.Pointer[node]

	mu      sync.Mutex
	started bool
	closed  bool
	stream  *stream // Nil between streams.
	lastID  uint64
	talked  time.Duration // The time during which a node was talking.
	queue   []*call
	// renewals go ahead of the queue, which waits while the node owes too many answers.
	renewals []*call
	ahead    []*call // So do these, after the renewals. See overtake.
	owed     owing
	renewing int // The renewals in sent.
	sent     sentCalls
	resting  restingCalls
	detours  map[*call]*detour
	pollTurn int
	// splitFrom has the shards that only other sessions reached at the last tick, and lastDeclines the latest declines of lost polls.
	splitFrom    uint64
	lastDeclines []*tampv1.Call
	trouble      error // Why the last stream ended, until a node serves again.
}

func newSession(c *Client) *session {
	return &session{client: c, wake: make(chan struct{}, 1), detours: map[*call]*detour{}}
}

// ask queues calls, which then leave in one frame unless they are large.
func (s *session) ask(calls ...*call) {
	for _, c := range calls {
		if c.tooLarge {
			c.over = true
			c.deliver(c.sizeRefusal())
		}
	}
	s.mu.Lock()
	if s.closed {
		s.mu.Unlock()
		finish(slices.DeleteFunc(slices.Clone(calls), isOver), nil)
		return
	}
	if !s.started {
		s.started = true
		s.client.background.Go(s.run)
		if s.shortcut == nil {
			s.client.background.Go(s.client.keepTime)
		}
	}
	s.push(calls...)
	s.mu.Unlock()
}

func (s *session) push(calls ...*call) {
	idle := len(s.queue) == 0
	for _, c := range calls {
		s.noteAsked(c)
		if c.kind == renewKind {
			s.renewals, idle = append(s.renewals, c), true
		} else {
			s.queue = append(s.queue, c)
		}
	}
	// Whoever leaves calls in the queue sees to it that the sender comes back for them.
	if idle {
		s.signal()
	}
}

func (s *session) noteAsked(c *call) {
	if s.client.config.Observe != nil && c.asked.IsZero() {
		c.asked = time.Now()
	}
}

func isOver(c *call) bool { return c.over }

func (s *session) signal() { signal(s.wake) }

// cancel gives a call up. It returns false if it is too late: the answer is being delivered.
// If a poll has to be declined, declined runs when that is answered; otherwise it runs at once.
func (s *session) cancel(c *call, declined func(*tampv1.Answer)) bool {
	s.mu.Lock()
	cancelled := !c.over
	c.over = true
	if cancelled && c.id != 0 && c.kind == pollKind {
		s.push(newPatientCall(declineCall(s.stream.nonce, []uint64{c.id}), declined))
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

// match pairs answers with their calls. It returns them in arrivals, which must be empty.
func (s *session) match(st *stream, answers []*tampv1.Answer, arrivals []arrival) []arrival {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stream != st {
		return arrivals // Its polls have been declined, and its other calls will be asked again.
	}
	// The calls were last touched by other cores. In a loop of their own, they are fetched side by side.
	for _, answer := range answers {
		sent := s.sent.get(answer.GetId())
		prefetch.Object(sent.call)
		s.forget(sent)
		arrivals = append(arrivals, arrival{sending: sent, answer: answer})
	}
	for i := range arrivals {
		a := &arrivals[i]
		a.final = a.call != nil && !a.call.over && !s.retry(a.call, a.answer)
		if a.final {
			a.call.over = true
			s.resting.settled(a.call)
		} else if token := a.answer.GetLease().GetToken(); token != nil {
			s.push(newCall(releaseCall(&tampv1.ReleaseRequest{Token: token}), ignore))
		}
	}
	return slices.DeleteFunc(arrivals, func(a arrival) bool { return a.call == nil })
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
		s.resting.add(c, answer.GetRefusal(), time.Now())
	} else {
		s.push(c)
	}
	return true
}

// age runs once a tick while the node is talking. It sends again what seems lost, and what has rested.
func (s *session) age(st *stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if rested := s.resting.wake(time.Now()); len(rested) > 0 {
		s.push(rested...)
	}
	var lost []uint64
	copies := 0
	s.talked += tick
	for id, sent := range s.sent.all {
		switch c := sent.call; {
		case s.talked <= sent.lostAt:
		case c.over:
			// Kept for a while, so that an observer sees what became of it.
			if s.talked > sent.lostAt+2*maxResendAfter {
				s.forget(sent)
			}
		case c.id != id:
		case c.kind == pollKind:
			lost = append(lost, id)
		case copies < maxCopiesPerTick:
			copies++
			lost = append(lost, id)
		}
	}
	s.requeue(st, lost)
	s.overtake()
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
		c := s.sent.get(id).call
		if c.kind == pollKind {
			polls = append(polls, id)
			s.sent.remove(id)
		}
		c.id = 0
		c.resends++
		if c.kind == renewKind {
			s.renewals = append(s.renewals, c)
		} else {
			again = append(again, c)
		}
	}
	if len(polls) > 0 {
		s.lastDeclines = nil
	}
	for chunk := range slices.Chunk(polls, maxDeclined) {
		decline := declineCall(st.nonce, chunk)
		declines, s.lastDeclines = append(declines, newPatientCall(decline, ignore)), append(s.lastDeclines, decline)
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
	s.takeBackAhead()
	var ids []uint64
	for id, sent := range s.sent.all {
		if sent.call.id == id && !sent.call.over {
			ids = append(ids, id)
		}
	}
	s.requeue(st, ids)
	s.sent = sentCalls{}
	s.owed, s.renewing = owing{}, 0
	// Calls that were given up must not pile up while no node takes the queue.
	s.queue, s.renewals = slices.DeleteFunc(s.queue, isOver), slices.DeleteFunc(s.renewals, isOver)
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

// stillOwed measures the calls other than polls and renewals that the node has yet to answer.
func (s *session) stillOwed() owing {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.owed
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
	all := slices.AppendSeq(slices.Concat(s.renewals, s.ahead, s.queue, s.resting.takeAll()), maps.Keys(s.detours))
	for _, sent := range s.sent.all {
		all = append(all, sent.call)
	}
	var open []*call
	for _, c := range all {
		if !c.over {
			c.over = true
			open = append(open, c)
		}
	}
	s.queue, s.ahead, s.renewals = nil, nil, nil
	s.sent = sentCalls{}
	s.owed, s.renewing = owing{}, 0
	s.mu.Unlock()
	finish(open, answer)
}

func finish(calls []*call, answer *tampv1.Answer) {
	for _, c := range calls {
		c.deliver(answer)
	}
}
