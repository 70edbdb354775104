package shard

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/batcher"
)

// When a sync takes this long, it is nearly all of an entry's time. One that left early would only wait for
// the disk, and make those that gather meanwhile miss their write.
const slowSync = 3 * time.Millisecond

// mayCut reports whether an entry should leave now. One leaves when all before it have committed, with whatever
// gathered meanwhile. It leaves sooner once half as much waits as is in flight, so that its planning and its hops
// overlap their syncs. A backlog goes one entry at a time: what comes later and deserves a turn has less in front of it.
func (l *leader) mayCut() bool {
	uncommitted := l.replica.Uncommitted()
	if uncommitted == 0 {
		return true
	}
	var flying batcher.Size
	for _, p := range l.proposed[max(0, len(l.proposed)-uncommitted):] {
		flying.Items, flying.Bytes = flying.Items+len(p.requests), flying.Bytes+len(p.data)
	}
	waiting := l.waiting()
	all := batcher.Size{Items: flying.Items + waiting.Items, Bytes: flying.Bytes + waiting.Bytes}
	return 2*waiting.Items >= max(flying.Items, 1) && !all.Reaches(entryLimit) && l.replica.SyncTime() < slowSync
}
