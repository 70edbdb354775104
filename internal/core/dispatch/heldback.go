package dispatch

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
)

// A writer that holds a block of tokens begins ingests without asking, so it must be told when a table starts to hold
// writers back. That news makes it forget every table of the shard. So that a table which hovers at its limit does not cause
// it again and again, writers are not to remember that table until it has been within its limit for this long.
const crowdedFor = time.Minute

// crowding is what a leader knows of the tables that have lately been over their backlog limit.
type crowding struct {
	ingested []*catalog.Table // Since NoteCrowding.
	// When each was last seen over it.
	lastOver map[catalog.TableID]time.Duration
}

func (c *crowding) noteIngest(t *catalog.Table) {
	if n := len(c.ingested); n == 0 || c.ingested[n-1] != t {
		c.ingested = append(c.ingested, t)
	}
}

// NoteCrowding follows an entry. It reports whether that has taken a table over its limit that writers may remember.
func (d *Dispatcher) NoteCrowding() (news bool) {
	c := &d.crowding
	for _, t := range c.ingested {
		if !d.HoldsBack(t) {
			continue
		}
		if c.lastOver == nil {
			c.lastOver = map[catalog.TableID]time.Duration{}
		}
		_, known := c.lastOver[t.ID()]
		news, c.lastOver[t.ID()] = news || !known, d.now
	}
	clear(c.ingested)
	c.ingested = c.ingested[:0]
	return news
}

// isRecent reports whether a table has lately been over its limit.
func (c *crowding) isRecent(now time.Duration, table catalog.TableID) bool {
	at, known := c.lastOver[table]
	if known && now-at >= crowdedFor {
		delete(c.lastOver, table)
		return false
	}
	return known
}
