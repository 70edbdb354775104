package replica

import (
	"io"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// A member that is far behind copies a donor's state as it is now, not the donor's snapshot file.
// The log since that file would take longer to copy and replay than the state itself.

type borrower struct {
	ticket uint64
	done   func(*wire.Snapshot, io.WriterTo)
}

func (r *Replica) loan() *wire.Loan {
	return &wire.Loan{Ticket: r.Ticket(), Index: r.applier.index}
}

// Ticket is what Lend needs now. It keeps a late copy from getting the state of another era than the one that the borrower was told of.
func (r *Replica) Ticket() uint64 { return r.disk.boot ^ r.log.term }

// Lend calls done, from Apply, with the frozen state and its place in the log. Both are nil if the ticket is out of date.
func (r *Replica) Lend(_ time.Duration, ticket uint64, done func(*wire.Snapshot, io.WriterTo)) {
	r.snapshots.borrowers = append(r.snapshots.borrowers, borrower{ticket, done})
}

// lend reports whether any borrower still waits.
func (r *Replica) lend() bool {
	s := &r.snapshots
	s.borrowers = slices.DeleteFunc(s.borrowers, func(b borrower) bool {
		if b.ticket != r.Ticket() {
			b.done(nil, nil)
			return true
		}
		snapshot, state := r.freeze()
		if state != nil {
			b.done(snapshot, state)
		}
		return state != nil
	})
	return len(s.borrowers) > 0
}
