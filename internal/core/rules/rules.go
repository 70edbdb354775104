// Package rules is what can be said of a request without a shard's state: its limits, whether it is well formed,
// which shard it belongs to, and how objects are named.
//
// The node that a client talks to applies these rules once, before a command goes to the log. So a replica's apply may
// take them for granted, and judges only what depends on the state. Nothing here keeps state, and any goroutine may call it.
//
//   - rules.go has Check, which every command passes. tables.go, imports.go and cluster.go have its cases.
//   - result.go checks a commit and packs it.
//   - names.go turns tokens into paths and back.
package rules

import (
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Check reports why a command may not enter the log. It needs no state, so any door can call it.
// It passes no result: one comes only from ResultOf, after CheckCommit.
func Check(cmd *wire.Command) error {
	if IsTrial(cmd) {
		return nil
	}
	if err := cmp.Or(checkSize(cmd.SizeVT()), checkKnownFields(cmd)); err != nil {
		return err
	}
	switch op := cmd.GetOp().(type) {
	case *wire.Command_Claim:
		return checkPoll(op.Claim.GetPoll())
	case *wire.Command_Renew:
		return checkToken(op.Renew.GetToken())
	case *wire.Command_Release:
		return checkRelease(op.Release)
	case *wire.Command_BeginIngest:
		return CheckTableName(op.BeginIngest.GetTable())
	case *wire.Command_TakeBlock:
		return checkTakeBlock(op.TakeBlock)
	case *wire.Command_Pin:
		return CheckTableName(op.Pin.GetTable())
	case *wire.Command_Decline:
		return atMost("the number of declined polls", len(op.Decline.GetPolls()), maxDeclinedPolls)
	case *wire.Command_Chain:
		return checkChainStep(op.Chain)
	case *wire.Command_Backup:
		return checkBackupStep(op.Backup)
	case *wire.Command_Condemn, *wire.Command_Collected, *wire.Command_Divergence, *wire.Command_Place, *wire.Command_PromiseDelay:
		return nil
	case *wire.Command_CreateCredential:
		return checkCredential(op.CreateCredential)
	case *wire.Command_CopyCredential:
		return checkCredential(op.CopyCredential)
	case *wire.Command_RevokeCredential:
		return checkCredentialName(op.RevokeCredential.GetName())
	case *wire.Command_CreateTable:
		return cmp.Or(CheckSpec(op.CreateTable.GetSpec()), checkText("the import's name", op.CreateTable.GetImportName(), maxLabelBytes))
	case *wire.Command_AlterTable:
		return checkAlter(op.AlterTable)
	case *wire.Command_DropTable:
		return CheckTableName(op.DropTable.GetTable())
	case *wire.Command_CancelJob:
		return CheckTableName(op.CancelJob.GetTable())
	case *wire.Command_Import:
		return checkImport(op.Import)
	case *wire.Command_ReservePaths, *wire.Command_ReleaseUnneeded:
		return nil
	case *wire.Command_SubmitJob:
		return checkSubmission(op.SubmitJob)
	case *wire.Command_CopyCluster:
		return checkCluster(op.CopyCluster)
	case *wire.Command_Configure:
		return CheckSettings(op.Configure.GetSettings())
	}
	return errors.New("the request is empty, or of a kind that this release does not know")
}

func checkToken(token *tampv1.Token) error {
	if token == nil {
		return errors.New("the request has no token")
	}
	return nil
}

func checkPoll(req *tampv1.PollRequest) error {
	if len(req.GetFormats()) == 0 {
		return errors.New("the poll names no format")
	}
	err := cmp.Or(atMost("the number of formats", len(req.GetFormats()), maxFormats),
		atMost("the wait, in ms,", req.GetWaitMs(), MaxWaitMs),
		checkText("the worker's name", req.GetWorker(), maxLabelBytes), checkText("the build", req.GetBuild(), maxLabelBytes),
		checkText("the prefix of tables", req.GetTables(), maxLabelBytes))
	for _, format := range req.GetFormats() {
		err = cmp.Or(err, checkName("a format", format))
	}
	return err
}

func checkRelease(req *tampv1.ReleaseRequest) error {
	if _, known := tampv1.ReleaseCause_name[int32(req.GetCause())]; !known {
		return fmt.Errorf("release cause %d is unknown", req.GetCause())
	}
	return cmp.Or(checkToken(req.GetToken()),
		checkText("the reason", req.GetReason(), maxReasonBytes), checkText("the bad path", req.GetBadPath(), maxPathBytes))
}

func checkTakeBlock(req *tampv1.TakeBlockRequest) error {
	if req.GetCount() == 0 {
		return errors.New("a block needs at least one token")
	}
	return atMost("the number of a block's tokens", req.GetCount(), MaxBlockTokens)
}

// IsTrial reports whether a command is the one that stands in for the next release's, in a build that knows it.
func IsTrial(cmd *wire.Command) bool {
	return wire.Level > wire.ReleaseLevel && cmd.GetOp() == nil && wire.TrialField(cmd) != 0
}

var errUnknownField = errors.New("the request has a field that this release does not know: upgrade the cluster before its clients")

// checkKnownFields keeps a newer client's fields out of the state, where a later release would find them unchecked.
// It passes the calls on leases, which are frequent, and of which the state keeps no message.
func checkKnownFields(cmd *wire.Command) error {
	switch cmd.GetOp().(type) {
	case *wire.Command_Claim, *wire.Command_Renew, *wire.Command_Release, *wire.Command_Decline,
		*wire.Command_BeginIngest, *wire.Command_TakeBlock, *wire.Command_Pin:
		return nil
	}
	if hasUnknownField(cmd.ProtoReflect()) {
		return errUnknownField
	}
	return nil
}

func hasUnknownField(m protoreflect.Message) bool {
	if len(m.GetUnknown()) > 0 {
		return true
	}
	for field, value := range m.Range {
		switch {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for i := range value.List().Len() {
				if hasUnknownField(value.List().Get(i).Message()) {
					return true
				}
			}
		case hasUnknownField(value.Message()):
			return true
		}
	}
	return false
}
