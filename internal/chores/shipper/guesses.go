package shipper

import (
	"context"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
)

// clocksBehindMs returns how far the slowest member's clock is behind the store's, if a link has guessed times that matter.
// Nothing says which member made those.
func (s *Shipper) clocksBehindMs(ctx context.Context, d *draft) int64 {
	matters := func(data []byte) bool {
		entry, _ := wire.ReadEntry(data) // It has been applied.
		latest := d.header.GetTimeMs() - (d.header.GetAgeMs() - max(entry.AgeMs, entry.TimeMs))
		return entry.UnixMs < 0 && -entry.UnixMs < latest-nearEnough.Milliseconds()
	}
	if d.name.Number() > 1 || !slices.ContainsFunc(d.entries, matters) { // A turn begins with the store's time.
		return 0
	}
	nowMs, slowest := s.nowMs(), s.env.Now()
	if s.cfg.Clocks != nil {
		for _, theirs := range s.cfg.Clocks(ctx) {
			if theirs.Before(slowest) {
				slowest = theirs
			}
		}
	}
	return max(0, nowMs-slowest.UnixMilli())
}
