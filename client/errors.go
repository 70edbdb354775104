package client

import (
	"errors"
	"fmt"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

var (
	// ErrUnknown means that no answer came. The call may have taken effect, or may yet. Asking again is safe.
	// The error also wraps the context's error or [ErrClosed].
	ErrUnknown = errors.New("no answer from the cluster, so the outcome is unknown; asking again is safe")
	// ErrClosed means that the client was closed.
	ErrClosed = errors.New("the client is closed")
	// ErrLeaseLost is the cause of a lease's context when the cluster has said that the lease is closed.
	ErrLeaseLost = errors.New("the lease is lost")
	// ErrOvertaken is the cause of an attempt's context when it has taken far longer than its table's jobs do, and another
	// worker is idle. Release it. A result that is ready can still be committed.
	ErrOvertaken = errors.New("the attempt is slow, and an idle worker will take over")
	// ErrChangesDoNotFit means that a [TablesFollower] was sent changes which cannot follow the listings that it has. That is a
	// fault in the cluster, so please report it. The follower can be called again.
	ErrChangesDoNotFit = errors.New("a batch of changes does not fit the follower's listings")
	// ErrCutOff means that a follower or a snapshot has not heard from the cluster for so long that its listing is no longer safe to rely on.
	ErrCutOff = errors.New("the reader is cut off, and the files of its last listing may soon be deleted")
	// ErrListingBroken means that a streamed listing broke off and its version of the table is gone.
	ErrListingBroken = errors.New("the listing broke off and the table has changed since; discard it and list again")
)

// RefusedError means that the cluster did not carry out the call.
type RefusedError struct {
	Code   tampv1.RefusalCode
	Reason string
}

func (e *RefusedError) Error() string {
	return fmt.Sprintf("refused (%s): %s", words(e.Code, "REFUSAL_CODE_"), e.Reason)
}

// IsRefused reports whether err is a refusal with this code.
func IsRefused(err error, code tampv1.RefusalCode) bool {
	refused, ok := errors.AsType[*RefusedError](err)
	return ok && refused.Code == code
}

// VerdictError is a verdict other than committed or already committed.
// All but "too old", which also matches [ErrUnknown], mean that this result was not applied.
type VerdictError struct {
	Kind   tampv1.VerdictKind
	Reason string
	// WrongOffset marks the conflict of a commit whose offsets do not begin at the stored one.
	WrongOffset bool
	// ReadAgain comes with WrongOffset if they do begin there, but the writer must read the log from there: see [Ingest.SetReadFrom].
	ReadAgain bool
	// ClosedRuns names the runs of an invalid commit whose cells take no more rows, and says why.
	ClosedRuns []*tampv1.ClosedRun
}

func (e *VerdictError) Error() string {
	text := "the verdict is " + words(e.Kind, "VERDICT_KIND_")
	if e.Reason != "" {
		text += ": " + e.Reason
	}
	return text
}

// Is makes a verdict that is too old to know count as an unknown outcome.
func (e *VerdictError) Is(target error) bool {
	return target == ErrUnknown && e.Kind == tampv1.VerdictKind_VERDICT_KIND_TOO_OLD
}

// IsVerdict reports whether err is a verdict of this kind.
func IsVerdict(err error, kind tampv1.VerdictKind) bool {
	verdict, ok := errors.AsType[*VerdictError](err)
	return ok && verdict.Kind == kind
}

func words(enum fmt.Stringer, prefix string) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(enum.String(), prefix)), "_", " ")
}

func refusedError(refusal *tampv1.Refusal) error {
	return &RefusedError{Code: refusal.GetCode(), Reason: refusal.GetReason()}
}

// unknownError gives why the wait ended and, if there was one, the last trouble with a node.
func unknownError(cause, trouble error) error {
	if trouble == nil {
		return fmt.Errorf("%w (%w)", ErrUnknown, cause)
	}
	return fmt.Errorf("%w (%w; last trouble: %s)", ErrUnknown, cause, trouble.Error())
}

// doubtful is for the refusal of a call of which an earlier copy went unanswered. That copy may have been carried
// out, and may even be the cause of the refusal, so the outcome is unknown. It returns nil if any copy would have
// been refused in this way, or if the refusal only means that the call must go again.
func doubtful(refusal *tampv1.Refusal) error {
	switch refusal.GetCode() {
	case tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, tampv1.RefusalCode_REFUSAL_CODE_THROTTLED, tampv1.RefusalCode_REFUSAL_CODE_OTHER_CLUSTER:
		return nil
	default:
		return fmt.Errorf("%w (one try went unanswered, and the next was told: %s)", ErrUnknown, refusal.GetReason())
	}
}

// answerError is nil if the call was carried out. A nil answer means that the client was closed.
func answerError(answer *tampv1.Answer) error {
	switch {
	case answer == nil:
		return unknownError(ErrClosed, nil)
	case answer.GetRefusal() != nil:
		return refusedError(answer.GetRefusal())
	}
	return nil
}

// commitError is nil if the answer says that the result is in the table.
func commitError(answer *tampv1.Answer) error {
	if err := answerError(answer); err != nil {
		return err
	}
	verdict := answer.GetVerdict()
	kind := verdict.GetKind()
	if kind == tampv1.VerdictKind_VERDICT_KIND_COMMITTED || kind == tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED {
		return nil
	}
	return &VerdictError{Kind: kind, Reason: verdict.GetReason(), WrongOffset: verdict.GetWrongOffset(), ReadAgain: verdict.GetReadAgain(), ClosedRuns: verdict.GetClosedRuns()}
}
