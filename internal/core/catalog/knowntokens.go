package catalog

import (
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// A path that looks like an upload's is Tamp's own only if its counter is one of some epoch's. Each begins at a random one of 2^42.

// An epoch also owns so many counters after the last that a state knows of, since that state may not have been its last.
const unseenTokens = 1 << 32

// KnownTokens returns those of this epoch, and of each earlier one that the shard knows of. It is not nil.
func (c *Catalog) KnownTokens() table.TokenRanges {
	known := append(table.TokenRanges{}, earlier.get(c).GetTokens()...)
	if issued := c.issuedTokens(); c.lastCounter > 0 {
		known = append(known, &wire.TokenRange{First: issued.First, Last: issued.Last + unseenTokens})
	}
	// Below level 4, only these are remembered.
	for _, epoch := range unsettled.of(c).epochs {
		known = append(known, &wire.TokenRange{First: max(1, epoch.FirstCounter), Last: epoch.FirstCounter + unseenTokens})
	}
	return known
}

func (c *Catalog) noteTokens(more table.TokenRanges) {
	if c.Level() >= wire.Level4 && c.HasStore() && len(more) > 0 {
		next := table.CloneMessage(earlier.get(c))
		next.Tokens = more.With(next.Tokens...)
		earlier.set(c, next)
	}
}
