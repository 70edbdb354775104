package catalog

import (
	"github.com/quarrystone/tamp/internal/core/cluster"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file keeps a shard from serving old data after a cold start, until it has read the store.
//
// Suppose that Monday's images of all the disks are booted on Friday. The replicas agree with each other, and nothing
// on the disks tells this from a power cut. Only the store does: its last link, the head, is one that these replicas
// never wrote. So no replica answers about its tables, and no leader changes one, until some replica has found the head
// to be the shard's own. That reading is the first look.
//
// The log carries the news to the other replicas, but the result is not replicated state. A replica that misses the
// news looks for itself.

// BeginsEpoch reports whether recording these generations would, since they show a cold start.
func (rd *Reader) BeginsEpoch(lives []uint64) bool {
	return rd.HasStore() && rd.history.chain.MayRead() && rd.history.isColdStart(lives)
}

// UnprovenEpoch returns the first counter of an epoch that a cold start began, until one of its links is settled. Otherwise it is 0.
func (hist *shardHistory) UnprovenEpoch() uint64 {
	epoch := hist.chain.GetEpoch()
	if hist.chain.IsSettled(epoch.GetLink()) || !hist.HasStore() || !hist.chain.MayRead() || epoch.GetNumber() == hist.Recovery().GetTakenEpoch() {
		return 0
	}
	return epoch.GetFirstCounter()
}

// NoteLook says that a replica has had its first look in the epoch with this first counter.
func (hist *shardHistory) NoteLook(epoch uint64) {
	if epoch == hist.chain.GetEpoch().GetFirstCounter() {
		hist.lookedIn = epoch
	}
}

// AwaitsLook reports whether the epoch is unproven, and has had none.
func (rd *Reader) AwaitsLook() bool {
	epoch := rd.history.UnprovenEpoch()
	return epoch != 0 && epoch != rd.history.lookedIn
}

// SetMayBeStale says, before a read, whether this replica has yet to have its first look.
func (c *Catalog) SetMayBeStale(may bool) { c.state.history.mayBeStale = may }

// RefuseIfStale returns the refusal of a read of tables that comes before that look, or without a store lease. Otherwise it
// returns nil. Nothing that applies an entry may call it.
func (rd *Reader) RefuseIfStale() *wire.Outcome {
	if !rd.history.mayBeStale && rd.history.noLease != "" {
		return AwaitStoreLease(rd.history.noLease)
	}
	return rd.history.RefuseBeforeFirstLook()
}

// RefuseBeforeFirstLook is RefuseIfStale for settings and credentials. They need no store lease, since a worker must be able to
// connect in order to renew it.
func (hist *shardHistory) RefuseBeforeFirstLook() *wire.Outcome {
	if !hist.mayBeStale {
		return nil
	}
	return AwaitFirstLook()
}

// AwaitFirstLook returns the refusal of any call that comes before it.
func AwaitFirstLook() *wire.Outcome {
	return wire.Throttle(phaseRetryMs, `after a cold start, the shard must first read its store, to be sure that its disks are not old copies: if this lasts, see "tamp status"`)
}

// NeedsFirstLook reports whether a command names a table or changes settings. Recoveries and the store's own settings
// need none, since they are the way out if the store is gone.
func NeedsFirstLook(cmd *wire.Command) bool {
	k, settings := kindOf(cmd), cmd.GetConfigure().GetSettings()
	return k.table != nil || k.tableID != nil ||
		cluster.ChangesSettings(settings) && settings.GetStore() == nil && settings.GetStoreMove() == nil && settings.GetStoreFence() == 0
}

// WithoutDisowning replaces a verdict that a shard which has lost its store cannot give. Its rival may have issued the token, and committed it.
// Under the store lease it acknowledges nothing either, since its rival may lack the commit.
func (rd *Reader) WithoutDisowning(reply wire.Reply) wire.Reply {
	if !rd.history.chain.HasLost() {
		return reply
	}
	kind := reply.Whole().GetVerdict().GetKind()
	acknowledges := kind == tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED && rd.Level() >= wire.Level5 && rd.history.chain.LeaseLength(rd.Settings()) != 0
	if !acknowledges && kind != tampv1.VerdictKind_VERDICT_KIND_LATE && reply.Outcome.GetVerdict().GetReason() != neverIssued {
		return reply
	}
	return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_TOO_OLD, 0, DescribePhase(rd.shard, rd.chainStatus())).Reply(reply.ID)
}
