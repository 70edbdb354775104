// Package wire holds the stored messages of levels 1 and 2.
package wire

import (
	fmt "fmt"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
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
