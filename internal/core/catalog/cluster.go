package catalog

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The settings and the level are one record for the whole cluster. Shard 0 decides each change, so two that race
// are ordered once. The other shards keep copies, and take any that is not older than their own, so copies may come
// late, twice and in any order.

// ClusterShard decides the cluster record.
const ClusterShard = 0

// A version counts shard 0's incarnations above this many bits, and changes below them. So the first change after
// an override or a restore is newer than any that shard 0 has lost and that other shards still hold.
const versionCountBits = 32

// Cluster returns this shard's copy of the cluster record. It must not be changed.
func (c *Catalog) Cluster() *wire.ClusterRecord {
	return &wire.ClusterRecord{Version: c.clusterVersion, Level: c.level, Settings: c.settings}
}

// ChangesSettings reports whether a request to configure is more than a read.
func ChangesSettings(changes *tampv1.Settings) bool {
	return changes.SizeVT() > (&tampv1.Settings{Revision: changes.GetRevision()}).SizeVT()
}

func (c *Catalog) configure(changes *tampv1.Settings) *wire.Outcome {
	next := overlay(c.settings, changes)
	next.Blocked = cmp.Or(changes.GetBlocked(), c.settings.GetBlocked()) // An overlay would join the lists.
	// Every stored path rests on these. The endpoint may move.
	if next.GetRoot() != c.settings.GetRoot() || next.GetStore().GetBucket() != c.settings.GetStore().GetBucket() ||
		(next.GetStore().GetEndpoint() == "") != (c.settings.GetStore().GetEndpoint() == "") {
		return Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
			"the root, the bucket and whether there is a store are fixed at init")
	}
	revision := c.settings.GetRevision()
	seen := cmp.Or(changes.GetRevision(), revision)
	next.Revision = revision
	switch {
	case !ChangesSettings(changes), seen != revision && proto.Equal(next, c.settings):
		// A read, or a retry of a change that was made.
	case seen != revision:
		return Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
			"the settings are at revision %d, not %d: look at them again, and repeat the change if it is still wanted", revision, seen)
	default:
		next.Revision++
		c.setCluster(max(c.clusterVersion, uint64(len(c.incarnations)-1)<<versionCountBits)+1, next)
	}
	return &wire.Outcome{Cluster: c.Cluster()}
}

func (c *Catalog) setCluster(version uint64, settings *tampv1.Settings) {
	if !settings.GetStore().SameObjects(c.settings.GetStore()) {
		c.storeMoved()
	}
	c.clusterVersion, c.settings = version, settings
	c.epoch++
}

// NeedsCopy reports whether a record would change this shard's.
func (c *Catalog) NeedsCopy(record *wire.ClusterRecord) bool {
	return record.GetLevel() > c.level || c.needsSettings(record)
}

// needsSettings lets shard 0 take only newer ones, which it lost in an override. Between two of one version it stays the judge.
func (c *Catalog) needsSettings(record *wire.ClusterRecord) bool {
	if record.GetSettings() == nil {
		return false
	}
	if record.GetVersion() == c.clusterVersion {
		return c.shard != ClusterShard && !proto.Equal(record.GetSettings(), c.settings)
	}
	return record.GetVersion() > c.clusterVersion
}

func (c *Catalog) copyCluster(record *wire.ClusterRecord) *wire.Outcome {
	c.raiseLevel(record.GetLevel())
	if c.needsSettings(record) {
		c.setCluster(record.GetVersion(), record.GetSettings())
	}
	return &wire.Outcome{Cluster: c.Cluster()}
}

func checkCluster(record *wire.ClusterRecord) error {
	if record.GetLevel() > wire.Level {
		return fmt.Errorf("the cluster is at level %d, and this node knows only level %d: upgrade it", record.GetLevel(), wire.Level)
	}
	return CheckSettings(record.GetSettings())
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
