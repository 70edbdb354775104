package door

import (
	"math/bits"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// Other doors may reach a shard without this one hearing of it, so a call that has waited this long moves on.
	stuckAfter = time.Second
	// The door keeps this many commands for a shard that is out of reach, once their callers have stopped waiting.
	maxKeptCommands = 1024
)

func (l *link) reachable(now time.Duration) bool { return now < l.reachableUntil }

// Reached returns a bit for each shard whose leader has lately heard the door and been heard.
func (d *Door) Reached(now time.Duration) (shards uint64) {
	for _, l := range d.links {
		if l.reachable(now) {
			shards |= 1 << l.shard
		}
	}
	return shards
}

// Lost returns a bit for each shard that the door has missed for a second while it served others. A call for one should not wait here.
func (d *Door) Lost(now time.Duration) (shards uint64) {
	for _, l := range d.links {
		if l.missedFor >= stuckAfter && !l.reachable(now) {
			shards |= 1 << l.shard
		}
	}
	return shards
}

func (d *Door) reach(now time.Duration) uint32 { return uint32(bits.OnesCount64(d.Reached(now))) }

// Ready reports whether the door is staying, and reaches every shard.
func (d *Door) Ready(now time.Duration) bool { return !d.leaving && int(d.reach(now)) == len(d.links) }

// Serving reports whether the door is staying, reaches some shard, and knows of no door that reaches more.
// So a shard that nobody reaches sends nobody elsewhere.
func (d *Door) Serving(now time.Duration) bool {
	reach := d.reach(now)
	return !d.leaving && reach > 0 && !slices.ContainsFunc(d.links, func(l *link) bool { return l.reachable(now) && l.bestReach > reach })
}

// serveAround keeps a shard that is out of reach from holding up clients that do not need it.
func (d *Door) serveAround(l *link) {
	kept := 0
	for _, o := range l.ops {
		if o == nil || o.waiter != nil || o.abandoned {
			continue
		}
		if o.others != nil {
			// A decline goes to every shard, and every move makes one. If it waited for this shard,
			// a client that had moved once would never stop. The door delivers it later instead.
			d.conclude(o, wire.Reply{Outcome: &wire.Outcome{}})
			o.session, o.others = nil, nil
		}
		if o.session == nil {
			// The oldest are those that the shard may have granted. A lease that one would have ended expires.
			kept++
			if kept > maxKeptCommands {
				l.remove(o)
			}
		} else if d.now-o.askedAt >= stuckAfter {
			o.session.stuckUntil = d.now + 2*sweepEvery
		}
	}
}
