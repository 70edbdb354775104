package api

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"google.golang.org/grpc/peer"

	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/core/idset"
	"github.com/quarrystone/tamp/internal/core/prefetch"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/node/codec"
	"github.com/quarrystone/tamp/internal/server/access"
	"github.com/quarrystone/tamp/internal/socket"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The bounds on one session. A call counts from when it is read until its answer is being sent.
const (
	// A poll past this is refused. Polls have their own bound because they can wait for a minute, and
	// must not hold up results meanwhile.
	maxPolls = 32 << 10
	// So is a request for a lease past this, which keeps a flood of them out of the door's loop.
	maxLeaseRequests = 4 << 10
	// At either of these the stream is not read, so results wait in the client and none is refused.
	// Each shard's reserve comes on top.
	maxCalls     = 16 << 10
	maxCallBytes = 16 << 20
	// Calls up to this size count only towards maxCalls, which keeps them under maxCallBytes.
	smallCallBytes = 512
	// A request with more calls than this ends the stream.
	maxRequestCalls = 64 << 10
)

var tooManyLeaseRequests = fmt.Sprintf("this session has %d requests for leases waiting, which is the limit", maxLeaseRequests)

// session joins one stream to the door. The reader submits calls, the door's loop queues outcomes, and
// the writer sends whatever has queued as one response. The door never waits for either of the others.
type session struct {
	service *Service
	stream  tampv1.Tamp_SessionServer
	shards  uint32
	caller  access.Caller
	owner   uint64
	door    *node.Session
	// Each holds at most one signal: the writer has work; the reader may have room.
	work, room chan struct{}
	retries    retrySchedule // Only the writer uses it.
	// Only the reader uses these.
	encoded codec.Request
	checked []checkedCall
	packer  rules.Packer

	mu   sync.Mutex
	open idset.Set // The calls at the door.
	// weights has those that are polls, ask for leases, are logged or are large. Any other counts as one call of no size.
	weights map[uint64]weight
	load    load
	queued  queue
	epochs  []uint64 // The latest that were queued.
	// Why the reader stopped: io.EOF if the client has sent its last call.
	readErr error
	closed  bool
}

type weight struct {
	bytes       int32
	poll, lease bool
	change      *access.Change // Set if it is a commit that changes its table.
}

func weightOf(c *tampv1.Call, cmd *wire.Command, bytes int) weight {
	if bytes <= smallCallBytes {
		bytes = 0
	}
	return weight{bytes: int32(bytes), poll: c.GetPoll() != nil, lease: cmd.AsksForLease()}
}

type load struct{ polls, leases, calls, bytes int }

func (l *load) add(w weight, sign int) {
	if w.poll {
		l.polls += sign
		return
	}
	if w.lease {
		l.leases += sign
	}
	l.calls += sign
	l.bytes += sign * int(w.bytes)
}

// queue is what waits for the writer.
type queue struct {
	replies []wire.Reply
	// Calls that never reached the door.
	refused []*tampv1.Answer
	// The door has spoken, so a response is due even if it has no answers.
	due       bool
	elsewhere bool
	// Set if the client has not been told them.
	epochs []uint64
}

// Session implements tampv1.TampServer. The handler's goroutine is the writer.
func (s *Service) Session(stream tampv1.Tamp_SessionServer) error {
	genesis, err := s.genesis()
	if err != nil {
		return err
	}
	se := &session{
		service: s, stream: stream, shards: genesis.Shards, caller: access.CallerOf(stream.Context()), owner: ownerOf(stream.Context()),
		work: make(chan struct{}, 1), room: make(chan struct{}, 1),
		weights: map[uint64]weight{},
	}
	first, err := se.receive()
	if err != nil {
		return ignoreEOF(err)
	}
	if first.session == 0 {
		return badRequest(errors.New("the first request of a session needs a random non-zero session number"))
	}
	se.mu.Lock() // The door may deliver before OpenSession has returned.
	se.door, err = s.node.OpenSession(first.session, se.owner, se.deliver)
	se.mu.Unlock()
	if err != nil {
		return statusOfFault(err)
	}
	defer se.close()
	if p, ok := peer.FromContext(stream.Context()); ok {
		socket.Enlist(p.LocalAddr)
	}
	go func() {
		err := se.read(first)
		se.mu.Lock()
		se.readErr = err
		se.mu.Unlock()
		signal(se.work)
	}()
	return se.write()
}

