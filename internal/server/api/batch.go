package api

import (
	"context"
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/server/access"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const maxBatchCalls = 10_000

// Batch implements tampv1.TampServer.
func (s *Service) Batch(ctx context.Context, req *tampv1.BatchRequest) (*tampv1.BatchResponse, error) {
	genesis, err := s.genesis()
	if err != nil {
		return nil, err
	}
	if len(req.Calls) > maxBatchCalls {
		return nil, badRequest(fmt.Errorf("the batch has %d calls, and the limit is %d", len(req.Calls), maxBatchCalls))
	}
	caller := access.CallerOf(ctx)
	answers := make([]*tampv1.Answer, len(req.Calls))
	var calls []door.Call
	var places []int // Where each of calls has its answer.
	for i, c := range req.Calls {
		if c.GetPoll() != nil || c.GetDecline() != nil {
			return nil, badRequest(errors.New("a batch takes no polls, which would hold up its other answers; use a session"))
		}
		call, refusal := checkCall(&caller, c, genesis.Shards)
		if refusal != nil {
			answers[i] = &tampv1.Answer{Refusal: refusal}
			continue
		}
		call.ID = uint64(len(calls))
		calls, places = append(calls, call), append(places, i)
	}
	if len(calls) > 0 {
		outcomes, err := s.exchange(ctx, ownerOf(ctx), calls)
		if err != nil {
			return nil, err
		}
		for i, outcome := range outcomes {
			answers[places[i]] = door.AnswerOf(outcome, new(catalog.InputEncoder))
			answers[places[i]].Id = 0
		}
	}
	return &tampv1.BatchResponse{Answers: answers}, nil
}

// checkCall routes one of a session's or a batch's calls, unless it is malformed or not the caller's to make.
func checkCall(caller *access.Caller, c *tampv1.Call, shards uint32) (door.Call, *tampv1.Refusal) {
	if denial := caller.Refusal(c); denial != nil {
		return door.Call{}, denial
	}
	return door.CallOf(c, shards)
}
