package door

import "slices"

// A shard whose disks have stalled still offers its jobs, but answers no claim. It must not keep idle slots from the jobs
// of other shards. So it gets and keeps a slot only while no prompt shard has a job for it.

// hasPromptOffer reports whether a shard that has not stalled has a job for some slots.
func (d *Door) hasPromptOffer(s *Session, group *slots) bool {
	return slices.ContainsFunc(d.links, func(l *link) bool { return !l.stalled && l.offerFor(d.now, s, group) != nil })
}

func (d *Door) anyStalled() bool {
	return slices.ContainsFunc(d.links, func(l *link) bool { return l.stalled })
}

// isWantedElsewhere reports whether a claim at a stalled shard holds a slot that could have a job now.
func (d *Door) isWantedElsewhere(l *link, claim *op) bool {
	w := claim.waiter
	return l.stalled && w.claim == claim && d.hasPromptOffer(w.session, w.slots)
}
