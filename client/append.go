package client

import (
	"context"
	"errors"
	"fmt"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An Append is one table's rows in a call of [Client.AppendAll].
type Append struct {
	Table string
	// Write uploads the rows under an ingest, and returns their runs, oldest first. It must not commit or close the ingest.
	// If that ingest's lease is lost, Write is called again with another. The calls for different appends run at once.
	Write func(ctx context.Context, ingest *Ingest) ([]*tampv1.Run, error)
	// Producer is optional. It goes with Sequence, as for [Ingest.CommitSequence], or with From and To, as for [Ingest.CommitOffsets].
	Producer string
	Sequence uint64
	From, To uint64
	// ReadFrom goes with From and To, as for [Ingest.SetReadFrom].
	ReadFrom *uint64

	// AppendAll sets the rest.

	Outcome Outcome
	// Err says why, unless the outcome is OutcomeCommitted or OutcomeDuplicate.
	Err error
	// Version is the first version of the table that has the rows, if they were committed now.
	Version uint64
	// Next is the From of the producer's next append to the table, if this one has offsets.
	// After OutcomeWrongOffset it is the table's stored offset, which after a recovery or a drop may be below this From.
	// If the append failed in any other way, it is From as it was given.
	Next uint64
	// ReadAgain comes with OutcomeWrongOffset if the table may lack records from before ReadFrom. Read the log again from Next.
	ReadAgain bool
	// SetAside has the runs that came too late for their cells, and were left out of a commit of the others.
	SetAside []SetAside
}

// SetAside is a run that its table will not take, because its window has expired or has been downsampled.
type SetAside struct {
	// Run gives the cell, and its files the number of rows. Tamp collects those files.
	Run     *tampv1.Run
	Closure tampv1.Closure
	// Cutoff is the first window that the closure does not apply to.
	Cutoff int64
}

// An Outcome says what became of an [Append]. Only the first can have added rows, or else the last.
type Outcome int

const (
	// OutcomeCommitted means that the rows were added, except for any that were set aside.
	OutcomeCommitted Outcome = iota + 1
	// OutcomeDuplicate means that an earlier commit added these rows, except for any that were set aside.
	OutcomeDuplicate
	// OutcomeSequenceUsed means that the producer has already passed this sequence or these offsets, and Tamp cannot
	// tell whether with these rows. A writer that is replaying goes on.
	OutcomeSequenceUsed
	// OutcomeWrongOffset means that From is not the table's stored offset, or that ReadAgain is set. Append the records from Next on.
	OutcomeWrongOffset
	// OutcomeThrottled means that the table's writers must wait for its merges. Keep the rows for a later call.
	OutcomeThrottled
	// OutcomeNoTable means that there is no such table.
	OutcomeNoTable
	// OutcomeWriteFailed means that Write returned an error, or that the upload of a pack failed.
	OutcomeWriteFailed
	// OutcomeRefused means that the append is invalid or is not allowed. A repeat would be refused too.
	OutcomeRefused
	// OutcomeInterrupted means that the context ended before the commit, or that lease after lease was lost. Repeat the append.
	OutcomeInterrupted
	// OutcomeUnknown means that the commit got no verdict, and may take effect. With a producer it is safe to repeat.
	OutcomeUnknown
)

func (o Outcome) String() string {
	names := [...]string{"none", "committed", "duplicate", "sequence used", "wrong offset", "throttled", "no table", "write failed", "refused", "interrupted", "unknown"}
	if o < 0 || int(o) >= len(names) {
		return fmt.Sprintf("Outcome(%d)", int(o))
	}
	return names[o]
}

// outcomeOf classes the error of a call to begin or to commit. Any other kind of error is one of an upload.
func outcomeOf(err error) Outcome {
	verdict, isVerdict := errors.AsType[*VerdictError](err)
	switch {
	case err == nil:
		return OutcomeCommitted
	case errors.Is(err, ErrUnknown):
		return OutcomeUnknown
	case IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_DUPLICATE):
		return OutcomeDuplicate
	case IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_SEQUENCE_USED):
		return OutcomeSequenceUsed
	case IsVerdict(err, tampv1.VerdictKind_VERDICT_KIND_LATE):
		return OutcomeInterrupted
	case isVerdict && verdict.WrongOffset:
		return OutcomeWrongOffset
	case IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_THROTTLED):
		return OutcomeThrottled
	case IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND):
		return OutcomeNoTable
	case isVerdict || errors.As(err, new(*RefusedError)):
		return OutcomeRefused
	}
	return OutcomeWriteFailed
}

// An AppendError says that some appends of a call failed, or had runs set aside. The others are committed.
type AppendError struct {
	// Failed has the appends with an Err, and Partial those that committed without some of their runs. They point into the call's slice.
	Failed, Partial []*Append
}

func (e *AppendError) Error() string {
	var parts []string
	if len(e.Failed) > 0 {
		a := e.Failed[0]
		parts = append(parts, fmt.Sprintf("%d of the appends failed, the first in table %q (%v): %v", len(e.Failed), a.Table, a.Outcome, a.Err))
	}
	if len(e.Partial) > 0 {
		a, first := e.Partial[0], e.Partial[0].SetAside[0]
		parts = append(parts, fmt.Sprintf("%d of the appends committed without some rows, the first in table %q: window %d is %s, as is any before %d",
			len(e.Partial), a.Table, first.Run.GetWindow(), words(first.Closure, "CLOSURE_"), first.Cutoff))
	}
	return strings.Join(parts, "; ")
}

// Unwrap returns the errors of the appends that failed.
func (e *AppendError) Unwrap() (failures []error) {
	for _, a := range e.Failed {
		failures = append(failures, a.Err)
	}
	return failures
}

func appendError(appends []Append) error {
	e := &AppendError{}
	for i := range appends {
		if a := &appends[i]; a.Err != nil {
			e.Failed = append(e.Failed, a)
		} else if len(a.SetAside) > 0 {
			e.Partial = append(e.Partial, a)
		}
	}
	if len(e.Failed)+len(e.Partial) == 0 {
		return nil
	}
	return e
}
