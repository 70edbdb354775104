package shard

import "time"

const (
	// Doors rest at different moments, so an entry needs a few rests to hear from them all.
	restsPerEntry = 3
	// This many commands are worth an entry at any time.
	worthyItems = 512
)

// gathering reports whether a small entry should wait, because the doors are crowded. A leader with time to spare
// would otherwise log a few commands at once, and the busiest member would have to sync each such entry too.
func (l *leader) gathering() bool {
	var rests, doors time.Duration
	for _, link := range l.doors {
		if l.now-link.heardAt < doorSilence {
			rests, doors = rests+link.rest, doors+1
		}
	}
	return rests > 0 && l.now-l.cutAt < restsPerEntry*rests/doors && l.waiting().Items < worthyItems
}
