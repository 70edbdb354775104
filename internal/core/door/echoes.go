package door

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// A starved leader's echo waits for one round to end and another to run, the next echo takes a third, and rounds vary.
	lagRounds = 6
	// An echo that is later than this met a fault.
	maxEchoDelay = 2 * time.Second
)

// echoes measures how long the door's slowest leader takes to echo it. Each door tells the leaders, and they pass on the best.
// A door sends its clients away only for a delay that is well above that: where all are distant or starved, a move gains nothing.
type echoes struct{ worst, usual time.Duration }

// hear returns until when a report shows its leader to be in reach.
func (e *echoes) hear(now time.Duration, l *link, r *wire.Report) time.Duration {
	echo := time.Duration(r.GetEchoMs()) * time.Millisecond
	if echo > l.echo {
		l.echo, e.worst = echo, max(e.worst, min(now-echo-timing.Report, maxEchoDelay))
	}
	return echo + timing.Unreachable + time.Duration(lagRounds*r.GetLagMs()+2*r.GetBestEchoDelayMs())*time.Millisecond
}

func (e *echoes) sweep() { e.usual, e.worst = e.usual+(e.worst-e.usual)/4, 0 }
