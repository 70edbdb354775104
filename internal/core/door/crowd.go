package door

const (
	// A door with this many commands at the leaders is crowded: they, and not the workers, are what is scarce.
	crowdCommands = 1024
	// No more of one shard's count, so that a burst for one table does not pass for a load on all.
	maxLinkCrowd = 2048
)

// count returns the commands that wait to be sent, and those that the leaders have. It leaves out the
// shards that are silent, since waiting for those would gather nothing. It also notes whether the door is crowded.
func (d *Door) count() (unsent, sent int) {
	crowd := 0
	for _, l := range d.links {
		if !l.silent(d.now) {
			unsent, sent = unsent+len(l.unsent), sent+max(0, l.open-len(l.unsent))
			crowd += min(l.open, maxLinkCrowd)
		}
	}
	d.crowded = crowd >= d.CrowdedAt
	return unsent, sent
}