// A request is what the reader has made of one from the client. It is good until the next is received.
type request struct {
	session uint64
	calls   []checkedCall
	refused []*tampv1.Answer
	target  *copyTarget
}

type checkedCall struct {
	door.Call
	weight
	// toCopy is set for a commit whose files must be copied first.
	toCopy *tampv1.CommitRequest
}

// receive waits for a request, and checks and routes its calls.
func (se *session) receive() (req request, err error) {
	if err := se.stream.RecvMsg(&se.encoded); err != nil {
		return req, err
	}
	clear(se.checked)
	req.calls, req.target = se.checked[:0], se.service.storeForCopies()
	req.session, err = se.encoded.Each(func(c *tampv1.Call, bytes int) error {
		if len(req.calls)+len(req.refused) == maxRequestCalls {
			return fmt.Errorf("a request has more than %d calls, which is the limit; send them in several", maxRequestCalls)
		}
		if call, refusal := se.service.checkCall(&se.caller, c, se.shards, &se.packer); refusal != nil {
			req.refused = append(req.refused, &tampv1.Answer{Id: c.Id, Refusal: refusal})
		} else {
			w := weightOf(c, call.Command, bytes)
			w.change = se.service.recordCommit(se.stream.Context(), c)
			checked := checkedCall{Call: call, weight: w}
			if req.target.needsCopies(se.stream.Context(), c.GetCommit()) {
				// Even a clone would share its strings with the stream's buffer.
				encoded, _ := c.GetCommit().MarshalVT() // Generated encoders do not fail.
				checked.toCopy = &tampv1.CommitRequest{}
				if err := checked.toCopy.UnmarshalVT(encoded); err != nil {
					return err
				}
			}
			req.calls = append(req.calls, checked)
		}
		return nil
	})
	if err != nil {
		return req, badRequest(err)
	}
	se.checked = req.calls
	return req, nil
}

func (se *session) read(req request) (err error) {
	for err == nil {
		if err = se.submit(req); err == nil {
			req, err = se.receive()
		}
	}
	return err
}

// submit hands one request to the door whole, so that a slot's commit and its next poll ride one log
// entry. It returns when the session has room for another.
func (se *session) submit(req request) error {
	admitted, refused := make([]door.Call, 0, len(req.calls)), req.refused
	se.mu.Lock()
	for _, call := range req.calls {
		if refusal := se.admit(call.ID, call.weight); refusal != nil {
			refused = append(refused, &tampv1.Answer{Id: call.ID, Refusal: refusal})
		} else if call.toCopy != nil {
			go se.submitCopies(req.target, call)
		} else {
			admitted = append(admitted, call.Call)
		}
	}
	// A client that leaves a response untaken gets no credit for pinging, so the door stops giving it jobs.
	deaf := len(req.calls)+len(req.refused) == 0 && se.queued.due
	se.queued.refused = append(se.queued.refused, refused...)
	full := se.full()
	se.mu.Unlock()

	if len(refused) > 0 {
		signal(se.work)
	}
	if !deaf {
		se.door.Submit(admitted)
	}
	for full {
		select {
		case <-se.room:
		case <-se.stream.Context().Done():
			return statusOfFault(se.stream.Context().Err())
		}
		se.mu.Lock()
		full = se.full()
		se.mu.Unlock()
	}
	return nil
}

// submitCopies holds up none of the session's other calls while a commit's files are copied.
func (se *session) submitCopies(target *copyTarget, commit checkedCall) {
	call, answer := se.service.withCopies(se.stream.Context(), target, commit.Call, commit.toCopy)
	if answer == nil {
		se.door.Submit([]door.Call{call})
		return
	}
	answer.Id = call.ID
	se.mu.Lock()
	change := se.finish(call.ID)
	se.queued.refused = append(se.queued.refused, answer)
	se.mu.Unlock()
	change.Answered(answer.Verdict, answer.Refusal)
	signal(se.work)
}

