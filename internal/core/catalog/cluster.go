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
		level: levelOfSettings,
	})
}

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

// checkRise refuses a logged command that leads beyond this release. Anyone may come upon one in the store.
func checkRise(cmd *wire.Command) error {
	if cmd == nil {
		return nil
	}
	if level := max(cmd.GetCopyCluster().GetLevel(), cmd.GetRecovery().GetTake().GetRecord().GetLevel()); level > wire.Level {
		return fmt.Errorf("%w (the log rises to level %d, and this release knows only level %d)", ErrNewerFormat, level, wire.Level)
	}
	return nil
}

func (c *Catalog) setCluster(next cluster.Record) *wire.Outcome {
	if next.Level > wire.Level {
		// Going on would apply later entries by the wrong rules. Peers refuse such a node, so this is a last defence.
		panic(fmt.Sprintf("the log rises to level %d, and this release knows only level %d: upgrade this node", next.Level, wire.Level))
	}
	if next.Settings != c.Settings() {
		if next.Settings.GetDeleteDelayMs() != c.Settings().GetDeleteDelayMs() {
			c.keepPromise()
		}
		c.epoch++
	}
	oldSettings, old, oldLevel := c.Settings(), c.Settings().GetStore(), c.Level()
	if c.cluster = next; !old.SameObjects(next.Settings.GetStore()) {
		c.leaveStore(old)
	}
	c.noteEarlierCopies(oldLevel)
	c.followStoreLease(oldSettings)
	return &wire.Outcome{Cluster: c.Cluster()}
}
