package outbox

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An Instant is a reading of both of a machine's clocks. Each counts from an origin of its own.
type Instant struct{ Monotonic, Wall time.Duration }

// Since returns the time since an earlier instant, by the clock that says more. The monotonic clock may stand still while a
// machine is suspended, and the wall clock may be set back.
func (i Instant) Since(earlier Instant) time.Duration {
	return max(i.Monotonic-earlier.Monotonic, i.Wall-earlier.Wall)
}

// A StoreLease is one replica's record of the last look that found the store to be its shard's own. The shipper renews it.
// It is never sent to another machine, so no two machines' clocks are compared.
type StoreLease struct {
	// Clock is lent by the shipper.
	Clock func() Instant
	// Trouble says why the last look did not renew the lease.
	Trouble string

	held  bool
	began Instant
	// The store in which the look was made.
	endpoint string
}

// Renew follows a good look in a store, which began at some instant.
func (l *StoreLease) Renew(endpoint string, began Instant) {
	if !l.held || l.endpoint != endpoint || began.Monotonic >= l.began.Monotonic {
		l.held, l.endpoint, l.began = true, endpoint, began
	}
	l.Trouble = ""
}

// End follows a look that found a wrong, empty or rival store.
func (l *StoreLease) End(why string) { l.held, l.Trouble = false, why }

// Left returns how long a lease of some length still lasts in a catalog's store, or 0. A look in the store before a move counts
// only until the shard has arrived in the next. A replica that was behind may have made it long after the move.
func (l *StoreLease) Left(c *catalog.Reader, length time.Duration) time.Duration {
	if !l.held || l.endpoint != c.ChainStore().GetEndpoint() && c.Chain().GetStage() != tampv1.ChainPhase_CHAIN_PHASE_ARRIVING {
		return 0
	}
	return max(0, length-l.Clock().Since(l.began))
}