// admit needs the lock.
func (se *session) admit(id uint64, w weight) *tampv1.Refusal {
	if !se.open.Add(id) {
		return &tampv1.Refusal{
			Code:   tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST,
			Reason: fmt.Sprintf("call %d is still unanswered; give each call a new id", id),
		}
	}
	if w.poll && se.load.polls >= maxPolls {
		se.open.Remove(id)
		return &tampv1.Refusal{
			Code:         tampv1.RefusalCode_REFUSAL_CODE_THROTTLED,
			Reason:       fmt.Sprintf("this session has %d polls waiting, which is the limit; open another", maxPolls),
			RetryAfterMs: 1000,
		}
	}
	if w.lease && se.load.leases >= maxLeaseRequests {
		se.open.Remove(id)
		return &tampv1.Refusal{Code: tampv1.RefusalCode_REFUSAL_CODE_THROTTLED, Reason: tooManyLeaseRequests, RetryAfterMs: 100}
	}
	if w != (weight{}) {
		se.weights[id] = w
	}
	se.load.add(w, +1)
	return nil
}

// finish undoes admit, and needs the lock. It returns the call's record in the node's log, if it has one.
func (se *session) finish(id uint64) *access.Change {
	if !se.open.Remove(id) {
		return nil
	}
	w, heavy := se.weights[id]
	if heavy {
		delete(se.weights, id)
	}
	se.load.add(w, -1)
	return w.change
}

// full needs the lock.
func (se *session) full() bool {
	shards := int(se.shards)
	return se.load.calls+len(se.queued.refused) >= maxCalls+shards*2*rules.ShardReserveCalls ||
		se.load.bytes >= maxCallBytes+shards*rules.ShardReserveBytes
}

// deliver runs on the door's loop.
func (se *session) deliver(replies []wire.Reply, elsewhere bool) {
	se.mu.Lock()
	closed := se.closed
	if !closed {
		se.queued.replies = append(se.queued.replies, replies...)
		se.queued.due, se.queued.elsewhere = true, elsewhere
		if epochs := se.door.Epochs(); !slices.Equal(epochs, se.epochs) {
			se.epochs, se.queued.epochs = epochs, epochs
		}
	}
	se.mu.Unlock()
	if closed {
		se.service.handBack(se.owner, replies)
	}
	signal(se.work)
}

func (se *session) write() error {
	var batch queue
	for {
		select {
		case <-se.work:
		case <-se.stream.Context().Done():
			return statusOfFault(se.stream.Context().Err())
		}
		clear(batch.replies)
		var changes map[*access.Change]wire.Reply
		se.mu.Lock()
		batch, se.queued = se.queued, queue{replies: batch.replies[:0], elsewhere: se.queued.elsewhere}
		for _, r := range batch.replies {
			prefetch.Object(r.Outcome)
			if change := se.finish(r.ID); change != nil && changes == nil {
				changes = map[*access.Change]wire.Reply{change: r}
			} else if change != nil {
				changes[change] = r
			}
		}
		readErr, unanswered := se.readErr, se.load.calls
		se.mu.Unlock()
		signal(se.room)
		for change, r := range changes {
			if outcome := r.Whole(); !outcome.GetDoubtful() {
				change.Answered(outcome.GetVerdict(), outcome.GetRefusal())
			}
		}
		for _, r := range batch.replies {
			se.retries.spread(r.Outcome.GetRefusal())
		}

		if batch.due || len(batch.refused) > 0 {
			if err := se.send(&batch); err != nil {
				return err
			}
		}
		// A client that has sent its last call still hears every answer, but its polls are given up.
		if readErr != nil && (unanswered == 0 || !errors.Is(readErr, io.EOF)) {
			return ignoreEOF(readErr)
		}
	}
}

// send encodes one response at a time, since grants are far larger than their outcomes.
func (se *session) send(batch *queue) error {
	refused, replies := batch.refused, batch.replies
	hint := se.service.leads.read(se.service.node, se.shards)
	head := &tampv1.SessionResponse{Elsewhere: batch.elsewhere, Epochs: batch.epochs, Leads: hint.mask, Trouble: hint.trouble}
	for {
		r := responses.Get().(*response)
		nRefused, nReplies, err := r.fill(head, refused, replies)
		if err == nil {
			err = se.stream.SendMsg(codec.Encoded(r.encoded))
		}
		responses.Put(r)
		if err != nil {
			se.service.handBack(se.owner, replies)
			return err
		}
		refused, replies = refused[nRefused:], replies[nReplies:]
		if len(refused)+len(replies) == 0 {
			return nil
		}
	}
}

func (se *session) close() {
	se.door.Close()
	se.mu.Lock()
	se.closed = true
	unsent := se.queued.replies
	se.queued = queue{}
	se.mu.Unlock()
	se.service.handBack(se.owner, unsent)
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
