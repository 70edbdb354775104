package replica

import (
	"io"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// A member that is far behind copies a donor's state as it is now, not the donor's snapshot file.
// The log since that file would take longer to copy and replay than the state itself.

type recipient struct {
	ticket uint64
	done   func(*wire.Snapshot, io.WriterTo)
}

func (r *Replica) offer() *wire.SnapshotOffer {
	return &wire.SnapshotOffer{Ticket: r.Ticket(), Index: r.applier.index}
}

// Ticket is what Donate needs now. It keeps a late copy from getting the state of another timeline than the one that the
// recipient was told of, or a barrier for a generation that it was not told of.
func (r *Replica) Ticket() uint64 {
	ticket := r.disk.boot ^ r.log.term
	for _, generation := range r.generations {
		ticket ^= generation.GetNonce()
	}
	return ticket
}

// Donate calls done, from Apply, with the frozen state and its place in the log. Both are nil if the ticket is out of date.
func (r *Replica) Donate(_ time.Duration, ticket uint64, done func(*wire.Snapshot, io.WriterTo)) {
	r.snapshots.recipients = append(r.snapshots.recipients, recipient{ticket, done})
}

// donate reports whether any recipient still waits.
func (r *Replica) donate() bool {
	s := &r.snapshots
	s.recipients = slices.DeleteFunc(s.recipients, func(b recipient) bool {
		if b.ticket != r.Ticket() || r.awaitsMend() {
			b.done(nil, nil)
			return true
		}
		snapshot, state := r.freeze()
		if state != nil {
			b.done(snapshot, state)
		}
		return state != nil
	})
	return len(s.recipients) > 0
}
