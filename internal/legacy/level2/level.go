package level2

import (
	"github.com/quarrystone/tamp/internal/legacy/level2/wire"
)

// Level returns what this shard may log and store. It never falls.
func (c *Catalog) Level() uint32 { return c.cluster.Level }

// AtLevel2 reports whether the rules of level 2 are in force. Until then an entry must be applied, and the state
// stored, exactly as a release that knows only level 1 does it.
func (c *Catalog) AtLevel2() bool { return c.cluster.Level >= wire.Level2 }

// Finish does what the rise to level 2 did, if the shard is not there.
func (c *Catalog) Finish() { c.copyCluster(&wire.ClusterRecord{Level: wire.Level2}) }

// Untouched reports whether the state holds nothing but what a genesis gives it.
func (c *Catalog) Untouched() bool {
	return c.timeMs == 0 && c.lastTable == 0 && c.cluster.Version == 1 && len(c.incarnations) == 1 && c.credentials.List == nil &&
		c.placement == nil && c.starts == nil && c.stamps == nil && c.backups.SizeVT()+c.ledger.entries.Len() == 0
}
