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
		check: rules.CheckCluster, apply: (*applier).copyCluster,
	})
	register[*wire.Command_Configure]((*wire.Command).GetConfigure, command[*tampv1.ConfigureRequest]{
		check: func(req *tampv1.ConfigureRequest) error { return rules.CheckSettings(req.GetSettings()) },
		apply: func(ap *applier, req *tampv1.ConfigureRequest) *wire.Outcome { return ap.configure(req.GetSettings()) },
		level: levelOfSettings,
	})
}

// Cluster returns this shard's copy of the cluster record. It must not be changed.
func (sh *shared) Cluster() *wire.ClusterRecord { return sh.cluster.Message() }

// Credentials returns the list, which may be nil. It must not be changed.
func (sh *shared) Credentials() *tampv1.CredentialList { return sh.credentials.List }

// NeedsCopy reports whether a record would change this shard's.
func (rd *Reader) NeedsCopy(record *wire.ClusterRecord) bool {
	return rd.cluster.Merge(record, rd.shard) != rd.cluster
}

// copyCluster takes another shard's record.
func (ap *applier) copyCluster(record *wire.ClusterRecord) *wire.Outcome {
	return ap.setCluster(ap.cluster.Merge(record, ap.shard))
}

func (ap *applier) configure(changes *tampv1.Settings) *wire.Outcome {
	next, refusal := ap.cluster.Configure(changes, len(ap.incarnations)-1)
	if refusal != nil {
		return refusal
	}
	return ap.setCluster(next)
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

func (ap *applier) setCluster(next cluster.Record) *wire.Outcome {
	if next.Level > wire.Level {
		// Going on would apply later entries by the wrong rules. Peers refuse such a node, so this is a last defence.
		panic(fmt.Sprintf("the log rises to level %d, and this release knows only level %d: upgrade this node", next.Level, wire.Level))
	}
	if next.Settings != ap.Settings() {
		if next.Settings.GetDeleteDelayMs() != ap.Settings().GetDeleteDelayMs() {
			ap.keepPromise()
		}
		ap.leases.cacheVersion++
	}
	oldSettings, old, oldLevel := ap.Settings(), ap.Settings().GetStore(), ap.Level()
	if ap.cluster = next; !old.SameObjects(next.Settings.GetStore()) {
		ap.leaveStore(old)
	}
	ap.tables.noteEarlierCopies(oldLevel)
	ap.doubtRecentOffsets(oldLevel)
	ap.noteRise(oldLevel)
	ap.guardAppendsOnRise(oldLevel)
	ap.history.followStoreLease(oldSettings)
	return &wire.Outcome{Cluster: ap.Cluster()}
}
