package level2

import (
	"fmt"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level2/cluster"
	"github.com/quarrystone/tamp/internal/legacy/level2/wire"
)

// Cluster returns this shard's copy of the cluster record. It must not be changed.
func (c *Catalog) Cluster() *wire.ClusterRecord {
	record, accepted := c.cluster.Message(), c.Settings().GetStoreAccepted()
	record.AcceptanceLapsed = accepted != 0 && accepted <= c.starts.GetStoreAccepted()
	return record
}

// copyCluster takes another shard's record. An acceptance that a cold start has ended there does not begin here:
// this shard had missed it, and may be part of a copy for which it was never meant.
func (c *Catalog) copyCluster(record *wire.ClusterRecord) *wire.Outcome {
	next := c.cluster.Merge(record, c.shard)
	accepted := next.Settings.GetStoreAccepted()
	if record.GetAcceptanceLapsed() && next.Level >= wire.Level2 && accepted > c.Settings().GetStoreAccepted() && c.starts != nil {
		c.endAcceptance(accepted)
	}
	return c.setCluster(next)
}

// endAcceptance makes an acceptance count for nothing, unless the shard has acted on it.
func (c *Catalog) endAcceptance(accepted uint64) {
	c.starts = clone(c.starts) // A snapshot may share the old record.
	c.starts.StoreAccepted = accepted
}

func (c *Catalog) configure(changes *tampv1.Settings) *wire.Outcome {
	next, refusal := c.cluster.Configure(changes, len(c.incarnations)-1)
	if refusal != nil {
		return refusal
	}
	return c.setCluster(next)
}

func (c *Catalog) setCluster(next cluster.Record) *wire.Outcome {
	if next.Level > wire.Level2 {
		// Going on would apply later entries by the wrong rules. Peers refuse such a node, so this is a last defence.
		panic(fmt.Sprintf("the log rises to level %d, and this release knows only level %d: upgrade this node", next.Level, wire.Level2))
	}
	rises := !c.AtLevel2() && next.Level >= wire.Level2
	if rises {
		c.oweDelay(c.timeMs) // Level 1 keeps no record of its readers.
	}
	if next.Settings != c.Settings() {
		if !next.Settings.GetStore().SameObjects(c.Settings().GetStore()) {
			c.storeMoved()
		}
		if next.Settings.GetDeleteDelayMs() != c.Settings().GetDeleteDelayMs() && next.Level >= wire.Level2 {
			c.keepPromise()
		}
		c.epoch++
	}
	if rises {
		// Level 1 does not save whether an acceptance came before the last cold start.
		if c.starts.GetPausedUntilMs() != 0 {
			c.endAcceptance(next.Settings.GetStoreAccepted())
		}
		c.cancelReordering()
		for t := range c.TablesAfter(0) {
			c.touch(t) // Its digest now covers more.
			t.emptied.level1 = t.version
		}
	}
	c.cluster = next
	return &wire.Outcome{Cluster: c.Cluster()}
}

// place takes the first placement that is proposed for each version. Its proposer made it from the version before, which
// members keep on their own disks, so versions do not go back even if an override makes this shard forget some.
func (c *Catalog) place(proposed *tampv1.Placement) *wire.Outcome {
	if proposed.GetVersion() > c.placement.GetVersion() {
		c.placement = proposed
	}
	return &wire.Outcome{Placement: c.placement}
}
