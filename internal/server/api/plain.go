package api

import (
	"context"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/server/access"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// BeginIngest implements tampv1.TampServer.
func (s *Service) BeginIngest(ctx context.Context, req *tampv1.BeginIngestRequest) (*tampv1.Lease, error) {
	nameWriter(ctx, req)
	answer, err := s.call(ctx, &tampv1.Call{Request: &tampv1.Call_BeginIngest{BeginIngest: req}})
	return answer.GetLease(), err
}

// Pin implements tampv1.TampServer.
func (s *Service) Pin(ctx context.Context, req *tampv1.PinRequest) (*tampv1.Lease, error) {
	answer, err := s.call(ctx, &tampv1.Call{Request: &tampv1.Call_Pin{Pin: req}})
	return answer.GetLease(), err
}

// Poll implements tampv1.TampServer.
func (s *Service) Poll(ctx context.Context, req *tampv1.PollRequest) (*tampv1.Lease, error) {
	answer, err := s.call(ctx, &tampv1.Call{Request: &tampv1.Call_Poll{Poll: req}})
	if answer.GetRefusal().GetCode() == tampv1.RefusalCode_REFUSAL_CODE_NO_JOB {
		return &tampv1.Lease{}, nil
	}
	return answer.GetLease(), err
}

// Renew implements tampv1.TampServer.
func (s *Service) Renew(ctx context.Context, req *tampv1.RenewRequest) (*tampv1.Verdict, error) {
	answer, err := s.call(ctx, &tampv1.Call{Request: &tampv1.Call_Renew{Renew: req}})
	return answer.GetVerdict(), err
}

// Commit implements tampv1.TampServer.
func (s *Service) Commit(ctx context.Context, req *tampv1.CommitRequest) (*tampv1.Verdict, error) {
	answer, err := s.call(ctx, &tampv1.Call{Request: &tampv1.Call_Commit{Commit: req}})
	return answer.GetVerdict(), err
}

// Release implements tampv1.TampServer.
func (s *Service) Release(ctx context.Context, req *tampv1.ReleaseRequest) (*tampv1.Verdict, error) {
	answer, err := s.call(ctx, &tampv1.Call{Request: &tampv1.Call_Release{Release: req}})
	return answer.GetVerdict(), err
}

// call gives a refusal both in the answer and as the error.
func (s *Service) call(ctx context.Context, c *tampv1.Call) (*tampv1.Answer, error) {
	genesis, err := s.genesis()
	if err != nil {
		return nil, err
	}
	// The method's rule has admitted the caller, but what a call needs may depend on its request.
	call, refusal := s.checkCall(new(access.CallerOf(ctx)), c, genesis.Shards, nil)
	if refusal != nil {
		return nil, statusOfRefusal(refusal)
	}
	if c.GetPoll() == nil && s.node.HasLost(call.Shard) {
		return nil, errLost(call.Shard)
	}
	change := s.recordCommit(ctx, c)
	var answer *tampv1.Answer
	if target := s.storeForCopies(); target.needsCopies(ctx, c.GetCommit()) {
		call, answer = s.withCopies(ctx, target, call, c.GetCommit())
	}
	if answer == nil {
		outcomes, err := s.exchange(ctx, ownerOf(ctx), []door.Call{call})
		if err != nil {
			return nil, err
		}
		answer = door.AnswerOf(outcomes[0], new(catalog.InputEncoder))
	}
	change.Answered(answer.Verdict, answer.Refusal)
	if answer.Refusal != nil {
		return answer, statusOfRefusal(answer.Refusal)
	}
	return answer, nil
}
