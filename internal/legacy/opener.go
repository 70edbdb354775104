package legacy

import (
	"bufio"

	"github.com/quarrystone/tamp/internal/core/oldstate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Opener plugs this package into a shard, which does not import it.
type Opener struct{}

// New implements oldstate.Opener.
func (Opener) New(genesis *tampv1.Genesis, shard uint32) oldstate.State { return New(genesis, shard) }

// Decode implements oldstate.Opener.
func (Opener) Decode(r *bufio.Reader) (oldstate.State, error) {
	if !IsSnapshot(r) {
		return nil, nil
	}
	return Decode(r)
}
