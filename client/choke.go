package client

import "time"

const (
	// Calls are given this long for each byte to reach a leader and then its followers, as on links of 8 Mbit/s.
	transitPerByte = 2 * time.Microsecond
	// A door that serves for longer than this after the client has come was not choked by the calls that it brought.
	chokesWithin = 2 * time.Second
	// So many doors in a row may have failed by themselves.
	unluckyDoors = 2
	maxChokeStay = 30 * time.Second
)

func transit(bytes int) time.Duration { return time.Duration(bytes) * transitPerByte }

// On slow links between members, a door's pings wait behind a large call, so it says "elsewhere". A starved door falls behind likewise. A client that moved
// each time would choke one door after another, and never hear an answer. So after a few it stays while its calls
// may be in transit, and twice as long each time that this is too short.
type choking struct {
	doors int
	// served is how long the present stream's door has not said "elsewhere".
	served time.Duration
}

// tick reports whether a stream of this age, which has reached its door, must stay there.
func (c *choking) tick(age time.Duration, elsewhere bool, owedBytes int) (stay bool) {
	if !elsewhere {
		c.served += tick
	}
	if c.served > chokesWithin {
		c.doors = 0
	}
	return c.doors >= unluckyDoors && age < min(max(transit(owedBytes), chokesWithin)<<min(c.doors-unluckyDoors, 3), maxChokeStay)
}

// left follows each stream. A door that never served, as in an outage, says nothing about the calls.
func (c *choking) left(forElsewhere bool) {
	if forElsewhere && c.served > 0 && c.served <= chokesWithin {
		c.doors++
	}
	c.served = 0
}
