package door

import "time"

const (
	// A door with this many commands at the leaders is crowded: they, and not the workers, are what is scarce.
	crowdCommands = 1024
	// No more of one shard's count, so that a burst for one table hardly slows the others.
	maxLinkCrowd = 2048
	// A door's commands take 10 µs each or more, so a rest is at most a tenth of the time that they wait anyway.
	restPerCommand = time.Microsecond
	maxRest        = 10 * time.Millisecond
)

// Rest returns how long the door's loop should pause after Advance, which is 0 unless it is crowded. Each round sends
// a packet to every leader and client that has news, so fewer rounds leave the machines more time for the work.
func (d *Door) Rest() time.Duration { return d.rest }

func (d *Door) chooseRest() time.Duration {
	commands := d.Ballast
	for _, l := range d.links {
		if !l.silent(d.now) {
			commands += min(l.open, maxLinkCrowd)
		}
	}
	if commands < crowdCommands {
		return 0
	}
	return min(time.Duration(commands)*restPerCommand, maxRest)
}
