package shipper

import "github.com/quarrystone/tamp/internal/core/catalog"

// A purge takes deleted values out of the chain: see package erasure. The shipper's part is to write a checkpoint as soon
// as this replica's segments are rewritten, since only a checkpoint lets the earlier links be trimmed.

// A purgeView is what a replica says of the shard's purges.
type purgeView struct {
	// here is the last purge that this replica has finished.
	here uint64
	// cleanFrom is the first link that was cut for a checkpoint after that purge, or "".
	cleanFrom string
}

func viewPurges(c *catalog.Reader) purgeView {
	if c.Purges().GetBegun() == 0 {
		return purgeView{}
	}
	here := c.PurgedHere()
	return purgeView{here, catalog.CleanFrom(c.Purges(), here)}
}

// purgeWantsCheckpoint is also true if the checkpoint that was cut for a purge never reached the store.
func (s *Shipper) purgeWantsCheckpoint(p purgeView) bool {
	saved := string(s.turn.Load().path.Checkpoint.Name())
	return p.here > 0 && (p.cleanFrom == "" || saved < p.cleanFrom) && s.unsaved.Load() == nil && s.saved.Load() == nil
}
