package timing

import "time"

const (
	// One pause counts for no more than this, so it takes two in quick succession to be starved.
	maxLateness = 300 * time.Millisecond
	// These are of the moving average.
	starvedLateness, punctualLateness = 100 * time.Millisecond, 15 * time.Millisecond
	punctualTicks                     = uint64(2 * time.Second / Tick)
	// One that has been starved must be on time for this long.
	starvedTicks = uint64(30 * time.Second / Tick)
	lateTicks    = uint64(5 * time.Second / Tick)
)

// Lateness measures how late a machine's ticks come.
type Lateness struct {
	tickedAt, average time.Duration
	// owed is how many more ticks must come on time before the replica is punctual.
	owed uint64
	// lateFor is how many must pass before it is no longer late.
	lateFor uint64
	// lost sums the pauses that made it late, and fades over lateTicks.
	lost time.Duration
}

// Tick takes the time of each tick.
func (l *Lateness) Tick(now time.Duration) {
	if l.tickedAt == 0 {
		l.tickedAt, l.owed = now, punctualTicks
	}
	late := max(now-l.tickedAt-Tick, 0)
	l.tickedAt, l.average = now, l.average+(min(late, maxLateness)-l.average)/4
	switch {
	case late >= starvedLateness:
		l.lateFor, l.lost = lateTicks, min(l.lost+late, 2*StarvedSlackTicks*Tick)
	case l.lateFor > 0:
		l.lateFor, l.lost = l.lateFor-1, l.lost-l.lost/time.Duration(lateTicks)
	default:
		l.lost = 0
	}
	switch {
	case l.Starved():
		l.owed = starvedTicks
	case l.average > punctualLateness:
		l.owed = max(l.owed, punctualTicks)
	case l.owed > 0:
		l.owed--
	}
}

// Starved reports whether a leader with such ticks would hand over.
func (l *Lateness) Starved() bool { return l.average >= starvedLateness }

// Late reports whether any of the last few seconds' ticks came as late as a starved machine's do.
func (l *Lateness) Late() bool { return l.lateFor > 0 }

// SlackTicks returns how much longer than usual this machine should bear the silence of another that is late too.
// That is the time that it has lately lost itself, so one short pause does not put off a failover by a whole second.
func (l *Lateness) SlackTicks() uint64 { return min(uint64(l.lost/Tick), StarvedSlackTicks) }

// Punctual reports whether the ticks have long been on time.
func (l *Lateness) Punctual() bool { return l.tickedAt != 0 && l.owed == 0 }
