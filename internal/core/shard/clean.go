package shard

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/segment"
)

const (
	// A step moves about a millisecond's worth of items.
	movesPerStep = 128
	// With nothing to clean, or after a failed read, a replica looks again after this long.
	cleanerRest = 250 * time.Millisecond
)

// A cleaner empties one wasteful segment at a time, by having the catalog put its live items again.
type cleaner struct {
	victim segment.ID
	lane   segment.Lane
	// The items that have yet to be tried, and those that waited for a read when they were.
	items, cold []segment.Item
	reading     bool
	restsUntil  time.Duration
}

// clean takes a step, and reports whether there is more to do at once.
func (s *Shard) clean() (more bool) {
	c := &s.cleaner
	switch {
	case s.old != nil || c.reading || s.now < c.restsUntil || s.store.Congested():
		return false
	case c.victim == 0:
		s.readVictim()
		return false
	case len(c.items) > 0:
		some := c.items[:min(len(c.items), movesPerStep)]
		for _, item := range some {
			if !s.catalog.Storage().Move(c.lane, item.Owner, item.Ref, item.Data) {
				c.cold = append(c.cold, item)
			}
		}
		c.items = c.items[len(some):]
	case len(c.cold) > 0:
		c.items, c.cold = c.cold, nil
		return s.catalog.Reader().Pager().Reading() == 0
	case !s.catalog.Reader().Pager().Writer().Has(c.victim):
		*c = cleaner{}
	case s.catalog.Storage().PrepareRoot(): // A moved item may be freed only as its table is saved.
		if s.catalog.Reader().Pager().Writer().Has(c.victim) {
			c.restsUntil = s.now + cleanerRest
		}
		c.victim, c.items = 0, nil
	}
	return true
}

func (s *Shard) readVictim() {
	c, disk := &s.cleaner, s.catalog.Reader().Pager().Writer()
	s.replica.Dropped(disk.TakeDropped())
	if c.victim, c.lane = disk.Victim(s.paging.cleansHarder); c.victim == 0 {
		c.restsUntil = s.now + cleanerRest
		return
	}
	set, victim := disk.Set(), c.victim
	c.reading = true
	s.env.Load(func() func() {
		items, err := set.Items(victim)
		return func() {
			if c.reading, c.items = false, items; err != nil {
				*c = cleaner{restsUntil: s.now + cleanerRest}
			}
		}
	})
}
