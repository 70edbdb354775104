package chain

import (
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
)

// A store tells the time in whole seconds, so a right clock may seem this far behind it.
const guessSlackMs = 2000

// A date is one moment by two clocks: the store's, and that by which runs age. The second loses time at each change of
// leader, and never gains any. So a date gives bounds for the times of the entries around it.
type date struct{ unixMs, ageMs int64 }

func dateOf(h *wire.LinkHeader) date { return date{h.GetTimeMs(), h.GetAgeMs()} }

// entriesUntil counts the entries that were made no later than a time.
//
// A leader that has yet to hear from the store can only guess an entry's time. A guess is taken for that of the slowest
// member's clock, and counts if it is then within those bounds. Any other entry passes for as late as it can be, and so never for earlier than it was.
func (l readLink) entriesUntil(timeMs int64, parent *wire.LinkHeader) int {
	dates, last := make([]date, len(l.entries)), dateOf(parent)
	for i, data := range l.entries {
		entry, err := wire.ReadEntry(data)
		if err != nil {
			return len(l.entries) // Applying it reports the error.
		}
		if entry.UnixMs < 0 {
			entry.UnixMs -= l.Header.GetClocksBehindMs()
		}
		if dates[i] = (date{entry.UnixMs, max(entry.AgeMs, entry.TimeMs)}); entry.UnixMs > 0 {
			last = dates[i]
		} else if earliest := last.unixMs + dates[i].ageMs - last.ageMs; -entry.UnixMs < earliest-guessSlackMs {
			dates[i].unixMs = 0
		}
	}
	next := dateOf(l.Header)
	for i, d := range slices.Backward(dates) {
		if d.unixMs > 0 {
			next = d
		}
		if latest := next.unixMs - max(0, next.ageMs-d.ageMs); latest <= timeMs || d.unixMs < 0 && -d.unixMs <= timeMs {
			return i + 1
		}
	}
	return 0
}
