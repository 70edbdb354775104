package door

import (
	"maps"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// A pool is the workers that take only the tables with some prefix. An offer does not say whose jobs it has, so
// a pool finds out by claiming. After a claim that finds nothing, the whole pool leaves that shard alone for a moment,
// so that hundreds of idle workers do not ask in turn, and keep the right ones from the offer.

// This is well within the second in which a job must start.
const poolPause = 100 * time.Millisecond

type poolAtShard struct {
	tables, format string
	shard          uint32
}

// poolPauses says until when each pool leaves each shard alone.
type poolPauses map[poolAtShard]time.Duration

func (d *Door) pausePool(l *link, claim *op) {
	tables := claim.waiter.slots.tables
	if tables == "" {
		return
	}
	if d.poolPauses == nil {
		d.poolPauses = poolPauses{}
	}
	maps.DeleteFunc(d.poolPauses, func(_ poolAtShard, until time.Duration) bool { return until <= d.now })
	d.poolPauses[poolAtShard{tables, claim.format, l.shard}] = d.now + poolPause
}

// linkForPool has the shards take turns. Their virtual times would compare tables that the pool may not serve.
func (d *Door) linkForPool(s *Session, group *slots) (*link, *wire.Offer) {
	if d.now >= s.leaveJobsUntil {
		s.jobsToLeave = 0
	}
	for range d.links {
		d.nextLink = (d.nextLink + 1) % len(d.links)
		l := d.links[d.nextLink]
		for _, format := range group.formats {
			if d.now < d.poolPauses[poolAtShard{group.tables, format, l.shard}] {
				continue
			}
			if offer := l.offerFor(d.now, s, &slots{formats: []string{format}, ability: group.ability}); offer != nil {
				return l, offer
			}
		}
	}
	return nil, nil
}
