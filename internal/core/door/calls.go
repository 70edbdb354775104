package door

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// These functions translate between clients' messages and the door's. They use no state, so each
// stream's own goroutines run them, and the door's loop does not.

// A Call is a checked command and its shard. The door takes the command over.
type Call struct {
	ID      uint64
	Shard   uint32
	Command *wire.Command
	// A commit has only this, packed.
	Result string
}

// CallOf checks and routes a client's call. It keeps no part of a commit, but has the packer pack it.
func CallOf(call *tampv1.Call, shards uint32, packer *rules.Packer) (Call, *tampv1.Refusal) {
	if commit := call.GetCommit(); commit != nil {
		if err := rules.CheckCommit(commit); err != nil {
			return Call{}, badRequest(err)
		}
		shard := catalog.ShardOfToken(wire.TokenOf(commit.GetToken()), shards)
		return Call{ID: call.GetId(), Shard: shard, Result: packer.Pack(commit)}, nil
	}
	cmd := &wire.Command{}
	switch req := call.GetRequest().(type) {
	case *tampv1.Call_Poll:
		cmd.Op = &wire.Command_Claim{Claim: &wire.Claim{Poll: withKindsOfWork(known(req.Poll))}}
	case *tampv1.Call_Renew:
		cmd.Op = &wire.Command_Renew{Renew: known(req.Renew)}
		known(req.Renew.GetToken())
	case *tampv1.Call_Release:
		cmd.Op = &wire.Command_Release{Release: known(req.Release)}
		known(req.Release.GetToken())
	case *tampv1.Call_BeginIngest:
		cmd.Op = &wire.Command_BeginIngest{BeginIngest: known(req.BeginIngest)}
	case *tampv1.Call_TakeBlock:
		cmd.Op = &wire.Command_TakeBlock{TakeBlock: known(req.TakeBlock)}
	case *tampv1.Call_Pin:
		cmd.Op = &wire.Command_Pin{Pin: known(req.Pin)}
	case *tampv1.Call_Decline:
		cmd.Op = &wire.Command_Decline{Decline: known(req.Decline)}
	}
	return Route(call.GetId(), cmd, shards)
}

// known takes from a call on a lease the fields that this release would ignore, so that they fill neither memory nor the log.
func known[M proto.Message](m M) M {
	if message := m.ProtoReflect(); len(message.GetUnknown()) > 0 {
		message.SetUnknown(nil)
	}
	return m
}

// withKindsOfWork puts a poll's capabilities among its formats, since jobs are offered under either: see catalog.WorkKind.
func withKindsOfWork(poll *tampv1.PollRequest) *tampv1.PollRequest {
	if len(poll.GetCapabilities()) > 0 && len(poll.GetFormats()) > 0 {
		poll.Formats, poll.Capabilities = slices.Concat(poll.Formats, poll.Capabilities), nil
	}
	return poll
}

// Route checks a command and finds its shard.
func Route(id uint64, cmd *wire.Command, shards uint32) (Call, *tampv1.Refusal) {
	if err := catalog.CheckCommand(cmd); err != nil {
		return Call{}, badRequest(err)
	}
	catalog.StateLevel(cmd)
	return Call{ID: id, Shard: catalog.ShardOf(cmd, shards), Command: cmd}, nil
}

func badRequest(err error) *tampv1.Refusal {
	return &tampv1.Refusal{Code: tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, Reason: err.Error()}
}

// AnswerOf turns an outcome into the client's answer, and takes the outcome over.
// A job's inputs are in it as bytes, which last until the encoder's next use, so the answer is fit only to be marshalled.
func AnswerOf(outcome *wire.Outcome, inputs *catalog.InputEncoder) *tampv1.Answer {
	answer := &tampv1.Answer{}
	FillAnswer(answer, outcome, inputs)
	return answer
}

// FillAnswer is AnswerOf into an answer that is reused.
func FillAnswer(answer *tampv1.Answer, outcome *wire.Outcome, inputs *catalog.InputEncoder) {
	lease := outcome.GetLease()
	if lease != nil && lease.GetBlockTokens() == 0 {
		lease.TableId = outcome.GetTableId()
		lease.Prefix = rules.Prefix(outcome.GetRoot(), catalog.TableID(outcome.GetTableId()), lease.GetToken())
		if job := lease.GetJob(); job != nil {
			job.ProtoReflect().SetUnknown(inputs.Encode(outcome.GetPackedInputs(), outcome.GetRoot(), catalog.TableID(outcome.GetTableId())))
		}
	}
	answer.Id, answer.Lease, answer.Verdict, answer.Refusal = outcome.GetId(), lease, outcome.GetVerdict(), outcome.GetRefusal()
}
