package chainstate

import (
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Leaving records which store has the chain, now that the settings name another.
func (s State) Leaving(store *tampv1.Store) State {
	return s.with(func(c *wire.Chain) { c.Store = store })
}

// PassOver counts a later link as part of the past, for a takeover that has found it damaged. It would otherwise be a rival's.
func (s State) PassOver(link string) State {
	if link <= s.LastNamed() {
		return s
	}
	return s.with(func(c *wire.Chain) { c.Turns = append(slices.Clip(c.Turns), link) })
}
