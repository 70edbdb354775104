// Package wire holds the stored messages of levels 1 and 2.
package wire

import (
	fmt "fmt"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level2/runstore"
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
		r := runstore.NewReader(op.Result)
		return readToken(&r), true
	case *Command_Renew:
		return TokenOf(op.Renew.GetToken()), true
	case *Command_Release:
		return TokenOf(op.Release.GetToken()), true
	}
	return Token{}, false
}

// TableName returns the table that a command names, or "".
func (x *Command) TableName() string {
	switch op := x.GetOp().(type) {
	case *Command_BeginIngest:
		return op.BeginIngest.GetTable()
	case *Command_Pin:
		return op.Pin.GetTable()
	case *Command_CreateTable:
		return op.CreateTable.GetSpec().GetName()
	case *Command_AlterTable:
		return op.AlterTable.GetTable()
	case *Command_DropTable:
		return op.DropTable.GetTable()
	case *Command_CancelJob:
		return op.CancelJob.GetTable()
	case *Command_Import:
		return op.Import.GetTable()
	case *Command_SubmitJob:
		return op.SubmitJob.GetTable()
	}
	return ""
}

// TableID returns the table of a command that may be for a dropped one, or 0.
func (x *Command) TableID() TableID {
	return TableID(max(x.GetCollected().GetTable(), x.GetReleaseUnneeded().GetId()))
}

// RoughSize is within a small factor of an outcome's encoded size, and much quicker to find.
func (x *Outcome) RoughSize() int {
	return 256 + len(x.GetPackedInputs()) + len(x.GetVerdict().GetReason()) +
		len(x.GetLease().GetTable().GetFormatOptions()) + len(x.GetTable().GetSpec().GetFormatOptions())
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
