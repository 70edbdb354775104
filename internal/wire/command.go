// Package wire holds the messages that only members see: log entries, snapshots, backups and what peers send.
package wire

import (
	fmt "fmt"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Token is a tampv1.Token as a value, which costs no allocation.
type Token struct {
	Incarnation, Shard uint32
	Counter            uint64
	Table              TableID
	Revision           uint64
}

// TokenOf converts a token, which may be nil.
func TokenOf(t *tampv1.Token) Token {
	return Token{t.GetIncarnation(), t.GetShard(), t.GetCounter(), TableID(t.GetTableId()), t.GetRevision()}
}

// Token returns the token that a command acts on, if it has one.
func (x *Command) Token() (Token, bool) {
	switch op := x.GetOp().(type) {
	case *Command_Result:
		return TokenOfResult(op.Result), true
	case *Command_Renew:
		return TokenOf(op.Renew.GetToken()), true
	case *Command_Release:
		return TokenOf(op.Release.GetToken()), true
	}
	return Token{}, false
}

// RoughSize is within a small factor of an outcome's encoded size, and much quicker to find.
func (x *Outcome) RoughSize() int {
	job, cuts := x.GetLease().GetJob(), 0
	for _, key := range job.GetCutKeys() {
		cuts += len(key)
	}
	return 256 + cuts + job.GetRewrite().SizeVT() + job.GetSlice().SizeVT() + 2*len(x.GetFilters()) + len(x.GetPackedInputs()) + len(x.GetVerdict().GetReason()) +
		len(x.GetLease().GetTable().GetFormatOptions()) + len(x.GetTable().GetSpec().GetFormatOptions()) +
		len(x.GetLease().GetTable().GetSchema()) + len(x.GetTable().GetSpec().GetSchema())
}

// Refuse returns the outcome of a command that was not carried out.
func Refuse(code tampv1.RefusalCode, format string, args ...any) *Outcome {
	return &Outcome{Refusal: &tampv1.Refusal{Code: code, Reason: fmt.Sprintf(format, args...)}}
}

// Throttle returns the outcome of a command that should be sent again after a while.
func Throttle(retryAfterMs uint64, format string, args ...any) *Outcome {
	outcome := Refuse(tampv1.RefusalCode_REFUSAL_CODE_THROTTLED, format, args...)
	outcome.Refusal.RetryAfterMs = retryAfterMs
	return outcome
}
