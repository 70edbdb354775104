package catalog

import (
	"cmp"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
)

// A path that looks like an upload's is Tamp's own only if its counter is one of some epoch's. Each begins at a random one of 2^42.

// An epoch also owns so many counters after the last that a state knows of, since that state may not have been its last.
const unseenTokens = 1 << 32

// TokenRanges rise by their first counters.
type TokenRanges []*wire.TokenRange

// Has reports whether a counter is in one of them.
func (all TokenRanges) Has(counter uint64) bool {
	return slices.ContainsFunc(all, func(r *wire.TokenRange) bool { return r.First <= counter && counter <= r.Last })
}

func (all TokenRanges) with(more ...*wire.TokenRange) TokenRanges {
	all = slices.Concat(all, more)
	slices.SortFunc(all, func(a, b *wire.TokenRange) int {
		return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.Last, a.Last))
	})
	return slices.CompactFunc(all, func(a, b *wire.TokenRange) bool { return a.First == b.First })
}

// KnownTokens returns those of this epoch, and of each earlier one that the shard knows of. It is not nil.
func (c *Catalog) KnownTokens() TokenRanges {
	known := append(TokenRanges{}, earlier.get(c).GetTokens()...)
	if issued := c.issuedTokens(); c.lastCounter > 0 {
		known = append(known, &wire.TokenRange{First: issued.first, Last: issued.last + unseenTokens})
	}
	// Below level 4, only these are remembered.
	for _, epoch := range unsettled.of(c).epochs {
		known = append(known, &wire.TokenRange{First: max(1, epoch.FirstCounter), Last: epoch.FirstCounter + unseenTokens})
	}
	return known
}

func (c *Catalog) noteTokens(more TokenRanges) {
	if c.Level() >= wire.Level4 && c.HasStore() && len(more) > 0 {
		next := clone(earlier.get(c))
		next.Tokens = more.with(next.Tokens...)
		earlier.set(c, next)
	}
}
