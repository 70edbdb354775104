package door

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/core/timing"
)

// By now a leader that an override has left behind has lost its majority, or has found in the store that it has been replaced.
const lowerTermAfter = 15 * time.Second

// A claimant is a leader whose term is below the door's. A second override makes one, if its disks missed the first.
type claimant struct {
	timeline       uint64
	since, heardAt time.Duration
}

// Term returns that of the leader which the door follows in a shard.
func (d *Door) Term(shard uint32) uint64 { return d.links[shard].term }

// follows takes the term of each report. A lower one counts only across an override, once it has long been the only one heard.
func (l *link) follows(now time.Duration, term uint64) bool {
	timeline, c := recovery.Timeline(term), &l.claimant
	if term >= l.term || timeline == recovery.Timeline(l.term) || timeline == 0 {
		return term >= l.term
	}
	if c.timeline != timeline || now-c.heardAt > timing.Unreachable || c.since < l.heardAt {
		*c = claimant{timeline: timeline, since: now}
	}
	c.heardAt = now
	return now-c.since >= lowerTermAfter
}
