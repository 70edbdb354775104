package client

import (
	"context"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Send sends calls in one frame, such as a commit and a poll, and returns at once. Their ids are ignored.
// They are resent across failovers, but refusals are passed on as they are, and leases are not renewed.
//
// answered runs once for each call, with a nil answer if the client is closed first.
// It holds up the answers behind it, so it must not block. It may call Send.
func (c *Client) Send(answered func(*tampv1.Call, *tampv1.Answer), calls ...*tampv1.Call) {
	asked := make([]*call, len(calls))
	for i, request := range calls {
		asked[i] = newCall(request, func(answer *tampv1.Answer) { answered(request, answer) })
	}
	c.session.ask(asked...)
}

// Do is [Client.Send] for one call, and waits for its answer. Its only error is [ErrUnknown].
// A poll that is given up is declined.
func (c *Client) Do(ctx context.Context, request *tampv1.Call) (*tampv1.Answer, error) {
	b := c.newBlockingCall()
	b.encode(request)
	return c.session.await(ctx, b)
}

// Poll waits for a job. It returns nil if the request's wait ends first. The caller renews the lease.
func (c *Client) Poll(ctx context.Context, request *tampv1.PollRequest) (*tampv1.Lease, error) {
	answer, err := c.Do(ctx, pollCall(request))
	if err != nil || answer.GetRefusal().GetCode() == tampv1.RefusalCode_REFUSAL_CODE_NO_JOB {
		return nil, err
	}
	return answer.GetLease(), answerError(answer)
}

// Commit sends a result and returns its verdict, whatever that is.
func (c *Client) Commit(ctx context.Context, request *tampv1.CommitRequest) (*tampv1.Verdict, error) {
	answer, err := c.insist(ctx, commitCall(request))
	return answer.GetVerdict(), err
}

// Renew renews a lease once and returns the verdict, whatever that is.
func (c *Client) Renew(ctx context.Context, request *tampv1.RenewRequest) (*tampv1.Verdict, error) {
	answer, err := c.insist(ctx, renewCall(request))
	return answer.GetVerdict(), err
}

// Release closes a lease and returns the verdict, whatever that is.
func (c *Client) Release(ctx context.Context, request *tampv1.ReleaseRequest) (*tampv1.Verdict, error) {
	answer, err := c.insist(ctx, releaseCall(request))
	return answer.GetVerdict(), err
}

// insist waits out throttling, and turns any other refusal into an error.
func (c *Client) insist(ctx context.Context, request *tampv1.Call) (*tampv1.Answer, error) {
	b := c.newBlockingCall()
	b.encode(request)
	return c.session.awaitPatiently(ctx, b)
}

func (s *session) awaitPatiently(ctx context.Context, b *call) (*tampv1.Answer, error) {
	b.patient = true
	answer, err := s.await(ctx, b)
	if err != nil {
		return nil, err
	}
	return answer, answerError(answer)
}

// await asks a call and waits for its answer. It takes the call over.
func (s *session) await(ctx context.Context, b *call) (*tampv1.Answer, error) {
	if ctx.Err() != nil {
		return nil, unknownError(ctx.Err(), nil)
	}
	s.ask(b)
	var answer *tampv1.Answer
	select {
	case answer = <-b.answers:
	case <-s.client.waits.done(ctx):
		if s.cancel(b, ignore) {
			return nil, s.cancelledError(b, ctx.Err())
		}
		answer = <-b.answers
	}
	if answer == nil {
		return nil, answerError(nil)
	}
	if err := b.doubt(answer); err != nil {
		return nil, err
	}
	if answer.GetRefusal() == nil {
		s.client.recycle(b)
	}
	return answer, nil
}
