package shard

import "time"

// A garbageLag measures how far deleting is behind. Shard time alone would hide that, since it stands still once the merges end.
type garbageLag struct {
	// All that was removed up to this shard time was due at that time of the node's.
	dueBeforeMs int64
	at          time.Duration
	set         bool
}

// measure takes the results of Reader.OldestDue. It never errs on the long side.
func (l *garbageLag) measure(now time.Duration, removedMs, dueBeforeMs int64, found bool) (ms uint64) {
	if !found || !l.set || removedMs > l.dueBeforeMs || dueBeforeMs < l.dueBeforeMs {
		*l = garbageLag{dueBeforeMs, now, found}
	}
	if !found {
		return 0
	}
	return uint64(max(dueBeforeMs, l.dueBeforeMs+(now-l.at).Milliseconds()) - removedMs)
}
