package level2

import (
	"slices"

	"github.com/quarrystone/tamp/internal/legacy/level2/wire"
)

// A cold start is a boot with no sync marker on any replica. The shard may then have come back from a power cut,
// or be a copy of one that is still running and shares its store. It cannot tell which, so it acts as if it were
// a copy. It skips a random range of tokens, which the original is using or will use, and so overwrites none of
// the original's objects. It never sweeps that range. And it deletes nothing for a minute, so that the original
// has time to leave a stamp in the store, by which the copy finds itself out.
//
// A replica without a marker begins a new generation, with a random name, which stored messages call a life. The catalog
// records these whenever a leader finds them changed, and a start is cold if none of them is the same as last time.
const (
	coldStartPauseMs = 60_000
	// The least skip is two months of the busiest shard's tokens.
	leastSkip, skipChoices = 1 << 40, 1 << 42
	// Beyond this many, the two oldest ranges are joined. Orphans from between them are then left alone.
	maxSkippedRanges = 256
)

func (c *Catalog) recordLives(req *wire.RecordLives) *wire.Outcome {
	cold := c.isColdStart(req.GetLives())
	// A snapshot may share the old record.
	c.starts = clone(c.starts)
	c.starts.Incarnation, c.starts.Lives = c.Incarnation(), slices.Clone(req.GetLives())
	if cold {
		c.starts.PausedUntilMs = c.timeMs + coldStartPauseMs
		if c.acceptedAtColdStart = c.Settings().GetStoreAccepted(); c.AtLevel2() {
			c.starts.StoreAccepted = c.acceptedAtColdStart
		}
		// Their names are random, so they serve as the source of chance.
		c.skipTokens(leastSkip + mix(req.GetLives()...)%skipChoices)
	}
	return &wire.Outcome{}
}

func (c *Catalog) isColdStart(lives []uint64) bool {
	switch {
	case c.starts == nil:
		// A shard that has issued tokens but recorded none has just been upgraded. A rehearsal on a copy looks the same.
		return c.lastCounter > 0
	case c.starts.GetIncarnation() != c.Incarnation():
		// A restore or an override has made all its paths new, and has paused deleting.
		return false
	}
	return !slices.ContainsFunc(lives, func(life uint64) bool { return slices.Contains(c.starts.GetLives(), life) })
}

// skipTokens skips whole pages of verdicts, and closes the rest of the current one, so that every page can fill and be forgotten.
func (c *Catalog) skipTokens(count uint64) {
	skipped := &wire.TokenRange{First: c.lastCounter + 1}
	for c.lastCounter%verdictsPerPage != 0 {
		c.lastCounter++
		c.verdicts.record(c.lastCounter, lateVerdict, c.timeMs)
	}
	c.lastCounter += count - count%verdictsPerPage
	skipped.Last = c.lastCounter
	c.starts.Skipped = append(c.starts.Skipped, skipped)
	if ranges := c.starts.Skipped; len(ranges) > maxSkippedRanges {
		ranges[1].First, c.starts.Skipped = ranges[0].First, ranges[1:]
	}
}
