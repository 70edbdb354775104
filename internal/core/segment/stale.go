package segment

// A segment keeps the bytes of its freed items for as long as any other item in it is live. Those bytes may have the keys
// of deleted rows, and every checkpoint uploads them. So a purge marks all segments as stale, and the cleaner empties those first.

// MarkStale marks every segment that there is now, with the number of a purge. Numbers rise from 1, and a segment keeps its first.
func (w *Writer) MarkStale(purge uint64) {
	for lane := range lanes {
		w.seal(lane)
	}
	for _, c := range w.counts {
		if c.staleSince == 0 {
			c.staleSince = purge
		}
	}
}

// OldestPurge returns the number of the earliest purge that still has a stale segment, or 0. A checkpoint records only
// that a segment is stale, so after Open any such segment counts as the first purge's.
func (w *Writer) OldestPurge() (purge uint64) {
	for _, c := range w.counts {
		if c.staleSince != 0 && (purge == 0 || c.staleSince < purge) {
			purge = c.staleSince
		}
	}
	return purge
}

// staleVictim returns a segment of the oldest purge, or 0.
func (w *Writer) staleVictim() (victim ID) {
	for id, c := range w.counts {
		if c.staleSince != 0 && !c.pinned {
			victim = lower(victim, id, func(id ID) float64 { return float64(w.counts[id].staleSince) })
		}
	}
	return victim
}
