package catalog

import (
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// This file tells Tamp's own uploads from other objects whose paths merely look like them, so that Tamp never deletes
// the latter.
//
// An upload's path has its lease's counter. Each epoch starts its counters at a random one of 2^42 places, and the
// shard remembers each epoch's range. So an object whose counter is in none of those ranges was named by someone else,
// such as a copy of the cluster that never had the store.

// An epoch also owns so many counters after the last that a state knows of, since that state may not have been its last.
const unseenTokens = 1 << 32

// KnownTokens returns those of this epoch, and of each earlier one that the shard knows of. It is not nil.
func (hist *shardHistory) KnownTokens() table.TokenRanges {
	known := append(table.TokenRanges{}, earlier.get(hist.parts).GetTokens()...)
	if issued := hist.issuedTokens(); hist.lastCounter > 0 {
		known = append(known, &wire.TokenRange{First: issued.First, Last: issued.Last + unseenTokens})
	}
	// Below level 4, only these are remembered.
	for _, epoch := range unsettled.of(hist.parts).epochs {
		known = append(known, &wire.TokenRange{First: max(1, epoch.FirstCounter), Last: epoch.FirstCounter + unseenTokens})
	}
	return known
}

func (hist *shardHistory) noteTokens(more table.TokenRanges) {
	if hist.Level() >= wire.Level4 && hist.HasStore() && len(more) > 0 {
		next := table.CloneMessage(earlier.get(hist.parts))
		next.Tokens = more.With(next.Tokens...)
		earlier.set(hist.parts, next)
	}
}
