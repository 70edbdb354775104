package catalog

import (
	"fmt"

	"github.com/quarrystone/tamp/internal/core/cluster"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// ClusterShard decides the cluster record and the placement.
	ClusterShard = cluster.Shard
	// CredentialShard decides the credentials.
	CredentialShard = cluster.Shard
)

// Cluster returns this shard's copy of the cluster record. It must not be changed.
func (c *Catalog) Cluster() *wire.ClusterRecord { return c.cluster.Message() }

// Credentials returns the list, which may be nil. It must not be changed.
func (c *Catalog) Credentials() *tampv1.CredentialList { return c.credentials.List }

// NeedsCopy reports whether a record would change this shard's.
func (c *Catalog) NeedsCopy(record *wire.ClusterRecord) bool {
	return c.cluster.Merge(record, c.shard) != c.cluster
}

// copyCluster takes another shard's record.
func (c *Catalog) copyCluster(record *wire.ClusterRecord) *wire.Outcome {
	return c.setCluster(c.cluster.Merge(record, c.shard))
}

func (c *Catalog) configure(changes *tampv1.Settings) *wire.Outcome {
	next, refusal := c.cluster.Configure(changes, len(c.incarnations)-1)
	if refusal != nil {
		return refusal
	}
	return c.setCluster(next)
}

func (c *Catalog) setCluster(next cluster.Record) *wire.Outcome {
	if next.Level > wire.Level {
		// Going on would apply later entries by the wrong rules. Peers refuse such a node, so this is a last defence.
		panic(fmt.Sprintf("the log rises to level %d, and this release knows only level %d: upgrade this node", next.Level, wire.Level))
	}
	rises := !c.AtLevel2() && next.Level >= wire.Level2
	if rises {
		c.oweDelay(c.timeMs) // Level 1 keeps no record of its readers.
	}
	if next.Settings != c.Settings() {
		if !next.Settings.GetStore().SameObjects(c.Settings().GetStore()) {
			c.endUploads()
			c.chain = c.chain.In(c.chain.GetId(), c.chain.GetStore())
		}
		if next.Settings.GetDeleteDelayMs() != c.Settings().GetDeleteDelayMs() && next.Level >= wire.Level2 {
			c.keepPromise()
		}
		c.epoch++
	}
	if rises {
		c.cancelReordering()
		for t := range c.TablesAfter(0) {
			c.touch(t) // Its digest now covers more.
			t.emptied.level1 = t.version
		}
	}
	c.cluster = next
	return &wire.Outcome{Cluster: c.Cluster()}
}

// Placement returns the latest placement that shard 0 has decided, or nil if it has decided none. It must not be changed.
func (c *Catalog) Placement() *tampv1.Placement { return c.placement }

// place takes the first placement that is proposed for each version. Its proposer made it from the version before, which
// members keep on their own disks, so versions do not go back even if an override makes this shard forget some.
func (c *Catalog) place(proposed *tampv1.Placement) *wire.Outcome {
	if proposed.GetVersion() > c.placement.GetVersion() {
		c.placement = proposed
	}
	return &wire.Outcome{Placement: c.placement}
}
