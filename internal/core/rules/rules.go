// Package rules is what can be said of a request without a shard's state: its limits, whether it is well formed,
// which shard it belongs to, and how objects are named.
//
// The node that a client talks to applies these rules once, before a command goes to the log. So a replica's apply may
// take them for granted, and judges only what depends on the state. Nothing here keeps state, and any goroutine may call it.
//
//   - rules.go, tables.go, imports.go and cluster.go have the checks that the catalog's table of commands names.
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

// A Named is a request that names a table.
type Named interface{ GetTable() string }

// CheckNamed checks a request of which only the table's name can be ill formed.
func CheckNamed[R Named](req R) error { return CheckTableName(req.GetTable()) }

// CheckBeginIngest checks a request for an ingest.
func CheckBeginIngest(req *tampv1.BeginIngestRequest) error {
	return cmp.Or(CheckTableName(req.GetTable()), checkCapabilities(req.GetCapabilities()))
}

func checkCapabilities(names []string) error {
	err := atMost("the number of capabilities", len(names), maxCapabilities)
	for _, name := range names {
		err = cmp.Or(err, checkText("a capability", name, maxCapabilityBytes))
	}
	return err
}

// CheckRenew checks a renewal.
func CheckRenew(req *tampv1.RenewRequest) error { return checkToken(req.GetToken()) }

// CheckDecline checks a list of declined polls.
func CheckDecline(req *tampv1.DeclineRequest) error {
	return atMost("the number of declined polls", len(req.GetPolls()), maxDeclinedPolls)
}

func checkToken(token *tampv1.Token) error {
	if token == nil {
		return errors.New("the request has no token")
	}
	return nil
}

// CheckClaim checks a poll.
func CheckClaim(claim *wire.Claim) error {
	req := claim.GetPoll()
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

// CheckRelease checks a release.
func CheckRelease(req *tampv1.ReleaseRequest) error {
	if _, known := tampv1.ReleaseCause_name[int32(req.GetCause())]; !known {
		return fmt.Errorf("release cause %d is unknown", req.GetCause())
	}
	return cmp.Or(checkToken(req.GetToken()),
		checkText("the reason", req.GetReason(), maxReasonBytes), checkText("the bad path", req.GetBadPath(), maxPathBytes))
}

// CheckTakeBlock checks a request for a block of tokens.
func CheckTakeBlock(req *tampv1.TakeBlockRequest) error {
	if req.GetCount() == 0 {
		return errors.New("a block needs at least one token")
	}
	return cmp.Or(atMost("the number of a block's tokens", req.GetCount(), MaxBlockTokens), checkCapabilities(req.GetCapabilities()))
}

// IsTrial reports whether a command is the one that stands in for the next release's, in a build that knows it.
func IsTrial(cmd *wire.Command) bool {
	return wire.Level > wire.ReleaseLevel && cmd.GetOp() == nil && wire.TrialField(cmd) != 0
}

var errUnknownField = errors.New("the request has a field that this release does not know: upgrade the cluster before its clients")

// CheckKnownFields keeps a newer client's fields out of the state, where a later release would find them unchecked.
func CheckKnownFields(request protoreflect.ProtoMessage) error {
	if hasUnknownField(request.ProtoReflect()) {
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
