// Package oldstate is all that the core knows of the levels below 3, whose catalogs are frozen in package legacy.
//
// No cluster serves at those levels. But a data folder of an early release may have a snapshot and entries of them, which
// a shard must replay before it can convert the result. Whoever runs a shard gives it legacy.Opener for that.
package oldstate

import (
	"bufio"
	"io"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An Opener makes the states of levels 0 to 2.
type Opener interface {
	// New returns the state before the first entry of a shard whose genesis is below level 3.
	New(genesis *tampv1.Genesis, shard uint32) State
	// Decode reads a snapshot of a level below 3. For any other it reads nothing, and returns nil.
	Decode(r *bufio.Reader) (State, error)
}

// A State is what a shard's entries of levels 0 to 2 have made.
type State interface {
	// Takes reports whether an entry is of a level below 3.
	Takes(entry []byte) bool
	// Replay applies such an entry. The state is of no use after an error.
	Replay(entry []byte) error
	// Freeze returns a snapshot at the state's own level, since more entries of that level may follow.
	Freeze() io.WriterTo
	// Convert returns the state as level 3 begins with it. It leaves this one as it is.
	Convert() (*catalog.Catalog, error)
}
