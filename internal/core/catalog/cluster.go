package catalog

import (
	"fmt"

	"github.com/quarrystone/tamp/internal/core/cluster"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// ClusterShard decides the cluster record and the placement.
	ClusterShard = cluster.Shard
	// CredentialShard decides the credentials.
	CredentialShard = cluster.Shard
)

func init() {
	register[*wire.Command_CopyCluster]((*wire.Command).GetCopyCluster, command[*wire.ClusterRecord]{
		check: rules.CheckCluster, apply: (*Catalog).copyCluster,
	})
	register[*wire.Command_Configure]((*wire.Command).GetConfigure, command[*tampv1.ConfigureRequest]{
		check: func(req *tampv1.ConfigureRequest) error { return rules.CheckSettings(req.GetSettings()) },
		apply: func(c *Catalog, req *tampv1.ConfigureRequest) *wire.Outcome { return c.configure(req.GetSettings()) },
	})
}

// Cluster returns this shard's copy of the cluster record. It must not be changed.
func (c *Catalog) Cluster() *wire.ClusterRecord {
	record, accepted := c.cluster.Message(), c.Settings().GetStoreAccepted()
	record.AcceptanceLapsed = accepted != 0 && accepted <= c.starts.GetStoreAccepted()
	return record
}

// Credentials returns the list, which may be nil. It must not be changed.
func (c *Catalog) Credentials() *tampv1.CredentialList { return c.credentials.List }

// NeedsCopy reports whether a record would change this shard's.
func (c *Catalog) NeedsCopy(record *wire.ClusterRecord) bool {
	return c.cluster.Merge(record, c.shard) != c.cluster
}

// copyCluster takes another shard's record. An acceptance that a cold start has ended there does not begin here:
// this shard had missed it, and may be part of a copy for which it was never meant.
func (c *Catalog) copyCluster(record *wire.ClusterRecord) *wire.Outcome {
	next := c.cluster.Merge(record, c.shard)
	accepted := next.Settings.GetStoreAccepted()
	if record.GetAcceptanceLapsed() && accepted > c.Settings().GetStoreAccepted() && c.starts != nil {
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
	if next.Level > wire.Level {
		// Going on would apply later entries by the wrong rules. Peers refuse such a node, so this is a last defence.
		panic(fmt.Sprintf("the log rises to level %d, and this release knows only level %d: upgrade this node", next.Level, wire.Level))
	}
	if next.Settings != c.Settings() {
		if !next.Settings.GetStore().SameObjects(c.Settings().GetStore()) {
			c.storeMoved()
		}
		if next.Settings.GetDeleteDelayMs() != c.Settings().GetDeleteDelayMs() {
			c.keepPromise()
		}
		c.epoch++
	}
	c.cluster = next
	return &wire.Outcome{Cluster: c.Cluster()}
}
