package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/server/access"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	maxBatchCalls = 10_000
	// A client takes 32 MiB in one message. The rest is for the refusals of leases that do not fit.
	maxBatchAnswerBytes = 30 << 20
	// A lease has its table's spec. Only that of a very wide table takes more.
	usualLeaseBytes = 72 << 10
	// A verdict or a refusal may quote its request, so its reason is cut to this.
	maxBatchReasonBytes = 2 << 10
	// With room for fewer leases than this, no more are asked for.
	minLeasesPerStep = 16
)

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
	var packer rules.Packer
	var leases, others, lost []door.Call
	changes := map[int]*access.Change{}
	defer func() {
		for i, change := range changes {
			change.Answered(answers[i].GetVerdict(), answers[i].GetRefusal())
		}
	}()
	for i, c := range req.Calls {
		if c.GetPoll() != nil || c.GetDecline() != nil {
			return nil, badRequest(errors.New("a batch takes no polls, which would hold up its other answers; use a session"))
		}
		nameWriter(ctx, c.GetBeginIngest())
		call, refusal := s.checkCall(&caller, c, genesis.Shards, &packer)
		if refusal != nil {
			answers[i] = &tampv1.Answer{Refusal: refusal}
			continue
		}
		call.ID = uint64(i)
		switch {
		case s.node.HasLost(call.Shard):
			lost, answers[i] = append(lost, call), &tampv1.Answer{}
		case c.GetBeginIngest() != nil || c.GetPin() != nil:
			leases = append(leases, call)
		default:
			others = append(others, call)
			if change := s.recordCommit(ctx, c); change != nil {
				changes[i] = change
			}
		}
	}
	if len(lost) > 0 && (!req.Partial || len(lost) == len(req.Calls)) {
		return nil, errLost(lost[0].Shard)
	}
	others = s.withBatchCopies(ctx, req, others, answers)
	// Leases are taken in steps, for as long as there is room for their answers.
	room := maxBatchAnswerBytes - (len(req.Calls)-len(leases))*maxBatchReasonBytes // They are not all known yet.
	for leaseBytes := usualLeaseBytes; len(others)+len(leases) > 0 && room >= minLeasesPerStep*leaseBytes; {
		step := leases[:min(len(leases), room/leaseBytes)]
		calls := slices.SortedFunc(slices.Values(slices.Concat(others, step)), func(a, b door.Call) int { return cmp.Compare(a.ID, b.ID) })
		if err := s.answerCalls(ctx, calls, answers); err != nil {
			return nil, err
		}
		others, leases, room = nil, leases[len(step):], maxBatchAnswerBytes
		for _, answer := range answers {
			cutReason(answer)
			size := answer.SizeVT()
			room, leaseBytes = room-size, max(leaseBytes, size)
		}
		s.giveBack(ctx, step, answers, -room, genesis.Shards)
	}
	for _, call := range leases {
		answers[call.ID] = noRoomForLease()
	}
	for _, answer := range answers {
		cutReason(answer)
	}
	return &tampv1.BatchResponse{Answers: answers}, nil
}

// withBatchCopies is withCopies for those of a batch's calls that need it. It leaves out the calls that it has answered.
func (s *Service) withBatchCopies(ctx context.Context, req *tampv1.BatchRequest, calls []door.Call, answers []*tampv1.Answer) []door.Call {
	var group errgroup.Group
	group.SetLimit(copiesAtOnce)
	target := s.storeForCopies()
	for i, call := range calls {
		if commit := req.Calls[call.ID].GetCommit(); target.needsCopies(ctx, commit) {
			group.Go(func() error {
				calls[i], answers[call.ID] = s.withCopies(ctx, target, call, commit)
				return nil
			})
		}
	}
	_ = group.Wait() // Each call has its own answer.
	return slices.DeleteFunc(calls, func(call door.Call) bool { return answers[call.ID] != nil })
}

func noRoomForLease() *tampv1.Answer {
	return &tampv1.Answer{Refusal: wire.Throttle(1, "the batch's answer has no room for this lease: ask again").Refusal}
}

// giveBack releases the last of some leases, until the answers are smaller by so much.
func (s *Service) giveBack(ctx context.Context, taken []door.Call, answers []*tampv1.Answer, bytes int, shards uint32) {
	var releases []door.Call
	caller := access.CallerOf(ctx)
	for _, call := range slices.Backward(taken) {
		lease := answers[call.ID].GetLease()
		if bytes <= 0 || lease == nil {
			continue
		}
		bytes, answers[call.ID] = bytes-lease.SizeVT(), noRoomForLease()
		release := &tampv1.Call{Id: uint64(len(releases)), Request: &tampv1.Call_Release{Release: &tampv1.ReleaseRequest{Token: lease.Token}}}
		if routed, refusal := s.checkCall(&caller, release, shards, nil); refusal == nil {
			releases = append(releases, routed)
		}
	}
	if len(releases) > 0 {
		_, _ = s.exchange(ctx, ownerOf(ctx), releases) // They expire otherwise.
	}
}

// answerCalls puts each call's answer at the index that is its id. It changes the ids.
func (s *Service) answerCalls(ctx context.Context, calls []door.Call, answers []*tampv1.Answer) error {
	places := make([]uint64, len(calls))
	for i := range calls {
		places[i], calls[i].ID = calls[i].ID, uint64(i)
	}
	outcomes, err := s.exchange(ctx, ownerOf(ctx), calls)
	for i, outcome := range outcomes {
		answers[places[i]] = door.AnswerOf(outcome, new(catalog.InputEncoder))
		answers[places[i]].Id = 0
	}
	return err
}

func cutReason(answer *tampv1.Answer) {
	cut := func(reason string) string { return strings.ToValidUTF8(reason[:maxBatchReasonBytes], "") }
	if reason := answer.GetVerdict().GetReason(); len(reason) > maxBatchReasonBytes {
		answer.Verdict.Reason = cut(reason)
	}
	if reason := answer.GetRefusal().GetReason(); len(reason) > maxBatchReasonBytes {
		answer.Refusal.Reason = cut(reason)
	}
}

// checkCall routes a call, by itself or from a session or a batch, unless it is malformed or not the caller's to make.
func (s *Service) checkCall(caller *access.Caller, c *tampv1.Call, shards uint32, packer *rules.Packer) (door.Call, *tampv1.Refusal) {
	if denial := caller.Refusal(c); denial != nil {
		return door.Call{}, denial
	}
	return s.callOf(c, shards, packer)
}
