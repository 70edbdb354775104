package client

import (
	"cmp"
	"context"
	"strings"
	"sync"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// maxReasonBytes keeps a release within the cluster's limit, so that a long error cannot get it refused.
const maxReasonBytes = 1000

// Slot takes jobs one after another. A result and the next poll leave in one frame, and so share a log write.
// Most programs want package worker instead. Only Close may be called while another method runs.
type Slot struct {
	client  *Client
	poll    *call // Each poll is a copy of this one.
	settled func(lease *Lease, version uint64, err error)
	answers chan *tampv1.Answer

	mu   sync.Mutex
	held *Lease // The attempt that has neither a result nor a release yet.
	// That attempt's InputsHash, taken before the caller can change the job.
	inputsHash uint64
	// unanswered counts the results, releases and declines that have no answer yet.
	unanswered  int
	allAnswered chan struct{} // Closed when unanswered falls to 0, if Close is waiting.
}

// NewSlot returns a slot that polls with this request.
//
// settled is told of each result: the table's version, or why it did not commit. An attempt whose result is
// invalid or refused has by then been released as failed. settled must not block.
func (c *Client) NewSlot(poll *tampv1.PollRequest, settled func(lease *Lease, version uint64, err error)) *Slot {
	s := &Slot{client: c, settled: settled, answers: make(chan *tampv1.Answer, 1)}
	s.poll = newPatientCall(pollCall(poll), nil)
	s.poll.answers = s.answers
	return s
}

// Next waits for a job, for as long as ctx lasts. The lease's context also ends with ctx.
// Each lease must be followed by Commit, Release or Close.
func (s *Slot) Next(ctx context.Context) (*Lease, error) { return s.next(ctx) }

// Commit sends the result of the slot's attempt, and fills in its token and its InputsHash. Then it is like Next: it waits
// for the next job, not for the verdict. The result is sent even if ctx has ended.
func (s *Slot) Commit(ctx context.Context, result *tampv1.CommitRequest) (*Lease, error) {
	lease := s.finish()
	if lease == nil {
		return s.next(ctx)
	}
	if err := lease.checkUploads(lease.Context(), result.GetRuns()); err != nil {
		lease.drop(nil)
		s.release(lease.Lease, &tampv1.ReleaseRequest{Cause: tampv1.ReleaseCause_RELEASE_CAUSE_STORE_DOWN, Reason: err.Error()}, s.gotAnswer)
		s.settled(lease, 0, err)
		return s.next(ctx)
	}
	result.Token, result.InputsHash = lease.GetToken(), s.inputsHash
	commit := &call{patient: true}
	commit.encodeCommit(result)
	commit.answered = func(answer *tampv1.Answer) {
		err := cmp.Or(commit.doubt(answer), commitError(answer))
		lease.drop(nil)
		if err != nil && (answer.GetRefusal() != nil || IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_INVALID)) {
			s.release(lease.Lease, &tampv1.ReleaseRequest{Cause: tampv1.ReleaseCause_RELEASE_CAUSE_FAILED, Reason: err.Error()}, s.gotAnswer)
		} else {
			defer s.gotAnswer(nil)
		}
		s.settled(lease, answer.GetVerdict().GetVersion(), err)
	}
	return s.next(ctx, commit)
}

// Release gives up the slot's attempt, and fills in the request's token. It does not wait.
func (s *Slot) Release(request *tampv1.ReleaseRequest) {
	lease := s.finish()
	if lease == nil {
		return
	}
	if lease.drop(nil) {
		s.release(lease.Lease, request, s.gotAnswer)
	} else {
		s.gotAnswer(nil)
	}
}

// Close hands back the slot's attempt, if it has one, and waits until all that the slot sent is answered.
// First end the context of a waiting Next or Commit.
func (s *Slot) Close(ctx context.Context) error {
	s.Release(&tampv1.ReleaseRequest{Cause: tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK})
	s.mu.Lock()
	if s.unanswered == 0 {
		s.mu.Unlock()
		return nil
	}
	if s.allAnswered == nil {
		s.allAnswered = make(chan struct{})
	}
	allAnswered := s.allAnswered
	s.mu.Unlock()
	select {
	case <-allAnswered:
		return nil
	case <-ctx.Done():
		return unknownError(ctx.Err(), nil)
	}
}

// next sends a poll, behind the result if there is one.
func (s *Slot) next(ctx context.Context, result ...*call) (*Lease, error) {
	session := s.client.session
	if err := ctx.Err(); err != nil {
		session.ask(result...)
		return nil, err
	}
	poll := new(*s.poll)
	session.ask(append(result, poll)...)
	var answer *tampv1.Answer
	select {
	case answer = <-s.answers:
	case <-ctx.Done():
		s.expectAnswer()
		if session.cancel(poll, s.gotAnswer) {
			return nil, ctx.Err()
		}
		answer = <-s.answers
	}
	if err := answerError(answer); err != nil {
		return nil, err
	}
	if err := ctx.Err(); err != nil {
		s.expectAnswer()
		s.release(answer.GetLease(), &tampv1.ReleaseRequest{}, s.gotAnswer)
		return nil, err
	}
	lease := &Lease{Lease: answer.GetLease(), parent: ctx}
	s.client.hold(lease, s.client.now())
	s.mu.Lock()
	s.held, s.inputsHash = lease, lease.GetJob().InputsHash()
	s.mu.Unlock()
	return lease, nil
}

func (s *Slot) release(lease *tampv1.Lease, request *tampv1.ReleaseRequest, answered func(*tampv1.Answer)) {
	request.Token = lease.GetToken()
	request.Reason = strings.ToValidUTF8(request.GetReason()[:min(len(request.GetReason()), maxReasonBytes)], "?")
	s.client.session.ask(newPatientCall(releaseCall(request), answered))
}

// finish takes the slot's attempt, if it has one. The caller must see to it that gotAnswer follows.
func (s *Slot) finish() *Lease {
	s.mu.Lock()
	defer s.mu.Unlock()
	lease := s.held
	if lease != nil {
		s.held = nil
		s.unanswered++
	}
	return lease
}

func (s *Slot) expectAnswer() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unanswered++
}

func (s *Slot) gotAnswer(*tampv1.Answer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unanswered--
	if s.unanswered == 0 && s.allAnswered != nil {
		close(s.allAnswered)
		s.allAnswered = nil
	}
}
